#include "meta/address_checks.h"

#include "base/ids.h"
#include "wire/dial.h"
#include "wire/rest.h"

namespace rangewell::meta {
namespace {

// Each check is a new connection, so a server makes about ten a second at most, however large the pool.
constexpr Duration kMinTimeBetweenChecks = 2s;
constexpr Duration kTimePerNode = 100ms;

}  // namespace

void AddressChecks::Check(NodeInfo& node) {
  // A check that began before a link was mended takes seconds to fail, and puts do not wait that long. So
  // another runs beside it. The first goes on, since the node may only be slow.
  if (const auto asked = under_way_.find(node.id);
      asked != under_way_.end() && node.reach == NodeInfo::kUnreachable) {
    asked->second.fresh = Identify(node, [this, &node](bool answered) {
      answered ? Conclude(node, true) : under_way_.at(node.id).fresh.reset();
    });
    return;
  }
  // Nodes that started together, or returned together, should not be asked together ever after.
  const auto turn =
      static_cast<int>(roster_.count_up() / 2 + StableHash(node.address()) % (roster_.count_up() + 1));
  const Duration pause = std::max(kMinTimeBetweenChecks, kTimePerNode * turn);
  // Heartbeats come a little early, and the one after would make a pause of 2 s one of 3.
  if (!node.answering() || loop_.Now() + wire::kHeartbeatSlack >= node.checked + pause) Ask(node);
}

void AddressChecks::CheckOthers(const std::string& leaver, size_t needed, std::function<void(bool)> done) {
  std::map<std::string_view, NodeInfo*> by_domain;
  const size_t count = roster_.count_up();
  for (size_t i = 0, first = loop_.Random(); i < count && by_domain.size() < 2 * needed; ++i) {
    NodeInfo& node = roster_.up().Nth(first % count + i);
    if (node.answering() && !node.draining() && node.address() != leaver)
      by_domain.try_emplace(node.heartbeat.domain(), &node);
  }
  if (by_domain.size() < needed) return done(false);

  struct Tally {
    size_t needed;
    size_t may_fail;
    std::function<void(bool)> done;
  };
  const auto tally = std::make_shared<Tally>(needed, by_domain.size() - needed, std::move(done));
  for (const auto& [domain, node] : by_domain) {
    Ask(*node).waiting.emplace_back([tally](bool answered) {
      if (answered ? --tally->needed == 0 : tally->may_fail-- == 0) tally->done(answered);
    });
  }
}

AddressChecks::Question& AddressChecks::Ask(NodeInfo& node) {
  Question& question = under_way_[node.id];
  if (question.channel) return question;
  node.checked = loop_.Now();
  question.channel = Identify(node, [this, &node](bool answered) { Conclude(node, answered); });
  return question;
}

std::unique_ptr<wire::Channel> AddressChecks::Identify(const NodeInfo& node,
                                                       const std::function<void(bool)>& done) {
  auto channel = std::make_unique<wire::Channel>(
      loop_, wire::Dial(loop_, credentials_, node.address()),
      [done, run = node.incarnation()](wire::Message& answer) {
        done(std::ranges::count(answer.response().incarnations(), run) > 0);
      },
      [done](const std::string&) { done(false); });
  channel->LimitSilence(kSilenceLimit);
  wire::Message identify;
  identify.mutable_identify();
  channel->Send(identify);
  return channel;
}

void AddressChecks::Conclude(NodeInfo& node, bool answered) {
  const bool was_out_of_reach = node.out_of_reach();
  const bool succeeds = answered && node.reach != NodeInfo::kReached &&
                        roster_.AnyRunAt(node.address(), [&](const NodeInfo& run) { return &run != &node; });
  if (node.up()) roster_.Checked(node, answered);
  if (node.out_of_reach() != was_out_of_reach || succeeds) on_change_(node.id);
  const auto ended = under_way_.extract(node.id);
  for (const auto& waiting : ended.mapped().waiting) waiting(answered);
}

}  // namespace rangewell::meta
