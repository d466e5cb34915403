#include "operator.h"

#include <algorithm>

namespace rangewell::sim {

using meta::RecoveryOptions;
using meta::RecoveryPlan;

namespace {

void CarryOut(Pool& pool, meta::Recovery& recovery, const RecoveryOptions& options, const RecoveryPlan& plan,
              const std::function<void(Result<RecoveryPlan>)>& done) {
  const auto drops = [options, plan](const Program& node) {
    return options.unproved == RecoveryOptions::kDrop &&
           std::ranges::count(plan.unproved, node.address) > 0 &&
           (options.only.empty() || std::ranges::count(options.only, node.address) > 0);
  };
  for (Program& node : pool.nodes()) {
    if (drops(node)) node.ordered_to_drop = node.first_process;
  }
  recovery.CarryOut([&pool, done, plan, drops](const Status& status) {
    if (!status.ok()) return done(status);
    for (Program& node : pool.nodes()) {  // An order ends with its generation.
      if (plan.halted && !drops(node)) node.ordered_to_drop = nullptr;
    }
    done(plan);
  });
}

}  // namespace

void Operator::Attend(bool patient) {
  patient_ = patient;
  if (!std::exchange(attending_, true)) LookSoon();
}

bool Operator::IsNeeded() const {
  return std::ranges::any_of(pool_.metas(), [](const Program& meta) {
    return meta.meta && (meta.meta->membership().halted() || !meta.meta->UnprovedNodes().empty());
  });
}

void Operator::LookSoon() {
  pool_.scheduler().After(patient_ && IsNeeded() ? pool_.dice().Magnitude(100ms, 20s) : 1s, [this] {
    if (!IsNeeded()) return LookSoon();
    Recover(RecoveryOptions::kAsk, {}, /*operators_word=*/true, [this](const Result<RecoveryPlan>& plan) {
      const bool must_choose = plan.ok() && plan->step == RecoveryPlan::kNeedsOrder;
      must_choose && (!patient_ || pool_.dice().Percent(50)) ? Choose(*plan) : LookSoon();
    });
  });
}

void Operator::Choose(const RecoveryPlan& plan) {
  std::vector<std::string> harmless;
  for (Program& node : pool_.nodes()) {
    if (std::ranges::count(plan.unproved, node.address) > 0 && HasOnlyCurrentVersions(node))
      harmless.push_back(node.address);
  }
  const bool keep = !harmless.empty();
  Recover(keep ? RecoveryOptions::kKeep : RecoveryOptions::kDrop, keep ? harmless : plan.unproved,
          /*operators_word=*/true, [this](const Result<RecoveryPlan>&) { LookSoon(); });
}

bool Operator::HasOnlyCurrentVersions(Program& node) {
  if (!node.node) return false;
  std::map<Version, std::string> replicas = node.unjudged;
  for (const node::Holding& holding : node.node->store().List()) replicas[holding.version] = holding.key;
  return std::ranges::all_of(replicas, [&](const auto& replica) {
    const auto key = KeyIn(kNamespace, replica.second);
    const Tenure* tenure = key ? truth_.history().Find(*key, replica.first) : nullptr;
    return tenure == nullptr ||
           (tenure->until == kForever && !tenure->remove_asked && !truth_.history().MayBeReplaced(*tenure));
  });
}

void Operator::Recover(RecoveryOptions::Unproved order, std::vector<std::string> only, bool operators_word,
                       const std::function<void(Result<RecoveryPlan>)>& done) {
  RecoveryOptions options{.pool_id = Pool::kId,
                          .servers = {},
                          .unproved = order,
                          .only = std::move(only),
                          .leases_only = !operators_word,
                          .shards = pool_.shape().shards};
  for (const Program& meta : pool_.metas()) {
    if (meta.process != nullptr) (meta.running() ? options.servers : options.dead).push_back(meta.address);
  }
  Program& tool = pool_.StartTool();
  if (pool_.shape().tokens) options.credentials = Pool::CredentialsOfTenant("*", access::Right::kAdmin);
  options.ledger = pool_.ledger().address;
  options.open_ledger = [this, &tool](const std::string& address) {
    const bool reached = old_ledger != nullptr && old_ledger->address == address;
    return reached ? old_ledger->Open(*tool.process, *tool.loops[0]) : nullptr;
  };
  tool.recovery = std::make_unique<meta::Recovery>(*tool.loops[0], *tool.ledger, options);
  const auto end = [this, &tool, done](const Result<RecoveryPlan>& outcome) {
    if (!outcome.ok()) pool_.Tell("recover fails: " + outcome.status().message());
    pool_.scheduler().After(0s, [this, &tool, done, outcome] {
      pool_.Kill(tool);
      done(outcome);
    });
  };
  tool.recovery->Plan([this, &tool, options, end](const Result<RecoveryPlan>& plan) {
    if (plan.ok()) pool_.Tell("recover says:\n" + plan->text);
    if (!plan.ok() || plan->step != RecoveryPlan::kReady) return end(plan);
    recoveries_ += plan->halted ? 1 : 0;
    orders_ += plan->unproved.empty() ? 0 : 1;
    CarryOut(pool_, *tool.recovery, options, *plan, end);
  });
}

}  // namespace rangewell::sim
