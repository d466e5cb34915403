// A node that falls silent counts as down only after seconds. A put that awaits its answer goes on sooner, as
// if its stream had closed: the writer starts again, or makes the missing replica good.
//
// A node that is only behind with its orders keeps answering earlier ones, so no put leaves it.
#include "meta/index/puts.h"
#include "meta/placement/placement.h"

namespace rangewell::meta {
namespace {

// Looks are counted, and not time, since it may be this server that has stalled. Together they are longer
// than TCP's first retransmission timeout.
constexpr Duration kLookEvery = 100ms;
constexpr int kMaxSilentLooks = 4;

}  // namespace

void Puts::Watch(const PutPtr& put, int silent_looks) {
  const Time since = services_.loop.Now();
  auto look = [this, weak = std::weak_ptr(put), silent_looks, since] {
    const PutPtr watched = weak.lock();
    const Entry* entry = catalog_.Find(watched->key, watched->serial);
    if (entry == nullptr) return;
    const auto silent = [&](NodeId id) {
      const NodeInfo& node = services_.roster[id];
      return node.up() && node.channel->last_heard() < since;
    };
    if (watched->awaited.empty() || !std::ranges::all_of(watched->awaited, silent)) return Watch(watched);
    if (silent_looks + 1 < kMaxSilentLooks || !services_.membership.confirmed() ||
        !HasStandIns(*watched, *entry))
      return Watch(watched, silent_looks + 1);
    watched->given_up = true;
    for (NodeId node : watched->awaited) services_.roster[node].given_up_at = services_.loop.Now();
    entry->phase == Entry::kPreparing ? Abort(*watched) : GoLive(watched, /*committed=*/false);
  };
  if (!put->watch) put->watch = services_.loop.NewTimer();
  put->watch->Set(since + kLookEvery, lifetime_.Guard(std::move(look)));
}

// Without them, waiting is the best that the put can do.
bool Puts::HasStandIns(const Put& put, const Entry& entry) const {
  std::set<std::string_view> domains;
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (CanTake(node, entry.size) && catalog_.TakesPuts(node.id) && !node.stalled() &&
        std::ranges::count(put.awaited, node.id) == 0)
      domains.insert(node.heartbeat.domain());
    if (domains.size() == put.holders.size()) return true;
  }
  return false;
}

}  // namespace rangewell::meta
