// The log names each drive, and its checkpoint stands still for one that no node has.

void NameDrivesIn(Meta& m, Log& next) {
  for (Peer& p : m.peers)
    if (p.state >= Peer::kReported && disks && On(NameDrives)) next.drives |= Bit(p.inventory.drive);
}

void AwaitDrives(Meta& m, const Log& log, int& checkpoint) {
  if ((log.roster & Bit(kAnyone)) && On(AwaitUnnamedDrives)) checkpoint = 0;
  for (int drive = 1; drive <= last_id; ++drive)
    if (log.drives & Bit(drive)) checkpoint = std::min(checkpoint, m.drive_label[drive]);
}

// With `forget absent`: those that no node in touch has.
void ForgetDrives(Meta& m, Log& log) {
  Set present = 0;
  for (Peer& p : m.peers) present |= p.state >= Peer::kReported ? Bit(p.inventory.drive) : 0;
  log.drives &= present;
  ghost_given_up |= ~present & (Bit(last_id + 1) - 1);
}

// At a restart a drive may be left out, and one that was left out may come back in place of the node's own.
Disk Refit(Disk own, Disk chosen, bool given) {
  if (chosen.ghost_copy) ghost_given_up |= Bit(chosen.name);  // Its labels now speak for the original too.
  if (!given && !chosen.name && !shelf.empty() && Below(4)) chosen = shelf.back(), shelf.pop_back();
  if (own.id && own.name != chosen.name) shelf.insert(shelf.begin(), own);
  if (!chosen.name) chosen.name = last_id + 1;
  return chosen;
}

std::vector<Disk> shelf;
Set ghost_given_up = 0;
