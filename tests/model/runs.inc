// Restarts, kept memory and clones. A new run in a seat does not prove the old one dead, since it may be on a
// clone of that one's machine. Only a run itself can give up its lease.

// ---- An owner.

Set TakenForDead(Meta& m) { return On(NewRunProvesNothing) ? 0 : m.gone; }

void TakeResignation(Meta& m, Peer& p) {
  m.resigned |= Bit(p.id);
  Close(m, p);
}

// A member that has resigned is absent as soon as no view would give it a lease.
bool ReleaseResigned(Meta& m) {
  const Set leaving = m.resigned & MembersOf(*m.log.views) & ~Current(m).members;
  if (!leaving) return false;
  Log log = m.log;
  Views views = *log.views;
  for (View& v : views) v.gone += std::popcount(v.members & leaving), v.members &= ~leaving;
  log.views = Keep(std::move(views));
  for (int id = 1; id <= last_id; ++id)
    if (leaving & Bit(id)) log.left[id] = Flat({m.epoch, m.granted[id] + 1});
  ++totals.resigned;
  Append(m, log, "a resignation");
  return true;
}

// The variant in which an absent run leaves the roster once its successor has caught up.
void ForgetReplaced(Meta& m, Log& log) {
  for (Peer& p : m.peers)
    if (p.state == Peer::kSynced && p.replaces && !On(ReplacedStay))
      log.roster &= ~Bit(p.replaces) | MembersOf(*log.views);
}

// ---- The world.

// The next process keeps the memory, and so is the same run. Its goodbye may be late, or lost.
void RestartNode(int s, int until) {
  Node& n = nodes[s];
  if (!Runs(n)) return;
  SAY("node %d resigns, and is back with its memory at %d", n.id, until);
  if (On(ResignEndsLease)) n.lease_until = n.renewed_until = 0;
  if (On(ResignEndsView)) n.view = {};
  Lapse(n);
  ToMeta(s, n.owner, {.kind = Message::kResign});
  for (int m = 0; m < kMetas; ++m) HangUp(n, m);
  n.down_until = until;
}

// A new run starts from a copy of a running node's disk, and states that node's seat.
void CloneNode(int original, int s) {
  if (s == original || last_id + 1 == kIds) return;
  Disk disk = nodes[original].disk;
  disk.ghost_copy = true;
  KillNode(s, now, &disk);
  nodes[s].replaces = nodes[original].id;
  ++totals.clones, SAY("node %d is a clone of node %d", nodes[s].id, nodes[original].id);
}
