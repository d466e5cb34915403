// Stories that random faults seldom tell, and what must work when a ledger is lost.

void Owners(auto act) {
  for (Meta& m : metas) Step(m, [&] { act(m); });
}

// With labels and checkpoints.
void Pass(int ticks) {
  for (; ticks > 0 && !violation; --ticks, Ticks(1)) {
    for (int s = 0; s < seats; ++s)
      if (Runs(nodes[s])) Checkpoint(nodes[s]);
    Owners([&](Meta& m) { Tidy(m); });
  }
}

void Changes() {
  for (int left = Below(4); left > 0; --left, Pass(1 + Below(14)))
    Owners([&](Meta& m) { Below(3) ? Remove(m, Below(kKeys)) : Put(m, Below(kKeys)); });
}

void OnlyInTouch(Set in_touch) {
  SAY("only seats 0x%x are in touch", in_touch & (Bit(seats) - 1));
  for (int s = 0; s < seats; ++s)
    for (int m = 0; m < kMetas; ++m) Cut(m, s, in_touch & Bit(s) ? 0 : 1 << 30);
  NoteTrouble();
}

void RestartMetas() {
  for (Meta& m : metas) RestartMeta(m, now, 0);
}

void Wipe() {
  SAY("the ledger is wiped");
  Replace(0, {});
  if (Below(2)) RestartMetas();
}

void GoBackTo(const Ledger& earlier) {
  backups.push_back(earlier);
  Below(4) ? RollBack(backups.size() - 1) : Replace(0, earlier);
  RestartMetas();
}

// The seat `s` has the key 0 in each of these.

void DriveIsLeftOut(int s) {
  const Disk disk = nodes[s].disk, none;
  KillNode(s, now, &none), Pass(30);
  if (Below(2)) Wipe(), Pass(30);
  Changes(), shelf.clear(), KillNode(s, now, &disk);
}

// The key is evicted, and later removed with no tombstone.
void OldCopyTurnsUp(int s) {
  Disk disk = nodes[s].disk;
  for (int each = 0; each < seats; ++each) EvictOrFinishCopy(each, 0, true);
  Pass(10), Changes(), Wipe(), Pass(Below(2) * Below(30));
  disk.ghost_copy = true, KillNode(s, now, &disk);
}

// The holder has later epochs, or a later generation, than a backup on which the others go on.
void HolderIsAheadOfBackup(int s) {
  const Ledger backup = ledgers[0];
  OnlyInTouch(Below(2) ? Bit(s) : ~Set{}), Pass(Below(2) * 15);
  if (Below(2)) Wipe();
  for (int left = 1 + Below(3); left > 0; --left, Pass(12)) RestartMetas();
  Changes(), OnlyInTouch(~Bit(s));
  for (int each = 0; each < seats; ++each)
    if (each != s && Below(4)) KillNode(each, now);
  GoBackTo(backup), Pass(25);
  const Ledger before = ledgers[0];
  Changes();
  if (Below(2)) GoBackTo(before), Pass(Below(20));
  OnlyInTouch(~Set{});
}

// The holder has the mark of a view of itself alone, which never counted. The others go on without it.
void ViewNeverCounted(int s) {
  const Ledger before = ledgers[0];
  OnlyInTouch(Bit(s));
  for (int m = 0; m < kMetas; ++m) links[m][s].cut_until[kUp] = 1 << 30;
  Owners([&](Meta& m) {
    for (int each = 0; each < seats; ++each)
      if (each != s) Close(m, m.peers[each]);
  });
  Ticks(1), OnlyInTouch(~Bit(s));
  Below(2) ? GoBackTo(before) : RestartMetas();
  Pass(25), Changes(), OnlyInTouch(Bit(s)), Wipe();
}

