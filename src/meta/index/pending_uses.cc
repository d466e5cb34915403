#include "meta/index/pending_uses.h"

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr size_t kMaxPendingUses = 16 * kMaxItemsPerReport;

}  // namespace

void PendingUses::Add(const Version& version, uint32_t reads, std::optional<uint32_t> followers,
                      bool seldom) {
  if (uses_.size() >= kMaxPendingUses && !uses_.contains(version)) return;
  Use& use = uses_[version];
  use.reads += reads;
  use.seldom |= seldom;
  use.followers = std::max(use.followers, followers);
}

void PendingUses::SendTo(wire::Channel& node, bool seldom) {
  wire::Message message;
  for (const auto& [version, pending] : std::exchange(uses_, {})) {
    wire::Uses::Use& use = *message.mutable_uses()->add_uses();
    wire::SetVersion(use.mutable_version(), version);
    use.set_reads(pending.reads);
    use.set_seldom(seldom || pending.seldom);
    use.set_touched(pending.followers.has_value());
    use.set_followers(pending.followers.value_or(0));
    if (message.uses().uses_size() == kMaxItemsPerReport) node.Send(std::exchange(message, {}));
  }
  message.mutable_uses();
  node.Send(message);
}

}  // namespace rangewell::meta
