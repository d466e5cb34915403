#include "meta/recovery/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/limits.h"
#include "meta/ownership/founding.h"
#include "meta/ownership/stored_map.h"
#include "wire/figures.h"

namespace rangewell::meta {
namespace {

constexpr Duration kTimeout = 2s;
constexpr Duration kKnockHeardWithin = 5s;
constexpr int kAttemptsToWrite = 8;
constexpr size_t kMaxOldLedgers = 8;

Status TakesNoWrites() {
  return {Code::kUnavailable, "the ledger takes no writes: check it, and run `rangewell recover` again"};
}

void AddNames(google::protobuf::RepeatedField<uint64_t>& list, std::set<uint64_t> names) {
  names.insert(list.begin(), list.end());
  list.Assign(names.begin(), names.end());
}

std::string ExplainOrder(RecoveryOptions::Unproved order, const std::vector<std::string>& only) {
  if (order == RecoveryOptions::kAsk) {
    return "Bring back any nodes that are missing, and run this again. Or add --keep-unproved to serve those "
           "replicas, at the risk that removed objects return, or --drop-unproved to give them up.\n";
  }
  return fmt::format("{} will be {}.{}\n",
                     only.empty() ? "Those replicas" : fmt::format("Those of {}", fmt::join(only, ", ")),
                     order == RecoveryOptions::kKeep ? "served, and removed objects may return" : "destroyed",
                     only.empty() ? "" : " The others stay out.");
}

}  // namespace

void Recovery::Plan(const std::function<void(Result<RecoveryPlan>)>& done) {
  servers_ = {.pool_id = options_.pool_id,
              .servers = options_.servers,
              .dead = options_.dead,
              .credentials = options_.credentials,
              .mute = std::move(servers_.mute)};
  guess_ = {static_cast<uint32_t>(std::max(loop_.UnixTime() / 1min, int64_t{1})), options_.shards};
  planned_.reset();
  ordered_.clear();
  old_ledgers_.clear();
  auto surveyed = [this, done](const Result<Survey>& survey) {
    if (!survey.ok()) return done(survey.status());
    servers_.mute = survey->mute;
    Result<RecoveryPlan> plan = MakePlan(*survey);
    // The servers may have yet to notice what has only just happened to their ledger.
    if (plan.ok() || std::exchange(has_waited_, true)) return done(std::move(plan));
    timer_->Set(loop_.Now() + kConfirmedFor, [this, done] { Plan(done); });
  };
  surveyor_ = std::make_unique<Surveyor>(loop_, ledger_, servers_, std::move(surveyed));
}

Result<RecoveryPlan> Recovery::MakePlan(const Survey& survey) {
  Result<Decision> decision = Decide(survey, !options_.leases_only, guess_);
  if (!decision.ok()) return decision.status();
  RecoveryPlan plan{.text = Explain(survey, *decision),
                    .halted = !decision->why_halted.empty(),
                    .needs_operators_word = decision->proof.needs_operators_word};
  for (const Decision::Unproved& unproved : decision->unproved) {
    if (plan.unproved.empty() || plan.unproved.back() != unproved.node)
      plan.unproved.push_back(unproved.node);
  }
  for (const std::string& node : options_.only) {
    if (std::ranges::count(plan.unproved, node) == 0)
      return Status(Code::kInvalid, fmt::format("no node at {} has shown anything that is unproved", node));
  }
  if (!plan.halted && decision->unproved.empty()) return plan;
  if (!decision->unproved.empty()) plan.text += ExplainOrder(options_.unproved, options_.only);
  plan.step = RecoveryPlan::kNeedsOrder;
  if (!decision->unproved.empty() && options_.unproved == RecoveryOptions::kAsk) return plan;

  plan.step = RecoveryPlan::kReady;
  for (const auto& [node, stock] : decision->unproved) {
    if (!options_.only.empty() && std::ranges::count(options_.only, node) == 0) continue;
    if (options_.unproved == RecoveryOptions::kKeep &&
        std::cmp_not_equal(stock.shard_count(), decision->map.shards_size())) {
      return Status(Code::kInvalid, fmt::format("the replicas of {} were put when the pool had {} shards, "
                                                "and it has {}, so they cannot be kept",
                                                node, stock.shard_count(), decision->map.shards_size()));
    }
    ordered_.insert(stock.name());
  }
  if (plan.halted && !survey.refusing.empty())
    plan.text +=
        fmt::format("Go on only if the meta servers {} are dead.\n", fmt::join(survey.refusing, ", "));
  if (plan.needs_operators_word)
    plan.text +=
        "The leases have run out, so go on only if no other nodes have served since these last did, or "
        "have even been up for a moment, and the pool has not been emptied. If you cannot be sure, add "
        "--leases-only.\n";
  for (const RolledNode& node : survey.nodes) {
    const std::string& old = node.roll.mark().ledger();
    if (plan.halted && options_.open_ledger && !old.empty() && old != options_.ledger &&
        old_ledgers_.size() < kMaxOldLedgers && old_ledgers_.insert(old).second)
      plan.text += fmt::format("The pool's earlier ledger {} will be retired, if it can be reached.\n",
                               wire::PrintableName(old));
  }
  if (plan.halted)
    plan.text +=
        "A new log will begin. Puts and removes resume about 15 s later. No meta server may be given an "
        "earlier copy of the ledger again.\n";

  servers_.pool_id = survey.pool_id;
  servers_.servers.clear();
  for (const wire::ServerRoll& server : survey.servers) servers_.servers.push_back(server.address());
  servers_.dead.insert(servers_.dead.end(), survey.refusing.begin(), survey.refusing.end());
  servers_.fence = decision->map.generation().number();
  servers_.generation = GenerationIn(survey.page);
  planned_ = std::move(*decision);
  return plan;
}

// The fence ends the renewal of leases, and so reads. It therefore comes only once the operator has agreed,
// and a server has shown that it would find the new map.
void Recovery::CarryOut(std::function<void(Status)> done) {
  if (!planned_) return done({Code::kInvalid, "there is no plan to carry out"});
  done_ = std::move(done);
  if (planned_->why_halted.empty()) return Write(kAttemptsToWrite);
  const std::string knock = std::to_string(loop_.Random());
  ledger_.Apply({.writes = {{keys::kKnock, knock}}, .urgent = true}, kTimeout,
                lifetime_.Guard([this, knock](ledger::Commit commit) {
                  if (commit.outcome != ledger::Outcome::kCommitted) return done_(TakesNoWrites());
                  AwaitKnock(knock, loop_.Now() + kKnockHeardWithin);
                }));
}

void Recovery::AwaitKnock(const std::string& knock, Time until) {
  Surveyor::Options unfenced = servers_;
  unfenced.fence = 0;
  auto surveyed = [this, knock, until](const Result<Survey>& survey) {
    const Result<Decision> decision = survey.ok() ? DecideAgain(*survey) : survey.status();
    if (!decision.ok()) return done_(decision.status());
    if (std::ranges::count(survey->servers, knock, &wire::ServerRoll::knock) > 0) return Fence();
    if (loop_.Now() >= until) {
      return done_({Code::kInvalid,
                    "no meta server reads this ledger, so the pool is as it was: check --ledger, or give the "
                    "servers this one"});
    }
    timer_->Set(loop_.Now() + kRenewalInterval, [this, knock, until] { AwaitKnock(knock, until); });
  };
  surveyor_ = std::make_unique<Surveyor>(loop_, ledger_, std::move(unfenced), std::move(surveyed));
}

void Recovery::Fence() {
  surveyor_ = std::make_unique<Surveyor>(loop_, ledger_, servers_, [this](const Result<Survey>& survey) {
    const Status prepared = survey.ok() ? PrepareGeneration(*survey) : survey.status();
    prepared.ok() ? RetireOldLedgers() : done_(prepared);
  });
}

// A stock that has lost its proof since the plan may get another from the next, but only until a map is
// written.
Result<Decision> Recovery::DecideAgain(const Survey& survey) const {
  const Decision& shown = *planned_;  // NOLINT(bugprone-unchecked-optional-access): CarryOut has.
  const Proof& planned = shown.proof;
  Result<Decision> decision = Decide(survey, planned.needs_operators_word, guess_);
  if (!decision.ok()) return decision;
  const auto was_proved = [&](const Decision::Unproved& each) {
    return planned.proved.contains(each.stock.name());
  };
  if (decision->why_halted.empty() || decision->map.generation().number() != servers_.fence ||
      decision->map.generation().first_kept() != shown.map.generation().first_kept() ||
      decision->map.shards_size() != shown.map.shards_size() ||
      decision->map.settings().quotas_revision() != shown.map.settings().quotas_revision() ||
      !survey.refusing.empty() || std::ranges::any_of(decision->unproved, was_proved))
    return Status(Code::kUnavailable,
                  "the pool has changed since the plan was made: run `rangewell recover` again");
  return decision;
}

// What was not in the plan stays out, unless it is proved.
Status Recovery::PrepareGeneration(const Survey& survey) {
  Result<Decision> decision = DecideAgain(survey);
  if (!decision.ok()) return decision.status();
  wire::PoolMap& next = next_.emplace(std::move(decision->map));
  next.mutable_generation()->set_id(loop_.Random() | 1);
  Admit(*next.mutable_admissions(), decision->proof.proved);
  return {};
}

// At a node, proof comes before any order.
void Recovery::Admit(wire::Admissions& admissions, const std::set<uint64_t>& proved) const {
  AddNames(*admissions.mutable_proved(), proved);
  AddNames(*(options_.unproved == RecoveryOptions::kKeep ? admissions.mutable_kept()
                                                         : admissions.mutable_dropped()),
           ordered_);
}

// It comes before the new map, since the nodes forget those ledgers as they enter its generation.
void Recovery::RetireOldLedgers() {
  old_ledger_.reset();
  while (!old_ledger_ && !old_ledgers_.empty())
    old_ledger_ = options_.open_ledger(old_ledgers_.extract(old_ledgers_.begin()).value());
  if (!old_ledger_) return Write(kAttemptsToWrite);
  RetireLedger(loop_, *old_ledger_, servers_.pool_id, servers_.fence,
               lifetime_.Guard([this] { timer_->Set(loop_.Now(), [this] { RetireOldLedgers(); }); }));
}

void Recovery::Write(int attempts_left) {
  auto read = [this, attempts_left](std::optional<ledger::Page> page) {
    if (attempts_left == 0) return done_(TakesNoWrites());
    if (!page) return Write(attempts_left - 1);
    const StoredMap stored = StoredMap::In(*page);
    if (next_ && GenerationIn(*page) == next_->generation().id()) return done_({});
    if (GenerationIn(*page) != servers_.generation || (!next_ && !stored.FaultFor(servers_.pool_id).empty()))
      return done_({Code::kUnavailable, "the ledger has changed meanwhile: run `rangewell recover` again"});

    ledger::Transaction transaction{.urgent = true};
    if (next_) {
      transaction = BeginGeneration(*page, *next_, loop_.Random());
    } else {
      wire::PoolMap amended = stored.map.value_or(wire::PoolMap());
      Admit(*amended.mutable_admissions(), {});
      stored.Replace(std::move(amended), loop_.Random(), transaction);
    }
    ledger_.Apply(std::move(transaction), kTimeout,
                  lifetime_.Guard([this, attempts_left](ledger::Commit commit) {
                    commit.outcome == ledger::Outcome::kCommitted ? done_({}) : Write(attempts_left - 1);
                  }));
  };
  ledger_.Read(StoredMap::Scan(), kTimeout, lifetime_.Guard(std::move(read)));
}

}  // namespace rangewell::meta