// The holder is away while others, which may be new runs, witness its key's end. Then they are away or
// restart.
void WitnessesAreAway(int s) {
  OnlyInTouch(Below(2) ? Bit(s) : ~Set{}), Pass(Below(2) * 25);
  const Ledger before = ledgers[0];
  OnlyInTouch(~Bit(s)), Pass(20), Changes(), Owners([&](Meta& m) { Remove(m, 0); }), Pass(Below(14));
  const bool crash = Below(2);
  for (int each = 0; each < seats; ++each)
    if (each != s && crash) KillNode(each, now);
  OnlyInTouch(crash ? ~Set{} : Bit(s));
  Below(2) ? Wipe() : GoBackTo(before);
  Pass(Below(30)), Changes(), OnlyInTouch(~Set{});
}

// The holder sleeps through a recovery, and perhaps through a `forget absent`, an overflow or another
// recovery.
void HolderIsLate(int s) {
  const bool early = Below(2);
  if (early) OnlyInTouch(~Bit(s)), Pass(20), Changes();
  Wipe(), Pass(Below(8)), OnlyInTouch(~Bit(s)), Pass(30), Changes();
  if (Below(2)) Owners([&](Meta& m) { Below(2) ? Forget(m, kAnyone) : Trim(m, 0); }), Pass(3), Changes();
  if (Below(3) == 0) Wipe(), Pass(20), Changes();
  OnlyInTouch(~Set{});
  if (Below(2)) return;
  std::ranges::fill(ledger_cut_until,
                    now + 8);  // It enters, labels its disk, and crashes before its first lease.
  for (int each = 0; each < kMetas; ++each) Cut(each, s, now + kConfirm);
  Pass(6);
  const Disk disk = nodes[s].disk;
  KillNode(s, now, &disk);
}

// One server keeps the nodes' leases alive beyond a partition, while the others are recovered.
void ServerPollsApart(int) {
  const int apart = Below(kMetas), until = now + 40;
  const Set with_it = ~Bit(Below(seats));
  Wipe(), attended = Below(2), Ticks(Below(4)), StartRecovery(kNoVerdict), Ticks(Below(3));
  ledger_cut_until[apart] = Below(2) ? until : 0;
  for (int m = 0; m < kMetas; ++m) {
    feed_cut_until[m][apart] = feed_cut_until[apart][m] = until;
    for (int s = 0; s < seats; ++s)
      if ((m == apart) != bool(with_it & Bit(s)) && (m != apart || Below(2))) Cut(m, s, until);
  }
  attended = true, Pass(20), Changes();
}

// A `recover` stalls just before it fences or writes. The ledger comes back, or another `recover` finishes.
void RecoveryStalls(int s) {
  const Ledger before = ledgers[0];
  const auto step = Recovery::Step(Recovery::kClaim + Below(3));
  attended = false, clumsiness = 0, Wipe(), Ticks(Below(3));
  Recovery& r = recoveries[0] = {.step = Recovery::kRead, .order = kDropped};
  while (r.step && r.step != step) Recover(r);
  r.paused_until = now + 60 + Below(20);
  if (Below(2)) OnlyInTouch(~Bit(s));
  if (Below(2))
    ledgers[0] = before, RestartMetas();
  else
    StartRecovery(kDropped);
  Pass(20), OnlyInTouch(~Bit(s)), Changes(), Owners([&](Meta& m) { Remove(m, 0); }), Pass(25);
  if (Below(2)) Replace(0, {});  // Two empty ledgers look alike.
  Pass(40), OnlyInTouch(~Set{}), attended = true;
}

// Two recoveries, each with its own half of the nodes, may give their generations one number.
void HalvesAreRecoveredApart(int s) {
  const Set half = Bit(s) | Below(1 << seats);
  for (const Set side : {half, ~half}) {
    OnlyInTouch(side), Wipe(), RestartMetas(), Ticks(4), StartRecovery(AnyOrder()), Pass(20);
    Changes();
  }
  OnlyInTouch(~Set{});
}

// The holder is cut off, and a clone takes its seat.
void OriginalReturns(int s) {
  OnlyInTouch(~Bit(s)), CloneNode(s, (s + 1) % seats), Pass(Below(30)), Changes();
}

