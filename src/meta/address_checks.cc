#include "meta/address_checks.h"

#include "wire/dial.h"

namespace rangewell::meta {

void AddressChecks::Check(NodeInfo& node) {
  if (node.reach == NodeInfo::kReached || under_way_.contains(node.id)) return;
  const Incarnation asked = node.incarnation();
  auto& channel = under_way_[node.id] = std::make_unique<wire::Channel>(
      loop_, wire::Dial(loop_, credentials_, node.address()),
      [this, &node, asked](wire::Message& answer) {
        Conclude(node, asked, std::ranges::count(answer.verdict().incarnations(), asked) > 0);
      },
      [this, &node, asked](const std::string&) { Conclude(node, asked, false); });
  channel->LimitSilence(kSilenceLimit);
  wire::Message question;
  question.mutable_identify();
  channel->Send(question);
}

void AddressChecks::Conclude(NodeInfo& node, Incarnation asked, bool answered) {
  if (node.up() && asked == node.incarnation()) roster_.Checked(node, answered);
  under_way_.erase(node.id);
}

}  // namespace rangewell::meta
