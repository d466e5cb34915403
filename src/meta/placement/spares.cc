#include "meta/placement/spares.h"

namespace rangewell::meta {
namespace {

constexpr Duration kRetryAfter = 500ms;
constexpr Duration kPostponeFor = 2s;  // The caller of a move asks again well within that.

// What a node keeps stays for a whole turnover, and a spare only briefly, so nodes that kept more than their
// share would evict sooner. These are shares of a node's memory, as in placement.cc.
constexpr double kMaxAhead = 0.1;
constexpr double kMaxBehind = 2 * kMaxAhead;

// While the pool fills, a node is judged by how much it holds that it cannot shed, so that none must evict a
// last copy while others still have old spares. Above this share, that says nothing any more.
constexpr double kFull = 0.8;
constexpr double kMaxFuller = 0.03;

double ShareOfMemory(const NodeInfo& node, uint64_t bytes) {
  return static_cast<double>(bytes) / static_cast<double>(std::max<uint64_t>(node.heartbeat.memory(), 1));
}

}  // namespace

bool Spares::CanKeep(const Copy& copy) const {
  return copy.state == Copy::kHeld && copy.role == Copy::kKeeps && !copy.vacating &&
         catalog_.attached(copy.node) && services_.roster[copy.node].stays();
}

bool Spares::MayMakeSpares(const Entry& entry) const {
  return services_.shedding && entry.origin.may_shed && entry.phase != Entry::kRetiring &&
         std::ranges::count_if(entry.copies, [&](const Copy& copy) { return CanKeep(copy); }) > 1;
}

const Copy* Spares::KeeperOfNew(Entry& entry, const std::string& writer_host) {
  return MayMakeSpares(entry) && services_.membership.confirmed() ? &ChooseKeeper(entry, writer_host)
                                                                  : nullptr;
}

wire::Order Spares::MakeSpare(const Entry& entry, Copy& copy, const Copy& keeper) {
  copy.role = Copy::kSpare;
  copy.keeper = keeper.node;
  wire::Order order = Catalog::OrderFor(wire::Order::SPARE, entry.key, entry.version);
  order.add_sources(services_.roster[keeper.node].address());
  return order;
}

void Spares::Postpone(const Entry& entry) {
  const Time now = services_.loop.Now();
  std::erase_if(postponed_, [&](const auto& each) { return now >= each.second; });
  postponed_[entry.serial] = now + kPostponeFor;
}

Time Spares::Review(Entry& entry) {
  for (Copy& copy : entry.copies) {
    if (copy.state != Copy::kHeld || copy.role != Copy::kSpare || !catalog_.attached(copy.node)) continue;
    // The end of its inventory leads to a review.
    if (services_.shedding && services_.roster[copy.keeper].up() && !catalog_.attached(copy.keeper)) continue;
    const Copy* keeper = entry.CopyOn(copy.keeper);
    if (!services_.shedding || keeper == nullptr || !CanKeep(*keeper))
      OrderToKeep(entry, copy, /*then_spare_the_rest=*/false);
  }
  if (!MayMakeSpares(entry) || std::ranges::count(entry.copies, Copy::kAskedToKeep, &Copy::role) > 0)
    return kNever;
  if (const auto found = postponed_.find(entry.serial);
      found != postponed_.end() && services_.loop.Now() < found->second)
    return found->second;
  if (!services_.membership.confirmed()) return services_.loop.Now() + kRetryAfter;
  // A node that has lost power looks attached for a few seconds more, so the keeper is asked first.
  OrderToKeep(entry, ChooseKeeper(entry, ""), /*then_spare_the_rest=*/true);
  return kNever;
}

Copy& Spares::ChooseKeeper(Entry& entry, const std::string& writer_host) {
  double max_kept = 0;
  for (const Copy& copy : entry.copies) {
    if (CanKeep(copy)) max_kept = std::max(max_kept, services_.roster[copy.node].kept);
  }
  Copy& keeper = *std::ranges::min_element(entry.copies, {}, [&](const Copy& copy) {
    const NodeInfo& node = services_.roster[copy.node];
    const bool writers = node.host == writer_host;
    // Only after a put are the nodes' figures fresh, since they come with the responses on its publication.
    const double filled = writer_host.empty() ? kFull
                                              : ShareOfMemory(node, node.heartbeat.used()) -
                                                    ShareOfMemory(node, node.spare_bytes);
    return std::tuple(!CanKeep(copy), std::min(filled - (writers ? kMaxFuller : 0), kFull - kMaxFuller),
                      node.kept - (writers ? kMaxAhead : 0));
  });
  NodeInfo& node = services_.roster[keeper.node];
  node.kept = std::max(node.kept, max_kept - kMaxBehind) +
              services_.membership.map().members_size() * ShareOfMemory(node, entry.size);
  return keeper;
}

void Spares::OrderToKeep(Entry& entry, Copy& copy, bool then_spare_the_rest) {
  copy.role = Copy::kAskedToKeep;
  ++services_.stats.keep_orders;
  catalog_.Order(copy.node, wire::Order::KEEP, entry,
                 [this, node = copy.node, then_spare_the_rest](Entry* kept, wire::Response* response) {
                   Copy* keeper = kept != nullptr ? kept->CopyOn(node) : nullptr;
                   if (keeper == nullptr || keeper->role != Copy::kAskedToKeep) return;
                   // A node that has lost the replica says so before it answers, and one that has turned to
                   // a newer owner obeys no more orders from here. So only a closed stream is left, after
                   // which the node's next inventory is the confirmation.
                   keeper->role = Confirms(response) ? Copy::kKeeps : Copy::kUnheard;
                   if (then_spare_the_rest && CanKeep(*keeper) && MayMakeSpares(*kept))
                     SpareAllBut(*kept, *keeper);
                   review_(*kept);
                 });
}

void Spares::SpareAllBut(Entry& entry, const Copy& keeper) {
  if (!services_.membership.confirmed()) return;
  for (Copy& copy : entry.copies) {
    const bool spare = copy.state == Copy::kHeld && copy.role == Copy::kSpare && catalog_.attached(copy.node);
    if (&copy == &keeper || (spare ? copy.keeper == keeper.node : !CanKeep(copy))) continue;
    catalog_.Order(copy.node, MakeSpare(entry, copy, keeper), {});
  }
}

}  // namespace rangewell::meta
