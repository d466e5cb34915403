// A server never founds a pool and never repairs a log. It halts, and goes on polling, until `recover` has
// written a later generation. What a node has of an earlier generation stays out until the map admits it.

// ---- A server.

static bool HasMap(const Ledger& l) { return l.generation.id && !(l.moved && On(Identity)); }
static bool Usable(const Ledger& l) { return HasMap(l) && !l.halted; }

bool IsHalted(Meta& m) { return m.generation.number < std::max(m.halted_below, m.fenced_below); }
bool MayOwn(Meta& m) {
  return !IsHalted(m) && Usable(ledgers[m.ledger]) && ledgers[m.ledger].generation == m.generation;
}
bool MayPoll(Meta& m) {
  return m.generation.number >= m.fenced_below && (On(HaltedPolls) || Usable(ledgers[m.ledger]));
}

void Halt(Meta& m, const char* why) {
  if (IsHalted(m)) return;
  m.halted_below = m.generation.number + 1;
  SAY("meta %d halts", At(m)), TurningPoint(4);
  StepDown(m, why);
}

void ReadMap(Meta& m) {
  Ledger& l = ledgers[m.ledger];
  if (now < ledger_cut_until[At(m)] || !HasMap(l)) return;
  if (l.generation != m.generation) {
    if (!m.generation.id || l.generation.number > m.generation.number || !On(ServersRemember))
      Adopt(m, l.generation);
    else
      Halt(m, "the map is of an older generation");
  }
  if (l.generation == m.generation) m.admissions = l.admissions, m.roll = l.roll;
  if (l.halted || l.generation.number >= std::max(m.halted_below, m.fenced_below) || !On(HaltInMap)) return;
  SAY("meta %d notes the halt in the map", At(m));
  GhostHalts(l);
  l.halted = true, l.stamp = ++unique, ++totals.halts;
}

void Adopt(Meta& m, Generation generation) {
  SAY("meta %d adopts generation %d", At(m), generation.number);
  if (m.phase) StepDown(m, "a new generation");
  m.generation = generation, m.landed = {}, m.admissions.clear(), m.roll = {};
  // No view of an earlier generation is above this one, so a late notice cannot bring it back.
  if (On(ForgetOldViews)) m.view = std::max(m.view, View{.id = {generation.start().epoch}}, ById);
  for (int s = 0; s < seats; ++s) Receive(m, s);
}
static bool ById(const View& a, const View& b) { return a.id < b.id; }

// After `recover`, any node may have a lease, and then may have been admitted without the log's knowing.
Log FirstLog(Meta& m) {
  Log log{.generation = m.generation};
  if (!m.generation.number) return log;
  if (On(CheckpointAtStart)) log.checkpoint = Flat(m.generation.start());
  log.roster = Bit(kAnyone), log.left[kAnyone] = Flat(m.generation.start()) + 1;
  if (On(NamelessView)) log.views = Keep({{{m.generation.start().epoch}, Bit(kAnyone)}});
  return log;
}

const char* Distrust(Meta& m) {
  if (m.log.damaged && On(Checksum)) return "the log is damaged";
  if (!m.log.Contains(m.landed) && On(ServersRemember)) return "the log lacks this server's own entry";
  for (Peer& p : m.peers)
    if (p.state == Peer::kReported && !m.log.Contains(p.inventory.mark) && On(CheckMarks))
      return "a node's mark is not in the log";
  return nullptr;
}

// One witness of each entry is a member of the latest view, if any is in touch.
bool IsNeededAsWitness(Meta& m, const Peer& p) {
  const Set members = Current(m).members;
  return On(MemberWitnesses) && (members & Bit(p.id)) && !(members & m.witnesses);
}

static Verdict VerdictOn(const std::vector<Admission>& admissions, const Thing& thing) {
  for (const Admission& each : admissions)
    if (each.thing.run == thing.run && each.thing.drive == thing.drive &&
        (each.thing.synced == thing.synced || !On(ExactState)))
      return each.verdict;
  return kNoVerdict;
}

static bool IsAboveRoll(const FullRoll& roll, Generation generation, const Thing& thing) {
  return roll.generation.id && (generation == roll.generation || !On(LatecomersOfThatRoll)) &&
         (thing.run || !On(NoProofForDrives)) && (thing.synced >= roll.floor || !On(AboveFloor));
}

// With each heartbeat.
void Receive(Meta& m, int s) {
  Peer& p = m.peers[s];
  if (!p.state || !m.generation.id) return;
  const bool later = p.generation.id && p.generation.number >= m.generation.number;
  if (p.generation == m.generation ||
      (later && p.generation.number == m.generation.number && !On(GenerationIds))) {
    p.state = std::max(p.state, Peer::kConnected);
    return;
  }
  p.state = Peer::kOut;
  if (later ? On(LaterNodeHalts) : p.generation.id && !On(EarlierHaltsNothing))
    return Halt(m, "a node is of a generation that the ledger does not know");
  if (later || IsHalted(m)) return;
  const bool proved = IsAboveRoll(m.roll, p.generation, p.thing) || !On(EarlierStayOut);
  const Verdict verdict = proved ? kProved : VerdictOn(m.admissions, p.thing);
  ToNode(m, s, {.kind = Message::kEnter, .generation = m.generation, .admission = {p.thing, verdict}});
}

// ---- A node.

static Thing ThingOf(const Node& n) {
  return n.heir_of ? Thing{0, n.disk.name, n.synced} : Thing{n.id, 0, n.synced};
}
static bool IsEmpty(const Node& n) { return std::ranges::none_of(n.store, &Replica::version); }

void Enter(int s, const Message& in) {
  Node& n = nodes[s];
  if (n.generation.id && in.generation.number <= n.generation.number) return;
  Detach(n);
  const Verdict verdict = IsEmpty(n) ? kDropped : VerdictOn({in.admission}, ThingOf(n));
  if (!verdict) return void(++totals.kept_out);
  SAY("node %d enters generation %d%s", n.id, in.generation.number, verdict == kDropped ? ", empty" : "");
  if (verdict == kDropped) n.store = {}, n.heir_of = n.lease_until = n.renewed_until = 0;
  n.generation = in.generation, n.vouched = verdict == kKept && On(KeptIsNotJudged);
  n.synced = n.last_lease = verdict == kDropped ? Stamp{} : in.generation.start();
  n.epoch = in.generation.start().epoch, n.term = n.claimed_until = 0;
  n.mark = {}, n.own_mark = false, n.view = {};
  GhostEnters(s, verdict), TurningPoint(0, s);
  for (auto& link : n.link) link = {};
  NodeTimer(s);
}
