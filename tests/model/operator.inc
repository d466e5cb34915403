// Who founds the pool, and who runs `recover`: at any time, twice at once, and with any order.

void Init() {
  ledgers[0].generation = {0, ++unique}, ledgers[0].stamp = ++unique;
  ghost_generations.push_back(ledgers[0].generation);
  eagerness = 2 << Below(4), clumsiness = Below(3) ? 0 : 8 << Below(3), keeps = Below(4);
}
int eagerness = 0, clumsiness = 0, keeps = 0;
bool attended = true;

Verdict AnyOrder() { return Below(3) < keeps ? kKept : kDropped; }

void StartRecovery(Verdict order) {
  const auto idle = std::ranges::find(recoveries, Recovery::kIdle, &Recovery::step);
  if (idle != std::end(recoveries)) *idle = {.step = Recovery::kRead, .order = order};
}

bool AnyIsOut() {
  return std::ranges::any_of(nodes, nodes + seats, [&](Node& n) {
    return Runs(n) && n.generation != ledgers[0].generation && !IsEmpty(n);
  });
}

// Once a tick.
void Operate() {
  if (!attended) return;
  if (Below(Usable(ledgers[0]) && !AnyIsOut() ? 64 : eagerness) == 0)
    StartRecovery(Below(4) ? kNoVerdict : AnyOrder());
  if (Ledger& l = ledgers[0]; Usable(l) && !l.admissions.empty() && Below(64) == 0)
    l.admissions.clear(), l.stamp = ++unique;  // As servers do after ten minutes.
}

// Before each of its steps.
bool Mishap(Recovery& r) {
  if (!clumsiness || Below(clumsiness)) return false;
  if (Below(3))
    r.paused_until = Span();
  else
    ++totals.crashes, Quit(r, "a crash");
  return true;
}

// After the faults, until every node is in. An order is given only where `recover` has asked for one.
void Settle() {
  clumsiness = 0, attended = false;
  for (Recovery& r : recoveries) r.paused_until = 0;
  Ticks(2);
  for (int tries = 0; tries < 3 && (!Usable(ledgers[0]) || AnyIsOut()); ++tries) {
    StartRecovery(kNoVerdict), Ticks(3);
    if (!Usable(ledgers[0]) || AnyIsOut()) StartRecovery(AnyOrder());
    Ticks(2 * kLeaseWait);
  }
  Ticks(ghost_ledger_fault ? kLeaseWait : 0);
}

// A restore, a copy or a wipe. The ledger's identity shows the first two.
void Replace(int which, Ledger with) {
  if (which == 0 && Usable(ledgers[0]) && !On(OldLedgerIsGone)) ledgers[1] = ledgers[0];
  with.moved = true, with.stamp = with.generation.id ? ++unique : 0;
  ledgers[which] = std::move(with);
  GhostLedgerFails(which);
}

void RollBack(int backup) {
  if (backups[backup].moved) return;
  SAY("the ledger's files go back in place");
  ledgers[0] = backups[backup];
  ghost_rolled_back = true, GhostLedgerFails(0);
}
