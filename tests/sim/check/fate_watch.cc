#include "check/fate_watch.h"

#include <ranges>

namespace rangewell::sim {

void FateWatch::Observe(Program& node, const node::ReplicaEvent& event) {
  using Event = node::ReplicaEvent;
  Story& story = stories_[event.version];
  story.holders.insert(&node);
  story.evicted |= event.kind == Event::kEvicted || event.kind == Event::kShed;
  story.failed |= event.kind == Event::kDamaged || event.kind == Event::kHeld;
}

bool FateWatch::Befell(MissReason reason, const Tenure& tenure) {
  const Story& story = stories_[tenure.version];
  const auto failed = [&](Program* node) {
    const auto killed = killed_at_.find(node);
    return (killed != killed_at_.end() && killed->second >= tenure.ready) ||
           absences_.LongAwaySince(*node, tenure.ready);
  };
  if (reason == MissReason::kEvicted) return story.evicted;
  if (reason == MissReason::kExpired) return pool_.now() >= tenure.may_expire;
  if (reason == MissReason::kRemoved) return history_.RemoveMayTouch(tenure);
  return story.failed || !tenure.damaged_on.empty() || std::ranges::any_of(story.holders, failed);
}

void FateWatch::Ended(const Call& call) {
  const MissReason reason = call.status.miss_reason();
  if (reason == MissReason::kUnknown || call.pieces.size() > 1) return;
  for (const Tenure& tenure : std::views::reverse(history_.TenuresOf(call.key))) {
    if (Befell(reason, tenure)) return;
    if (tenure.put->ok() && tenure.put->yes && tenure.put->end < call.start && !tenure.given_up) break;
  }
  // An owner may have ordered a commit that no node lived to make.
  if (!history_.HasPutInDoubt(call.key)) violations_.Add("the wrong reason: {}", call.ToString());
}

}  // namespace rangewell::sim
