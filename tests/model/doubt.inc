// The rules for a ledger that may have lost writes. They are members of World, and the word `earlier` leaves them out.
// journal/doubt.md has their reasons, and where the product departs from them.
//
// A replica is served only on proof that it has missed no change. Without proof its node holds it, and offers it
// again with each heartbeat. No rule reads the date: epochs are ordered only by which of them knew of which.

// ---- Step 2: the order of histories.

// The history with which each epoch began. In the product, that would be part of its entry in the history.
std::map<int, std::vector<Position>> began_with;
int epochs_begun = 0;

// Its low bits stand for a random number, so that two ledgers never use one epoch.
int EpochAfter(int epoch) { return (epoch / 256 + 1) * 256 + ++epochs_begun % 256; }
static bool Has(const std::vector<Position>& history, Position at) {
  return !at.term || std::ranges::any_of(history, [&](Position last) { return last.term == at.term && last.index >= at.index; });
}
bool Follows(int later, int earlier) {
  return later == earlier || !earlier || std::ranges::count(began_with[later], earlier, &Position::epoch);
}
bool Ordered(int a, int b) { return !doubting || Follows(a, b) || Follows(b, a) || !On(HoldUnordered); }
bool Ends(const Tombstone& t, int key, const Replica& r) { return t.key == key && r.stamp < t.stamp && Ordered(t.stamp.epoch, r.stamp.epoch); }
// Its key has changed in another history too, and nothing says which came first.
bool Contested(Meta& m, int key, const Replica& r) {
  const auto& all = m.log.tombstones;
  return doubting && r.state && std::ranges::none_of(all, [&](auto& t) { return Ends(t, key, r); }) &&
         std::ranges::any_of(all, [&](auto& t) { return t.key == key && !Ordered(t.stamp.epoch, r.stamp.epoch); });
}

// Whether the log has a tombstone for every change that those replicas can have missed, but for what its base and its
// checkpoint say. They have been in no inventory since the epoch `held_since`, if that is given.
bool Vouches(const Log& log, int id, Position synced_at, int held_since = 0) {
  for (const Gap& gap : log.gaps)
    if (!Follows(synced_at.epoch, gap.epoch) && On(AwaitKeepers)) return false;
  for (const auto& [epoch, covered] : log.covered) {
    const bool past = Follows(synced_at.epoch, epoch), held = held_since && (epoch == held_since || !Follows(held_since, epoch));
    if (held && covered != ~Set{} && On(HeldNeedTombstones)) return false;
    if (past || Has(began_with[epoch], synced_at) || !On(HoldUncovered)) continue;
    if (!(covered & Bit(id)) || (epoch <= log.base.epoch && On(HoldIfForkTrimmed))) return false;
  }
  return true;
}
bool HoldIfInDoubt(Meta& m, int s) {
  Peer& p = m.peers[s];
  const Inventory& i = p.inventory;
  const bool leased = (On(LeaseRunsNow) ? now : p.reported_at) < i.lease_ends;
  if (!doubting || (leased && On(LeaseVouches)) || Vouches(m.logging ? m.next : m.log, p.id, i.synced_at)) return false;
  p.state = Peer::kAsked, m.witnesses &= ~Bit(p.id);
  ToNode(m, s, {.kind = Message::kAttach, .epoch = m.epoch, .reset = true, .hold = true});
  return true;
}
void Hold(Node& n, int key) {
  const Replica r = std::exchange(n.store[key], {});
  if (r.state != Replica::kCommitted || r.relay) return;
  SAY("node %d holds v%d", n.id, r.version), ++totals.held;
  n.held.push_back({key, r, n.synced, n.synced_at, n.epoch, n.heir_of != 0, MayLose(n)});
  if (Owed(r) && !ghost_ledger_fault) Fail("a replica is held, though the ledger is sound", true);
  if (Owed(r) && now < n.lease_until && !GhostFork()) Fail("a node that was in service was told to hold its objects", true);
}
void OfferHeld(int s, int m) {
  for (const Held& held : nodes[s].held)
    if (nodes[s].owner == m && On(ReleaseHeld)) ToMeta(s, m, {.kind = Message::kOffer, .held = held});
}
// One that is proved sound comes back as a copy does, with the node itself as the source.
void JudgeHeld(Meta& m, Peer& p, const Held& held) {
  if (!Serving(m) || m.logging || now < m.loaded_at || p.state != Peer::kSynced || m.change[held.key].phase) return;
  const Replica& r = held.replica;
  if (std::ranges::any_of(m.log.tombstones, [&](auto& t) { return Ends(t, held.key, r); }))
    return Order(m, Bit(p.id), Message::kDropHeld, held.key, r);
  if (!Vouches(m.log, p.id, held.synced_at, held.since) || Contested(m, held.key, r) || held.synced < m.log.base ||
      RefusesDisk(m, held.on_disk, held.synced) || (Holders(m, held.key) & Bit(p.id)))
    return;
  if (std::ranges::any_of(m.index.may[held.key], [&](int v) { return v && v != r.version; })) return;
  List(m, held.key, Bit(p.id), r), m.current[held.key] = r;
  m.change[held.key] = {Change::kRepairing, r, Bit(p.id), 0, Mirror(m)};
}
void EndHold(Node& n, const Message& in) {
  if (!std::erase_if(n.held, [&](Held& held) { return held.replica.version == in.replica.version; })) return;
  if (in.kind == Message::kCopy) return ++totals.released, EvictOrFinishCopy(&n - nodes, in.key, false);
  if (Owed(in.replica)) Fail("a held replica of an acknowledged object was dropped");
}

