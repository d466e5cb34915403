#include "meta/placement/convoy.h"

#include "base/limits.h"

namespace rangewell::meta {
namespace {

// Puts that are further apart would share no message, so each writer may as well have its own host's node.
constexpr Duration kBusyGap = 2ms;
constexpr Duration kLongestGap = 10ms;
constexpr int kGapsAveraged = 32;

constexpr Duration kLongestConvoy = 250ms;
// One choice stands for so much of a node's memory, which is far less than placement lets nodes differ by.
constexpr uint64_t kMemoryOneIn = 256;
constexpr uint64_t kMaxBytes = 4 * kMiB;

uint64_t ReusableBytes(const std::vector<NodeInfo*>& nodes) {
  uint64_t bytes = kMaxBytes;
  for (const NodeInfo* node : nodes) bytes = std::min(bytes, node->heartbeat.memory() / kMemoryOneIn);
  return bytes;
}

}  // namespace

void Convoy::Suggest(io::Loop& loop, Roster& roster, int meta_servers, Vacancies vacancies,
                     wire::Response& answer) {
  // The writer may never come back, so its puts count against the nodes only when they are committed.
  const uint64_t size = std::exchange(vacancies.size, 0);
  const bool small = size <= kMaxSmallObjectBytes;
  const bool goes_on = small && GoesOn(loop.Now(), size, vacancies);
  const std::vector<NodeInfo*> nodes = goes_on ? nodes_ : ChooseNodes(loop, roster, meta_servers, vacancies);
  if (nodes.size() < vacancies.count) return;
  if (small && !goes_on) {
    nodes_ = nodes;
    bytes_left_ = ReusableBytes(nodes);
    chosen_at_ = loop.Now();
  }
  answer.set_reusable_bytes(ReusableBytes(nodes));
  NameNodes(nodes, answer);
}

bool Convoy::GoesOn(Time now, uint64_t size, const Vacancies& vacancies) {
  const Duration gap = now - std::exchange(last_put_, now);
  mean_gap_ = std::min(mean_gap_ + (gap - mean_gap_) / kGapsAveraged, kLongestGap);
  bytes_left_ -= std::min(bytes_left_, std::max(size, kLeastUnplacedBytes));
  const auto suits = [&](const NodeInfo* node) { return CanTake(*node, size) && vacancies.allowed(*node); };
  return mean_gap_ <= kBusyGap && now < chosen_at_ + kLongestConvoy && bytes_left_ > 0 &&
         nodes_.size() == vacancies.count && std::ranges::all_of(nodes_, suits);
}

}  // namespace rangewell::meta
