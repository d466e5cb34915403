// `rangewell recover`. Each step is one exchange with the ledger, a server or a node. Anything else may
// happen between two steps, and the program may stall or crash at any of them.

struct Answer {  // To the roll call.
  int seat = 0, run = 0;
  Thing thing;
  Generation generation;
  Mark mark;
  bool own_mark = false, leased = false, empty = false;
};

struct Recovery {
  enum Step { kIdle, kRead, kSurvey, kRoll, kPlan, kClaim, kFence, kWrite } step = kIdle;
  Verdict order = kNoVerdict;    // For what is unproved.
  int paused_until = 0, at = 0;  // The latter is the next server or seat.
  Ledger read;
  bool fenced = false;
  int number = 0;     // Of the generation that it would write.
  Generation latest;  // That anybody knows.
  bool two_ids = false;
  Set servers = 0;  // Those that answer.
  std::vector<Answer> roll;
  Ledger plan;
};
static constexpr int kRecoveries = 2;
Recovery recoveries[kRecoveries];

void Recover(Recovery& r) {
  if (Mishap(r)) return;
  switch (r.step) {
    case Recovery::kRead:
      r.read = ledgers[0], r.step = Recovery::kSurvey;
      HearOf(r, r.read.generation);
      break;
    case Recovery::kClaim:
      Claim(r);
      break;
    case Recovery::kSurvey:
    case Recovery::kFence:
      VisitServer(r, metas[r.at]);
      if (r.step && ++r.at == kMetas) EndServers(r);
      break;
    case Recovery::kRoll:
      CallNode(r, r.at);
      if (++r.at == seats) r.at = 0, r.step = Recovery::kPlan;
      break;
    case Recovery::kPlan:
      Plan(r);
      break;
    default:
      Write(r);
  }
}

bool BeginsGeneration(const Recovery& r) { return !Usable(r.read) || !On(OnlyIfHalted); }

void Quit(Recovery& r, const char* why) {
  SAY("recover %d ends: %s", int(&r - recoveries), why);
  r = {};
}

void HearOf(Recovery& r, Generation generation) {
  if (!generation.id) return;
  if (!r.latest.id || generation.number > r.latest.number) r.latest = generation, r.two_ids = false;
  r.two_ids |= generation.number == r.latest.number && generation != r.latest;
}

// ---- The survey, and the fence.

void VisitServer(Recovery& r, Meta& m) {
  if (now < m.down_until) return;
  if (!Runs(m) || now < ledger_cut_until[At(m)]) {  // The operator may stop it, and then declares it dead.
    if (!BeginsGeneration(r) || !On(EveryServer)) return;
    return Below(2) ? RestartMeta(m, now + 1, 0) : Quit(r, "a server does not answer");
  }
  if (BeginsGeneration(r) && m.ledger && Serving(m))
    return Quit(r, "a server is confirmed on another ledger");
  r.servers |= Bit(At(m));
  HearOf(r, m.generation);
  if (r.step != Recovery::kFence || !On(Fence) || m.generation.number >= r.number) return;
  SAY("meta %d is fenced", At(m));
  m.fenced_below = std::max(m.fenced_below, r.number);
  if (m.phase) StepDown(m, "it is fenced");
}

// The generation that it has heard of may be one that another run has just written. And without a write of
// its own, it could not tell an empty ledger from one that has come back and been lost again.
void Claim(Recovery& r) {
  Ledger& l = ledgers[0];
  if (l.stamp != r.read.stamp && On(RereadBeforeFence)) return Quit(r, "the map has changed");
  if (l.stamp == r.read.stamp && On(ClaimBeforeFence)) l.stamp = r.read.stamp = ++unique;
  r.step = Recovery::kFence;
}

void EndServers(Recovery& r) {
  r.fenced = r.step == Recovery::kFence, r.at = 0, r.step = Recovery::kRoll;
  if (r.fenced && !On(RollAfterFence))
    r.step = Recovery::kPlan;
  else
    r.roll.clear();
}

void CallNode(Recovery& r, int s) {
  const Node& n = nodes[s];
  const auto relays = [&](Meta& m) {
    const Link& link = links[At(m)][s];
    return (r.servers & Bit(At(m))) && Runs(m) && m.peers[s].state && m.peers[s].id == n.id &&
           now >= std::max(link.cut_until[kUp], link.cut_until[kDown]);
  };
  if (!Runs(n) || std::ranges::none_of(metas, relays)) return;
  r.roll.push_back({s, n.id, ThingOf(n), n.generation, n.mark, n.own_mark, Leased(n), IsEmpty(n)});
  HearOf(r, n.generation);
}

// ---- The judgement.