// An entry's keepers are the nodes that were in touch. One of them witnesses the next entry, if any can. So a log
// that all its keepers have seen, with no later mark, has lost nothing.
void FillForDoubt(Meta& m, Log& next) {
  next.earlier_keepers = next.keepers | (m.phase == Meta::kOpening ? next.earlier_keepers : 0);
  if (const Set reported = InState(m, Peer::kReported)) next.keepers = reported;
  const Set welcome = next.roster & ~next.forgotten;
  next.covered.try_emplace(m.epoch, ~Set{}).first->second &= welcome & Bit(kAnyone) ? ~Set{} : welcome;
  for (Peer& p : m.peers)
    if (p.state >= Peer::kReported && disks && On(NameDrives)) next.drives |= Bit(p.inventory.drive);
  if (whole_logs.size() > 2000) Fail("entries are logged without end", true);  // Before that fills the memory.
  next.whole = &whole_logs.emplace_back(next);
}
std::deque<Log> whole_logs;  // Marks point into this. Merge reads only what a real mark would carry.
bool LacksWitness(Set witnesses) { return doubting && On(OneWitness) && !witnesses; }
bool LacksKeeper(Meta& m, Set witnesses) {
  const Set in_touch = m.log.keepers & InState(m, Peer::kReported);
  return doubting && On(KeeperWitnesses) && in_touch && !(witnesses & m.log.keepers);
}
bool HearKeepers(Meta& m, Log& log) {  // Of the nodes whose marks the log contains.
  const Set heard = InState(m, Peer::kReported);
  const bool news = std::ranges::any_of(log.gaps, [&](Gap& gap) { return gap.awaited & heard; });
  for (Gap& gap : log.gaps) gap.awaited &= ~heard;
  std::erase_if(log.gaps, [](Gap& gap) { return !gap.awaited; });
  return news;
}
void LogKeepersHeard(Meta& m) {
  if (m.logging || m.log.gaps.empty()) return;
  if (Log log = m.log; HearKeepers(m, log)) Append(m, log, "a keeper has been heard");
}

