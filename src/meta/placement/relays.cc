#include "meta/placement/relays.h"

#include "wire/read_format.h"

namespace rangewell::meta {
namespace {

constexpr int kFedByHolder = 1;
constexpr int kFedByRelay = 2;
constexpr size_t kOthersOffered = 3;
// Heat alone adds sources at a pace that would double them in this time, if it did not quicken as they grow.
constexpr Duration kGrowOver = 500ms;
constexpr size_t kMaxRelays = 4096;
// A relay begins with so many of the reader's extents, and pulls the rest when they are read.
constexpr size_t kMaxFirstExtents = 4096;
constexpr Duration kLookupsFadeOver = 3s;
// So many may be chance, or one reader that looks, reads and renews.
constexpr double kStrayLookups = 2;

}  // namespace

void Relays::Spread(Entry& entry, const std::string& reader_host, const wire::Spread& spread,
                    std::function<void(const NodeInfo*)> done) {
  for (const Copy& copy : entry.copies) {
    const NodeInfo& node = services_.roster[copy.node];
    if (!copy.named() || !node.up() || node.host != reader_host) continue;
    if (!copy.opening) return done(&node);
    // A reader that got there before the order would be refused, and go back to the holders.
    return services_.feed.WhenMirrored(catalog_.shard(), [done = std::move(done), &node] { done(&node); });
  }
  if (spread.reason() == wire::Spread::HOT && !NeedsMore(entry, spread.known_relays())) return done(nullptr);
  const Copy* parent = ChooseParent(entry);
  bool possible = parent != nullptr && !entry.manifest.empty() && entry.Count(Copy::kRelay) < kMaxRelays;
  NodeInfo* node = possible ? ChooseNode(entry, reader_host) : nullptr;
  if (node == nullptr) return done(nullptr);
  if (spread.reason() == wire::Spread::OFTEN && node->host != reader_host) return done(nullptr);
  auto extents = wire::DecodeExtents(spread.read(), entry.size);
  if (!extents || !wire::Spread::Reason_IsValid(spread.reason())) return done(nullptr);

  wire::Order order = Catalog::OrderFor(wire::Order::RELAY, entry.key, entry.version);
  order.set_manifest(entry.manifest);
  wire::SetOrigin(order.mutable_origin(), entry.origin);
  order.set_depth(parent->depth + 1);
  order.set_reason(spread.reason());
  extents->resize(std::min(extents->size(), kMaxFirstExtents));
  wire::EncodeExtents(*extents, *order.mutable_first_read());
  order.add_sources(services_.roster[parent->node].address());
  // If the parent fails, its own parent has just been relieved of it. The holders are the last resort.
  const Copy* grandparent = parent->state == Copy::kRelay ? entry.CopyOn(parent->parent) : nullptr;
  if (grandparent != nullptr && grandparent->named())
    order.add_sources(services_.roster[grandparent->node].address());
  for (const NodeInfo* holder : catalog_.Holders(entry)) order.add_sources(holder->address());

  const NodeId parent_node = parent->node;
  Copy& relay = entry.AddCopyOn(node->id);
  relay.parent = parent_node;
  relay.opening = true;
  relay.depth = static_cast<uint16_t>(order.depth());
  ++services_.stats.relays;
  catalog_.OrderCopy(entry, node->id, Copy::kRelay, std::move(order),
                     [this, node, done = std::move(done)](Entry* spread, wire::Response* response) {
                       Copy* copy = spread != nullptr ? spread->CopyOn(node->id) : nullptr;
                       const bool noted = copy != nullptr && copy->state == Copy::kRelay && !copy->drop_sent;
                       if (copy != nullptr) copy->opening = false;
                       // Without a response, the relay may be there.
                       if (noted && response != nullptr && !Confirms(response))
                         catalog_.Set(*spread, node->id, Copy::kGone);
                       done(noted && Confirms(response) ? node : nullptr);
                     });
}

// Heat fades slowly, and readers go on using old placements, so complaints outlast their cause. Answering
// each with a relay would put one on every host.
bool Relays::NeedsMore(Entry& entry, uint32_t known_relays) {
  const Time now = services_.loop.Now();
  const size_t sources = entry.Count(Copy::kRelay) + entry.Count(Copy::kHeld);
  const bool out_of_date = entry.Count(Copy::kRelay) > 2 * (size_t{known_relays} + 1);
  if (out_of_date || now < entry.may_grow_at) return false;
  entry.may_grow_at = now + kGrowOver / sources;
  return true;
}

// The reader's own node costs no further link. Failing that, any other spreads the load.
NodeInfo* Relays::ChooseNode(Entry& entry, const std::string& reader_host) {
  std::vector<bool> taken(services_.roster.id_limit());
  for (const Copy& copy : entry.copies) taken[copy.node] = copy.state != Copy::kGone;
  auto suits = [&](const NodeInfo& node) {
    return !taken[node.id] && !node.displaced && !node.draining() && catalog_.attached(node.id) &&
           !node.backlogged();
  };
  for (NodeInfo* own : services_.roster.OnHost(reader_host)) {
    if (suits(*own)) return own;
  }
  std::vector<NodeInfo*> others;
  for (NodeInfo& node : services_.roster.up()) {
    if (suits(node)) others.push_back(&node);
  }
  return others.empty() ? nullptr : others[services_.loop.Random() % others.size()];
}

// The shallowest source that has room for another.
const Copy* Relays::ChooseParent(const Entry& entry) const {
  std::vector<int> fed(services_.roster.id_limit());
  for (const Copy& copy : entry.copies) {
    if (copy.state == Copy::kRelay && services_.roster[copy.node].up()) ++fed[copy.parent];
  }
  auto rank = [&](const Copy& copy) {
    bool full = fed[copy.node] >= (copy.state == Copy::kHeld ? kFedByHolder : kFedByRelay);
    return std::tuple(full, copy.depth, fed[copy.node]);
  };
  const Copy* best = nullptr;
  for (const Copy& copy : entry.copies) {
    if (copy.named() && services_.roster[copy.node].up() && (best == nullptr || rank(copy) < rank(*best)))
      best = &copy;
  }
  return best;
}

std::vector<const NodeInfo*> Relays::Offer(Entry& entry, const std::string& reader_host) {
  std::vector<const NodeInfo*> relays;
  for (const Copy& copy : entry.copies) {
    const NodeInfo& node = services_.roster[copy.node];
    if (copy.state == Copy::kRelay && node.up()) relays.push_back(&node);
  }
  if (relays.empty()) return relays;
  auto own = std::ranges::find_if(relays, [&](const NodeInfo* node) { return node->host == reader_host; });
  size_t offered = 0;
  if (own != relays.end()) std::swap(relays[offered++], *own);
  for (size_t most = std::min(relays.size(), offered + kOthersOffered); offered < most; ++offered) {
    std::swap(relays[offered], relays[offered + services_.loop.Random() % (relays.size() - offered)]);
  }
  relays.resize(offered);
  return relays;
}

float Relays::NoteLookup(Entry& entry) {
  const double lookups = entry.lookups.Add(services_.loop.Now(), kLookupsFadeOver) - kStrayLookups;
  const auto hosts = static_cast<double>(std::max<size_t>(1, services_.roster.hosts()));
  return static_cast<float>(std::max(0.0, lookups) / Seconds(kLookupsFadeOver) / hosts);
}

}  // namespace rangewell::meta