// Most nodes miss a recovery, and return to servers that have heard of no later view, or that have the old
// ledger.
void MostAreLate(int s) {
  const int other = (s + 1) % seats, until = now + 90;
  OnlyInTouch(Bit(other)), Replace(0, {}), attended = false;
  for (auto& cuts : feed_cut_until) std::ranges::fill(cuts, until);
  StartRecovery(kKept), Pass(20), Owners([&](Meta& m) { Remove(m, 0); }), Pass(3);
  if (Below(2)) {
    OnlyInTouch(~Set{});
  } else {
    RestartMeta(metas[0], now, 1), Cut(0, other, until);
    for (int each = 0; each < seats; ++each) Cut(0, each, each == other ? until : 0);
  }
  Pass(20), attended = true;
}

// The only witness of a remove is a node that has just dialled, and that is gone before its first lease.
void NewcomerWitnesses(int s) {
  const int newcomer = (s + 1) % seats;
  witness_count = 1, OnlyInTouch(~Bit(s) & ~Bit(newcomer)), Pass(25), attended = false;
  std::ranges::fill(ledger_cut_until, now + 1);
  Owners([&](Meta& m) { Remove(m, 0); });
  for (int m = 0; m < kMetas; ++m) Cut(m, newcomer, 0), nodes[newcomer].link[m] = {};
  Ticks(1);
  const int removes = ghost_removes;
  Tick([&] { return ghost_removes > removes; });
  OnlyInTouch(~Bit(newcomer)), Replace(0, {}), RestartMetas(), attended = true;
  for (auto& each : links)
    for (Link& link : each) link.queue[kDown].clear();
}

void LoseLedger() {
  static constexpr void (World::*kStories[])(int) = {
      &World::DriveIsLeftOut,   &World::OldCopyTurnsUp,          &World::HolderIsAheadOfBackup,
      &World::ViewNeverCounted, &World::WitnessesAreAway,        &World::HolderIsLate,
      &World::ServerPollsApart, &World::NewcomerWitnesses,       &World::MostAreLate,
      &World::RecoveryStalls,   &World::HalvesAreRecoveredApart, &World::OriginalReturns};
  const int story = Below(std::size(kStories));
  disks = story < 2 || Below(4) == 0, budget = 100;
  Owners([&](Meta& m) { Put(m, 0), Put(m, 1); }), Pass(3);
  int s = 0;
  while (s + 1 < seats && !nodes[s].store[0].state) ++s;
  (this->*kStories[story])(s);
  Pass(30), OnlyInTouch(~Set{});
}

// A sound pool loses only its ledger. Reads go on, also while `recover` refuses because of a node that has
// been away. Once that is gone again, `recover` needs no order, and nothing is lost.
void RecoveryDrill() {
  Ticks(kLeaseWait + 1);
  Meta* owner = std::ranges::find(metas, Meta::kOpen, &Meta::phase);
  if (owner == std::end(metas)) return;
  ++totals.recovery_drills;
  const int away = seats - 1;
  const bool refusal = Below(2) && Runs(nodes[0]) && Runs(nodes[away]) && last_id + 1 < kIds &&
                       std::ranges::any_of(nodes[away].disk.replicas, &Replica::version) &&
                       nodes[away].disk.id;
  const Disk disk = nodes[away].disk;
  if (refusal) OnlyInTouch(~Bit(away)), Ticks(3 * kLeaseWait), KillNode(away, now, &disk);
  Replace(0, {}), OnlyInTouch(~Set{});
  for (int tick = 0; tick < 25; ++tick, Ticks(1)) {
    if (refusal && tick == 10 && !IsEmpty(nodes[away])) StartRecovery(kNoVerdict);
    for (int s = 0; s < seats - refusal; ++s)
      if (Runs(nodes[s]) && !Serves(nodes[s])) Fail("reads stopped in a halted pool");
  }
  if (refusal) OnlyInTouch(~Bit(away));
  if (Below(2) && last_id + 1 < kIds && seats > 2) KillNode(1, 1 << 30);  // So that no roll is full.
  StartRecovery(kNoVerdict), Ticks(2 * kLeaseWait);
  for (int s = 0; s < seats - refusal; ++s)
    if (Runs(nodes[s]) && !Serves(nodes[s])) Fail("a node with a lease needed an order");
}