// In place of RepairLog's work on the history, the base and the checkpoint.
void Merge(Meta& m, Log& log, const std::vector<Mark>& marks) {
  std::vector<Log> sides = {log};
  for (const Mark& mark : marks)
    if (!log.Contains(mark)) sides.push_back(*mark.whole);
  Gap gap{m.epoch};
  for (const Log& side : sides) {
    const auto overtakes = [&](const Log& other) { return Has(other.history, side.head()) && !Has(side.history, other.head()); };
    if (std::ranges::any_of(sides, overtakes)) continue;
    gap.awaited |= side.keepers | (On(EarlierKeepers) ? side.earlier_keepers : 0);
    if (&side == &sides[0]) continue;
    TakeTombstones(log, side);
    for (const Position& at : side.history) {
      if (Has(log.history, at)) continue;
      std::erase_if(log.history, [&](Position last) { return last.term == at.term; }), log.history.push_back(at);
      const bool everyone = side.covered.at(at.epoch) == ~Set{} && On(TombstonesInMarks);  // A mark names no nodes.
      log.covered.try_emplace(at.epoch, ~Set{}).first->second &= everyone ? ~Set{} : 0;
    }
    for (const Gap& open : side.gaps)
      if (On(GapsInMarks) && !std::ranges::count(log.gaps, open.epoch, &Gap::epoch)) log.gaps.push_back(open);
    if (On(CheckpointInMarks)) log.checkpoint = std::max(log.checkpoint, side.checkpoint);
    log.floor = std::max(log.floor, side.floor);
  }
  log.gaps.push_back(gap), HearKeepers(m, log);
  totals.gaps += !log.gaps.empty();
}

// ---- Step 3: drives have names in the log.

void AwaitDrives(Meta& m, Log& log, int& checkpoint) {
  if ((log.roster & Bit(kAnyone)) && On(AwaitUnnamedDrives)) checkpoint = 0;
  for (int drive = 1; drive <= last_id; ++drive)
    if (log.drives & Bit(drive)) checkpoint = std::min(checkpoint, m.drive_label[drive]);
}
// At a restart a drive may be left out, and one that was left out may come back in place of the node's own.
std::vector<Disk> shelf;
Disk Refit(Disk own, Disk chosen, bool given) {
  if (chosen.ghost_copy) ghost_given_up |= Bit(chosen.name);  // Its labels now speak for the original too.
  if (!given && !chosen.name && !shelf.empty() && Below(4)) chosen = shelf.back(), shelf.pop_back();
  if (own.id && own.name != chosen.name) shelf.insert(shelf.begin(), own);
  if (!chosen.name) chosen.name = last_id + 1;
  return chosen;
}
void ForgetDrives(Meta& m, Log& log) {  // With `forget absent`, those that no node in touch has.
  Set present = 0;
  for (Peer& p : m.peers) present |= p.state >= Peer::kReported ? Bit(p.inventory.drive) : 0;
  log.drives &= present, ghost_given_up |= ~present & (Bit(last_id + 1) - 1);
}

// ---- Step 4: a mark has the latest tombstones.

int tombstones_in_marks = 0;
void TakeTombstones(Log& log, const Log& side) {
  log.base = std::max({log.base, side.base, On(StruckInMarks) ? side.struck : Stamp{}});
  if (!On(TombstonesInMarks)) return void(log.base = std::max(log.base, side.floor));
  const int omitted = int(side.tombstones.size()) - tombstones_in_marks;
  for (int i = 0; const Tombstone& t : side.tombstones) {
    const bool carried = i++ >= omitted;  // Of the rest, it has only each epoch's last position and stamp.
    if (Has(log.history, t.at)) continue;
    if (carried) log.tombstones.push_back(t), ++totals.relogged;
    else if (On(OmittedRaiseBase)) log.base = std::max(log.base, t.logged);
  }
  log.floor = std::max(log.floor, log.base);
}

// ---- Stories that random faults seldom tell.

