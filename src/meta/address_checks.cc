#include "meta/address_checks.h"

#include "wire/dial.h"

namespace rangewell::meta {
namespace {

// Each check is a new connection, so a large pool's nodes are asked more rarely.
constexpr Duration kMinTimeBetweenChecks = 2s;
constexpr Duration kTimePerNode = 20ms;

}  // namespace

void AddressChecks::Check(NodeInfo& node) {
  const Duration pause = std::max(kMinTimeBetweenChecks, kTimePerNode * std::ssize(roster_.nodes()));
  if ((node.answering() && loop_.Now() < node.checked + pause) || under_way_.contains(node.id)) return;
  node.checked = loop_.Now();
  const Incarnation asked = node.incarnation();
  auto& channel = under_way_[node.id] = std::make_unique<wire::Channel>(
      loop_, wire::Dial(loop_, credentials_, node.address()),
      [this, &node, asked](wire::Message& answer) {
        Conclude(node, asked, std::ranges::count(answer.response().incarnations(), asked) > 0);
      },
      [this, &node, asked](const std::string&) { Conclude(node, asked, false); });
  channel->LimitSilence(kSilenceLimit);
  wire::Message question;
  question.mutable_identify();
  channel->Send(question);
}

void AddressChecks::Conclude(NodeInfo& node, Incarnation asked, bool answered) {
  const bool was_out_of_reach = node.out_of_reach();
  if (node.up() && asked == node.incarnation()) roster_.Checked(node, answered);
  if (node.out_of_reach() != was_out_of_reach) on_change_();
  under_way_.erase(node.id);
}

}  // namespace rangewell::meta
