#include "meta/placement.h"

#include "base/limits.h"

namespace rangewell::meta {
namespace {

// Each replica goes to the best of this many nodes, drawn in proportion to their memory. Taking the best of
// all would send every write to the emptiest, and swamp it. This way no node gets over three times its share.
constexpr int kDraws = 3;

// Above this a node counts as full. Writes then follow memory alone, so that all evict at the same age.
constexpr double kFull = 0.95;

// Lower is better.
double Cost(const NodeInfo& node, uint64_t size, Time now) {
  auto wanted = static_cast<double>(node.pulse.used() + node.assigned + size);
  double fill = std::min(wanted / static_cast<double>(node.pulse.memory()), kFull);
  // Among the full, prefer the one that has just been given least: it has the least traffic coming.
  double load = std::min(static_cast<double>(node.assigned) / static_cast<double>(node.pulse.memory()), 1.0);
  bool overdue = now - node.channel->last_heard() > kPulseInterval * 3 / 2;
  return fill + load / 100 + (overdue ? 1 : 0);
}

}  // namespace

bool CanTake(const NodeInfo& node, uint64_t size) {
  return node.up() && !node.draining() && node.pulse.memory() > 0 && node.pulse.largest_object() >= size;
}

std::vector<NodeInfo*> ChooseNodes(io::Loop& loop, Roster& roster, uint64_t size, size_t count,
                                   const std::vector<NodeInfo*>& beside,
                                   const std::function<bool(const NodeInfo&)>& allowed) {
  std::vector<NodeInfo*> candidates;
  for (NodeInfo& node : roster.nodes()) {
    if (CanTake(node, size) && allowed(node)) candidates.push_back(&node);
  }
  auto rule_out_domain = [&](const NodeInfo* taken) {
    std::erase_if(candidates,
                  [&](const NodeInfo* node) { return node->pulse.domain() == taken->pulse.domain(); });
  };
  for (const NodeInfo* node : beside) rule_out_domain(node);

  std::vector<NodeInfo*> chosen;
  Time now = loop.Now();
  while (chosen.size() < count && !candidates.empty()) {
    std::vector<uint64_t> running_memory;
    running_memory.reserve(candidates.size());
    uint64_t total = 0;
    for (const NodeInfo* node : candidates) running_memory.push_back(total += node->pulse.memory());
    NodeInfo* best = nullptr;
    for (int draw = 0; draw < kDraws; ++draw) {
      auto drawn = std::upper_bound(running_memory.begin(), running_memory.end() - 1, loop.Random() % total);
      NodeInfo* node = candidates[drawn - running_memory.begin()];
      if (best == nullptr || Cost(*node, size, now) < Cost(*best, size, now)) best = node;
    }
    best->assigned += size;
    chosen.push_back(best);
    rule_out_domain(best);
  }
  return chosen;
}

}  // namespace rangewell::meta
