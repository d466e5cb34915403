#include "node/relay/relay_puller.h"

#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kCoolAfter = 40s;
constexpr Duration kCoolingInterval = 1s;

// One that relieves a hot holder does more good than one that spares a reader's link.
constexpr Duration kHotDisplacesAfter = 3s;

Time DisplacesIdleSince(wire::Spread::Reason reason, Time now) {
  if (reason == wire::Spread::CROWDED) return kNever;
  return now - (reason == wire::Spread::HOT ? kHotDisplacesAfter : RelayCache::kIdleAfter);
}

}  // namespace

RelayPuller::RelayPuller(transfer::ConnectionPool& connections, transfer::Dispatcher& dispatcher,
                         RelayCache& cache)
    : connections_(connections),
      dispatcher_(dispatcher),
      loop_(connections.loop()),
      cache_(cache),
      cool_timer_(loop_.NewTimer()) {}

bool RelayPuller::Open(const wire::Order& order) {
  Manifest::Ptr manifest = Manifest::Parse(order.manifest());
  if (!manifest || order.sources().empty() || order.depth() == 0) return false;
  auto extents = wire::DecodeExtents(order.first_read(), manifest->size());
  if (!extents) return false;
  const Time idle_since = DisplacesIdleSince(order.reason(), loop_.Now());
  Version version = wire::VersionOf(order.version());
  auto relay = cache_.Open({order.key(),
                            version,
                            std::move(manifest),
                            {order.sources().begin(), order.sources().end()},
                            order.depth(),
                            order.origin().expires_ms()},
                           loop_.Now(), idle_since);
  if (!relay) return false;
  if (!cool_timer_->pending()) Cool();
  if (relay->Want(*extents, idle_since)) return true;
  Drop(version);
  return false;
}

void RelayPuller::Drop(const Version& version) {
  fills_.erase(version);
  cache_.Drop(version);
}

void RelayPuller::Pull(const Version& version) {
  auto relay = cache_.Peek(version);
  if (!relay) return void(fills_.erase(version));
  // A fill that is under way looks for more when it has finished.
  if (const auto running = fills_.find(version);
      running != fills_.end() && &running->second->relay() == relay.get())
    return;
  std::shared_ptr<PartialCopy> wanted = relay->TakeWanted();
  if (!wanted) return;
  fills_[version] = std::make_unique<RelayFill>(connections_, dispatcher_, relay, std::move(wanted),
                                                [this, relay](bool filled) {
                                                  if (!filled) cache_.Lose(*relay);
                                                  fills_.erase(relay->options().version);
                                                });
}

void RelayPuller::Cool() {
  while (cache_.Shed(loop_.Now() - kCoolAfter)) {
  }
  if (!cache_.List().empty()) cool_timer_->Set(loop_.Now() + kCoolingInterval, [this] { Cool(); });
}

}  // namespace rangewell::node
