// All that the checker forgives after a ledger's fault. It goes by the faults and the orders, and not by what
// the protocol noticed. It forgives single versions, each only until it is ended again:
//
// - The ledger's files went back in place, and nobody in touch knew better.
// - An operator said to keep what was unproved.

struct GhostEntry {
  int parent = 0;
  Generation generation;
};
struct GhostRun {
  int seat = -1, leased_under = 0;
};
std::vector<GhostEntry> ghost_entries{1};  // By their serials.
std::vector<int> ghost_counted;
std::vector<Generation> ghost_generations;
GhostRun ghost_runs[kIds];
bool ghost_unsound = false;  // Since the last `recover`.
bool ghost_rolled_back = false, ghost_any_excused = false, ghost_any_kept = false;

bool GhostDescends(int serial, int from) {
  while (serial > from) serial = ghost_entries[serial].parent;
  return serial == from;
}

// Of its generation, or of one that it has not followed.
bool GhostLost(const Log& log, int serial) {
  return serial && ghost_entries[serial].generation.number >= log.generation.number &&
         !GhostDescends(log.ghost_serial, serial);
}

void GhostLedgerFails(int which) {
  if (which == 0) ghost_ledger_fault = ghost_unsound = true;
}

// ---- Halts.

// A generation may also have been lost with an earlier ledger, and come to light only now.
void GhostHalts(const Ledger& l) {
  const auto unknown = [&](Generation each) {
    return each != l.generation && each.number >= l.generation.number;
  };
  if (!ghost_unsound && std::ranges::none_of(ghost_generations, unknown)) Fail("a sound ledger was halted");
}

// ---- An unseen rollback.

void GhostAppends(Meta& m, const Log& next) {
  ghost_entries.push_back({m.log.ghost_serial, next.generation});
  for (Peer& p : m.peers)
    if (p.state >= Peer::kReported && p.state < Peer::kSynced && p.inventory.vouched) GhostKeepsLate(m, p);
}

void GhostCounts(Meta& m) { ghost_counted.push_back(m.log.ghost_serial); }

static const Mark& GhostMark(const Node& n) {
  return n.heir_of && !n.own_mark && n.generation == n.disk.generation ? n.disk.mark : n.mark;
}

// The rollback is no longer unseen when a witness is back, unless the log's history no longer reaches its
// mark.
void GhostSees(Meta& m, const Node& n) {
  const Mark& mark = GhostMark(n);
  if (mark.head.epoch <= m.log.forgotten_epoch || ghost_any_kept) return;
  for (GhostVersion& v : ghost)
    if (GhostLost(m.log, v.ended_under) && GhostDescends(mark.ghost_serial, v.ended_under)) v.excused = false;
}

void GhostOpens(Meta& m) {
  const auto lost = [&](int serial) { return GhostLost(m.log, serial); };
  if (!ghost_rolled_back || !On(ExcuseRollback) || std::ranges::none_of(ghost_counted, lost)) return;
  for (int s = 0; s < seats; ++s) {
    if (InTouch(At(m), s) && lost(GhostMark(nodes[s]).ghost_serial)) return;
  }
  if (lost(m.ghost_wrote)) return;
  for (Node& n : nodes)
    if (Leased(n) && lost(n.mark.ghost_serial))
      n.ghost_lost_lease = ghost_any_excused = true, SAY("EXCUSED: node %d's lease", n.id);
  for (GhostVersion& v : ghost)
    if (v.doomed && !v.excused && lost(v.ended_under))
      v.excused = ghost_any_excused = true,
      SAY("EXCUSED: v%d, since the ledger went back unseen", int(&v - &ghost[0]));
}

// ---- An operator's word.

// The truth of the confirmation. An operator knows nodes by their seats, and not by their runs. One that has
// only witnessed an entry has been up, though it has served nothing.
bool GhostNoOthersServed(const auto& roll, const Mark& newest, Set members) {
  int first = newest.ghost_serial;  // Of its generation.
  while (ghost_entries[first].parent) first = ghost_entries[first].parent;
  for (int id = 1; id <= last_id; ++id) {
    const GhostRun& run = ghost_runs[id];
    if ((members & Bit(id)) || std::ranges::count(roll, run.seat, &Answer::seat)) continue;
    if (run.leased_under >= first && !GhostDescends(newest.ghost_serial, run.leased_under)) return false;
  }
  return true;
}

void GhostRecovers(const auto& roll, const std::vector<Admission>& admissions, bool begins) {
  bool ordered = false;
  for (const Answer& a : roll) {
    const Verdict verdict = VerdictOn(admissions, a.thing);
    Node& n = nodes[a.seat];
    ordered |= verdict >= kKept;
    if (!verdict || n.id != a.run) continue;
    SAY("node %d is %s", n.id, verdict == kProved ? "proved" : verdict == kKept ? "kept" : "dropped");
    if (verdict == kProved && begins) GhostProves(roll, n);
    if (verdict == kKept) n.ghost_forgotten = {}, n.ghost_trimmed = false;
  }
  if (!begins) return void(++totals.late_orders);
  ++(ordered ? totals.by_order : ledgers[0].roll.generation.id ? totals.by_roll_call : totals.by_leases);
  if (!ghost_ledger_fault) Fail("recover changed a sound pool");
  ghost_generations.push_back(ledgers[0].generation), ghost_unsound = ghost_rolled_back = false;
  for (GhostVersion& v : ghost) v.logged = false;
}

// A rollback is no excuse once a node that knows better has answered.
void GhostProves(const auto& roll, const Node& n) {
  for (const Replica& r : n.store) {
    const GhostVersion& v = ghost[r.version];
    if (r.state != Replica::kCommitted || !v.dead || !v.ended_under ||
        GhostDescends(n.mark.ghost_serial, v.ended_under) ||
        ghost_entries[v.ended_under].generation.number < n.generation.number || ghost_any_kept)
      continue;
    for (const Answer& a : roll)
      if (GhostDescends(a.mark.ghost_serial, v.ended_under))
        Fail("recover proved a version whose end a node had witnessed");
  }
}

void GhostExcuseKept(const Node& n, auto&& is_covered) {
  for (const Replica& r : n.store) {
    GhostVersion& v = ghost[r.version];
    if (!r.state || !v.doomed || !On(ExcuseKeep) || !is_covered(v)) continue;
    v.excused = ghost_any_kept = true, SAY("EXCUSED: v%d, which an operator kept", r.version);
  }
}

// An order to keep covers only what earlier generations ended,
void GhostEnters(int s, Verdict verdict) {
  const Node& n = nodes[s];
  for (int m = 0; m < kMetas; ++m) links[m][s].ghost_bad_at = now;
  if (verdict != kKept) return;
  GhostExcuseKept(n,
                  [&](GhostVersion& v) { return ghost_entries[v.ended_under].generation != n.generation; });
}

// unless the log has since overflowed, or been told to forget the absent.
void GhostKeepsLate(Meta& m, const Peer& p) {
  const Node& n = nodes[&p - m.peers];
  const Log& log = m.log;
  const bool covered = (log.roster & ~log.forgotten & Bit(kAnyone)) && log.base <= log.generation.start();
  if (n.id != p.id || covered) return;
  ghost_any_kept = true;
  GhostExcuseKept(n, [](GhostVersion&) { return true; });
}