static bool Follows(const Mark& later, const Mark& earlier) {
  if (later.head.term == earlier.head.term) return later.head.index >= earlier.head.index;
  if (!earlier.head.term) return true;
  const auto& history = later.began->history;
  const auto last = std::ranges::find(history, earlier.head.term, &Position::term);
  if (last != history.end()) return last->index >= earlier.head.index;
  return earlier.head.epoch <= later.began->forgotten_epoch && !On(ForgottenIsApart);
}

static Mark NewestMark(const Recovery& r) {
  Mark newest;
  for (const Answer& a : r.roll)
    if (a.generation == r.latest && a.mark.head > newest.head) newest = a.mark;
  return newest;
}

static bool HasTwoHistories(const Recovery& r, const Mark& newest) {
  const auto departs = [&](const Answer& a) {
    return a.generation == r.latest ? !Follows(newest, a.mark) : a.leased;
  };
  return On(OneHistory) && (r.two_ids || std::ranges::any_of(r.roll, departs));
}

// A view that may never have counted does not speak for the members of the one before.
static std::vector<View> ViewsToCall(const Mark& mark) {
  const Views& views = *mark.views;
  if (views.empty()) return {};
  const bool last_entry = views.back().id.term == mark.head.term && views.back().entry == mark.head.index;
  if (views.size() == 1 || !(last_entry || mark.head.index == 1) || !On(ViewBefore)) return {views.back()};
  return {views.end() - 2, views.end()};
}

bool IsRollFull(const Recovery& r, const Mark& newest) {
  const auto has_answered = [&](const View& view) {
    Set shown = 0;
    for (const Answer& a : r.roll)
      if (a.own_mark && std::ranges::count(*a.mark.views, view.id, &View::id)) shown |= Bit(a.run);
    return !(view.members & ~shown) || !On(EveryMember);
  };
  const std::vector<View> views = ViewsToCall(newest);
  if (views.empty() || !std::ranges::all_of(views, has_answered)) return false;
  // Its seat may have had another run since that mark, and an operator would not call that another node.
  if (On(NoNewRuns) && !std::ranges::all_of(r.roll, &Answer::own_mark)) return false;
  // Nothing shows whether its generation went on beside the latest.
  const auto is_latest = [&](const Answer& a) { return a.generation == r.latest || !a.generation.id; };
  if (On(NoOtherGenerations) && !std::ranges::all_of(r.roll, is_latest)) return false;
  return GhostNoOthersServed(r.roll, newest, MembersOf(views)) || !On(Confirmation);
}

bool IsProved(const Recovery& r, const Answer& a, bool by_lease) {
  if (by_lease && a.leased) return true;
  return IsAboveRoll(r.plan.roll, a.generation, a.thing);
}

// False if something is unproved, and there is no order.
bool Judge(Recovery& r) {
  const bool begins = BeginsGeneration(r);
  const Mark newest = NewestMark(r);
  const bool one_history = begins && !HasTwoHistories(r, newest);
  r.plan = begins ? Ledger{} : r.read;
  if (one_history && IsRollFull(r, newest)) r.plan.roll = {r.latest, newest.floor};
  bool complete = true;
  for (const Answer& a : r.roll) {
    const bool inside = !begins && a.generation.number >= r.read.generation.number;
    if (a.empty || inside || VerdictOn(r.plan.admissions, a.thing)) continue;
    const Verdict verdict =
        IsProved(r, a, one_history && On(LeaseProves)) || !On(NeedsProof) ? kProved : r.order;
    if (verdict) r.plan.admissions.push_back({a.thing, verdict});
    complete &= verdict != kNoVerdict;
  }
  return complete;
}

void Plan(Recovery& r) {
  const bool looking = BeginsGeneration(r) && !r.fenced;
  if (!Judge(r) && (!looking || On(LookFirst))) return ++totals.refusals, Quit(r, "something is unproved");
  const int number = (On(NumberAboveAll) ? r.latest : r.read.generation).number + 1;
  if (r.fenced && number > r.number) return Quit(r, "it has heard of a later generation");
  r.number = number, r.step = looking ? Recovery::kClaim : Recovery::kWrite;
}

// ---- The one write.

void Write(Recovery& r) {
  Ledger& l = ledgers[0];
  if (!BeginsGeneration(r) && r.plan.admissions.size() == r.read.admissions.size())
    return Quit(r, "all is well");
  if (l.stamp != r.read.stamp && On(GuardedMap)) return Quit(r, "the map has changed");
  backups.push_back(l);
  if (BeginsGeneration(r)) {
    r.plan.log = l.log, r.plan.generation = {r.number, ++unique};
    l = r.plan;
    SAY("RECOVER writes generation %d%s", r.number, l.roll.generation.id ? ", after a full roll call" : "");
  } else {
    l.admissions = r.plan.admissions;
  }
  l.stamp = ++unique;
  GhostRecovers(r.roll, r.plan.admissions, BeginsGeneration(r)), TurningPoint(4);
  Quit(r, "it has written the map");
}