void Owners(auto act) { for (Meta& m : metas) Step(m, [&] { act(m); }); }
void Pass(int ticks) {  // With labels and checkpoints.
  for (; ticks > 0 && !violation; --ticks, Ticks(1)) {
    for (int s = 0; s < seats; ++s)
      if (Runs(nodes[s])) Checkpoint(nodes[s]);
    Owners([&](Meta& m) { Tidy(m); });
  }
}
void Changes() {
  for (int left = Below(4); left > 0; --left, Pass(1 + Below(14))) Owners([&](Meta& m) { Below(3) ? Remove(m, Below(kKeys)) : Put(m, Below(kKeys)); });
}
void OnlyInTouch(Set in_touch) {
  SAY("only seats 0x%x are in touch", in_touch & (Bit(seats) - 1));
  for (int s = 0; s < seats; ++s)
    for (int m = 0; m < kMetas; ++m) Cut(m, s, in_touch & Bit(s) ? 0 : 1 << 30);
  NoteTrouble();
}
void ReplaceLedger(Ledger with) {
  SAY("the ledger is %s", with.log.history.empty() ? "wiped" : "restored");
  ghost_ledger_fault = true, ghost_fault_after = ghost_serials, ledgers[0] = std::move(with);
  for (Meta& m : metas) RestartMeta(m, now, 0);
}
void Doubt() {
  const int story = Below(4);
  disks = story < 2, budget = 100;
  Owners([&](Meta& m) { Put(m, 0), Put(m, 1); }), Pass(3);
  int s = 0;
  while (s + 1 < seats && !nodes[s].store[0].state) ++s;
  Disk disk = nodes[s].disk;
  if (story == 0) {  // A drive is left out, perhaps while the ledger is wiped.
    const Disk none;
    KillNode(s, now, &none), Pass(30);
    if (Below(2)) ReplaceLedger({}), Pass(30);
    Changes(), shelf.clear(), KillNode(s, now, &disk);
  } else if (story == 1) {  // A key is evicted, and later removed with no tombstone. After a wipe, an old copy turns up.
    for (int each = 0; each < seats; ++each) EvictOrFinishCopy(each, 0, true);
    Pass(10), Changes(), ReplaceLedger({}), Pass(Below(30));
    disk.ghost_copy = true, KillNode(s, now, &disk);
  } else if (story == 2) {  // A holder has later epochs than a backup, on which the others then go on.
    const Ledger backup = ledgers[0];
    OnlyInTouch(Below(2) ? Bit(s) : ~Set{}), Pass(Below(2) * 15);
    if (Below(2)) ReplaceLedger({});
    for (int left = 1 + Below(3); left > 0; --left, Pass(12))
      for (Meta& m : metas) RestartMeta(m, now, 0);
    Changes(), OnlyInTouch(~Bit(s));
    for (int each = 0; each < seats; ++each)
      if (each != s && Below(4)) KillNode(each, now);
    ReplaceLedger(backup), Pass(25);
    const Ledger before = ledgers[0];
    Changes();
    if (Below(2)) ReplaceLedger(before), Pass(Below(20));  // It loses those changes too, as in seed 10010015.
    OnlyInTouch(~Set{});
  } else {  // One node has the mark of a view of itself alone, which never counted. The others went on without it.
    const Ledger before = ledgers[0];
    OnlyInTouch(Bit(s));
    for (int m = 0; m < kMetas; ++m) links[m][s].cut_until[kUp] = 1 << 30;
    Owners([&](Meta& m) { for (int each = 0; each < seats; ++each) if (each != s) Close(m, m.peers[each]); });
    Ticks(1), OnlyInTouch(~Bit(s)), ReplaceLedger(before), Pass(25), Changes();
    OnlyInTouch(Bit(s)), ReplaceLedger({});
  }
  Pass(30);
}

// ---- The checker, in place of ExcuseAmnesia and MayLose.

struct GhostEntry { Position at; bool unkept; };  // The latter if every keeper of the one before was alive, but silent.
std::vector<GhostEntry> ghost_entries;
Set ghost_keepers = 0, ghost_given_up = 0;
Stamp ghost_beyond_marks;  // The latest tombstone that some mark had no room for.

