#include "replay/schedule.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace rangewell::bench {

Schedule::Schedule(const Workload& workload, Share share)
    : gates(workload.SetUpCount()), puts_by_key(workload.keys.size()) {
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    if (workload.ops[id].kind == Kind::kPut) puts_by_key[workload.ops[id].key].push_back(id);
  }

  // What is being written cannot be evicted, so only a small part of the pool may be at a time.
  const PoolShape& pool = workload.pool;
  const uint64_t max_bytes =
      std::min<uint64_t>(pool.nodes * pool.node_bytes / pool.replicas / 16, 2ull << 30);
  // Millions of puts need more at once, or their round trips would set the pace.
  const size_t at_once = getenv("RW_AT_ONCE") ? atoi(getenv("RW_AT_ONCE")) :
      std::max(std::clamp<size_t>(16 * pool.nodes, 64, 512), std::min<size_t>(gates.size() / 1000, 2048));
  const size_t max_ops = std::max<size_t>(at_once / share.count, 8);
  std::vector<OpId> last_on_key(workload.keys.size(), kNoOp);
  std::deque<uint64_t> window;
  uint64_t window_bytes = 0;
  uint32_t left_window = 0;
  for (OpId id = 0; id < gates.size(); ++id) {
    const Op& op = workload.ops[id];
    if (!share.Has(op.client)) continue;
    while (!window.empty() &&
           (window.size() >= max_ops || window_bytes + op.bytes > max_bytes / share.count)) {
      window_bytes -= window.front();
      window.pop_front();
      ++left_window;
    }
    window.push_back(op.bytes);
    window_bytes += op.bytes;
    gates[id] = {.finished = left_window, .same_key = std::exchange(last_on_key[op.key], id)};
  }
}

}  // namespace rangewell::bench