void GhostCounted(Meta& m) {
  Set alive = 0;
  for (int s = 0; s < seats; ++s) alive |= Bit(nodes[s].id);
  const Set silent = alive & ~m.witnessed & ~InState(m, Peer::kReported);
  ghost_entries.push_back({m.log.head(), ghost_keepers && !(ghost_keepers & ~silent)});
  ghost_keepers = m.log.keepers;
}
void GhostAppended(const Log& log) {
  for (int i = 0; i < int(log.tombstones.size()) - tombstones_in_marks; ++i) ghost_beyond_marks = std::max(ghost_beyond_marks, log.tombstones[i].logged);
}
bool GhostFork() {  // Two owners have logged entries, neither knowing of the other's.
  for (const auto& [epoch, history] : began_with)
    for (const auto& [other, its] : began_with)
      if (!Follows(epoch, other) && (!Follows(other, epoch) || std::ranges::any_of(ghost_entries, [&](GhostEntry& e) { return e.at.epoch == epoch && !Has(its, e.at); })))
        return true;
  return false;
}
// An owner opens. Only the versions that it cannot know to be dead are excused, and only until they are ended again.
// So is a silent node's lease that it cannot know of, until that node is synced again.
void GhostOpens(Meta& m) {
  const auto lost = [&](const GhostEntry& e) { return !Has(m.log.history, e.at); };
  const bool rolled_back = m.ghost_plausible && !ghost_entries.empty() && lost(ghost_entries.back()) && On(ExcuseRollback);
  const bool unkept = std::ranges::any_of(ghost_entries, [&](auto& e) { return e.unkept && lost(e); }) && On(ExcuseUnkept);
  if (!rolled_back && !unkept) return;
  for (Node& n : nodes)
    if (Leased(n) && !Has(m.log.history, n.mark.head)) n.ghost_lost_lease = ghost_any_excused = true, SAY("EXCUSED: node %d's lease", n.id);
  for (GhostVersion& v : ghost) {
    if (!v.doomed || v.excused || Has(m.log.history, v.ended_under)) continue;
    v.excused = ghost_any_excused = true;
    SAY("EXCUSED: v%d, since %s", int(&v - &ghost[0]), rolled_back ? "the ledger went back unseen" : "no keeper witnessed a lost entry");
  }
}
bool ghost_any_excused = false;
bool GhostOverflowed(Stamp synced) { return synced < ghost_overflow || (ghost_ledger_fault && synced < ghost_beyond_marks); }
bool MayLoseIfDoubting(const Node& n) {  // An operator's order, an overflow, or a copy of a drive.
  if (n.synced < n.ghost_forgotten || GhostOverflowed(n.synced)) return true;
  if (n.heir_of) return n.disk.ghost_copy || (ghost_given_up & Bit(n.disk.name)) || n.synced < ghost_last_forget;
  return ghost_two_ledgers && n.synced < ghost_last_forget;
}
Stamp ghost_last_forget;
// After the faults, a replica may stay held only if a keeper's memory is gone, or two histories cannot be ordered.
void CheckHeld(Meta& owner) {
  Set running = 0;
  for (int s = 0; s < seats; ++s) running |= Runs(nodes[s]) ? Bit(nodes[s].id) : 0;
  Set awaited = 0;
  for (const Gap& gap : owner.log.gaps) awaited |= gap.awaited;
  for (int s = 0; s < seats; ++s)
    for (const Held& held : nodes[s].held) {
      if (!Owed(held.replica) || !Runs(nodes[s]) || nodes[s].store[held.key].version == held.replica.version) continue;
      ++totals.still_held;
      if (held.ghost_may_lose || GhostOverflowed(held.synced) || held.synced < ghost_last_forget || ghost_any_excused) continue;
      if (!((awaited & ~running) && On(ExcuseLostKeeper)) && !(GhostFork() && On(ExcuseFork))) Fail("a replica stays held, though every witness is back");
    }
}
