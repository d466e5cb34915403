#include "node/control/orders.h"

#include "node/serve/short_requests.h"
#include "node/store/expirer.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr size_t kMaxIdleConnections = 16;

wire::Message Padding() {
  wire::Message padding = wire::ResponseMessage(wire::OK);
  padding.mutable_response()->mutable_manifest()->resize(16 * kKiB);  // More than a jumbo frame.
  return padding;
}

// One that was held up could otherwise outlast the drop of everything, and the remove of its object.
bool AddsACopy(const wire::Order& order) {
  return order.kind() == wire::Order::PREPARE || order.kind() == wire::Order::REPAIR ||
         order.kind() == wire::Order::RELAY;
}

}  // namespace

void SetRoom(wire::Room* message, const Room& room) {
  message->set_free(room.free);
  message->set_with_spares(room.with_spares);
}

Orders::Orders(io::Loop& loop, const Config& config, Store& store, Traffic& traffic, const ShardTable& shards,
               OnUnmirrored on_unmirrored)
    : loop_(loop),
      store_(store),
      traffic_(traffic),
      shards_(shards),
      on_unmirrored_(std::move(on_unmirrored)),
      connections_(loop, config.credentials, kMaxIdleConnections),
      dispatcher_(loop.Random()),
      repairer_(connections_, dispatcher_, store),
      relay_puller_(connections_, dispatcher_, store.relays()) {}

void Orders::Handle(Link& link, uint64_t id, const wire::Order& order) {
  auto answer = [this, &link, id](bool done) {
    Answer(link, id, wire::ResponseMessage(done ? wire::OK : wire::MISS));
  };
  if (order.kind() == wire::Order::SEND_PADDING) return Answer(link, id, Padding());
  const uint32_t shard = shards_.size() > 0 ? ShardOfKey(order.key()) : 0;
  if (shards_.size() == 0 || shards_.ServerOf(shard) != link.number ||
      (AddsACopy(order) && !shards_.Serves(shard, loop_.Now())))
    return Answer(link, id, wire::ResponseMessage(wire::RETRY));
  Version version = wire::VersionOf(order.version());
  const ReplicaSet replica_set(order.replica_set().begin(), order.replica_set().end());
  const Origin origin = wire::OriginOf(order.origin());
  switch (order.kind()) {
    case wire::Order::DROP:
      if (order.aborted()) store_.Unprepare(order.key(), version);
      Drop(order.key(), version);
      return answer(true);
    case wire::Order::PREPARE:
      if (!store_.Prepare(order.key(), version, order.digest(), replica_set, origin)) return answer(false);
      prepared_.emplace(shard, version);
      return AnswerStep(link, id, true);
    case wire::Order::COMMIT:
      prepared_.erase({shard, version});
      if (!store_.Publish(order.key(), version, order.digest(), replica_set, origin)) return answer(false);
      if (order.unmirrored()) on_unmirrored_(link, order.key(), version);
      return AnswerStep(link, id, true);
    case wire::Order::CONFIRM:
      return AnswerStep(link, id, store_.Confirm(order.key(), version, order.digest(), replica_set));
    case wire::Order::SPARE:
      return AnswerStep(link, id,
                        order.sources_size() == 1 && store_.spares().MakeSpare(version, order.sources(0)));
    case wire::Order::KEEP:
      return answer(store_.spares().Keep(version));
    case wire::Order::RELAY:
      store_.expirer().ExpectRelay(order.key(), origin.expires_ms);
      return answer(!store_.draining() && relay_puller_.Open(order));
    case wire::Order::REPAIR:
      // The owner now notes the repair instead, and a copy that no owner knows of must not exist.
      relay_puller_.Drop(version);
      if (store_.draining()) return answer(false);
      return repairer_.Add({.key = order.key(),
                            .version = version,
                            .digest = order.digest(),
                            .replica_set = replica_set,
                            .origin = origin,
                            .sources = {order.sources().begin(), order.sources().end()},
                            .done = [this, &link, id](wire::Answer outcome) {
                              traffic_.repairs += outcome == wire::OK ? 1 : 0;
                              Answer(link, id, wire::ResponseMessage(outcome));
                            }});
    case wire::Order::VACATE:
      return store_.draining() || order.resizing() ? Vacate(link, id, order) : answer(false);
    case wire::Order::LOCATE:
    case wire::Order::PIN:
    case wire::Order::PREFETCH:
      return Answer(link, id, AnswerKeeping(store_, order));
    case wire::Order::SEND_ITEM:
      return Answer(link, id, AnswerSendItem(store_, order.key(), version, loop_.Now()));
    case wire::Order::SEND_MANIFEST:
      return Answer(link, id, AnswerGetManifest(store_, traffic_, version, loop_.Now()));
    default:
      return answer(false);
  }
}

// QUEUED says that only this replica is pinned, and BUSY that it is pinned and would have been evicted,
// or that no other is sound.
void Orders::Vacate(Link& link, uint64_t id, const wire::Order& order) {
  const Version version = wire::VersionOf(order.version());
  const auto done = [this, &link, id, version](wire::Answer outcome) {
    const bool told = outcome == wire::OK || outcome == wire::QUEUED || outcome == wire::BUSY;
    wire::Message answer = wire::ResponseMessage(told ? outcome : wire::MISS);
    answer.mutable_response()->set_pinned_ms(wire::ToPinMillis(store_.Locate(version).pinned_for));
    Answer(link, id, std::move(answer));
  };
  repairer_.Add({.key = order.key(),
                 .version = version,
                 .digest = order.digest(),
                 .replica_set = {order.replica_set().begin(), order.replica_set().end()},
                 .sources = {order.sources().begin(), order.sources().end()},
                 .done = done,
                 .vacate = true,
                 .evicts = order.resizing() && order.sources_size() < order.replica_set_size()});
}

void Orders::Answer(const Link& link, uint64_t id, wire::Message response) {
  if (id != 0) Respond(link, id, std::move(response));
}

// The steps of many puts share one response, which has the figures that the first of them saw.
void Orders::AnswerStep(const Link& link, uint64_t id, bool done) {
  if (!done || id == 0 || !link.channel ||
      std::cmp_equal(link.channel->Draft().response().also_answers_size(), kMaxOrdersPerResponse))
    return Answer(link, id, wire::ResponseMessage(done ? wire::OK : wire::MISS));
  wire::Message& draft = link.channel->Draft();
  if (draft.has_response()) return draft.mutable_response()->add_also_answers(id);
  draft.set_id(id);
  draft.mutable_response()->set_answer(wire::OK);
  AddFigures(*draft.mutable_response());
}

void Orders::Respond(const Link& link, uint64_t id, wire::Message response) {
  response.set_id(id);
  AddFigures(*response.mutable_response());
  link.Send(response);
}

void Orders::AddFigures(wire::Response& response) {
  const StoreStats stats = store_.stats();
  response.set_node_used(stats.used);
  response.set_node_spare(stats.spare_bytes);
  SetRoom(response.mutable_node_room(), store_.room_maker().room());
}

void Orders::Drop(const std::string& key, const Version& version) {
  repairer_.Cancel([&](const Repairer::Job& job) { return job.version == version; });
  relay_puller_.Drop(version);
  prepared_.erase({ShardOfKey(key), version});
  store_.Drop(key, version);
}

void Orders::DropShard(uint32_t shard, const std::function<bool(const Version&)>& kept) {
  for (const Holding& holding : store_.ListShard(shard)) {
    if (!kept || !kept(holding.version)) Drop(holding.key, holding.version);
  }
}

void Orders::DropRelays(const std::set<uint32_t>& shards) {
  if (shards.empty()) return;
  for (const auto& relay : store_.relays().List()) {
    if (shards.contains(ShardOfKey(relay->options().key))) relay_puller_.Drop(relay->options().version);
  }
}

void Orders::DropEverything() {
  repairer_.Cancel([](const Repairer::Job&) { return true; });
  for (const auto& relay : store_.relays().List()) relay_puller_.Drop(relay->options().version);
  store_.Clear();
  prepared_.clear();
  traffic_.abandoned_replicas += traffic_.kept_replicas.exchange(0);
  traffic_.kept_bytes = 0;
}

void Orders::CancelRepairs(const std::set<uint32_t>& shards) {
  repairer_.Cancel([&](const Repairer::Job& job) { return shards.contains(ShardOfKey(job.key)); });
}

bool Orders::HasPrepared(uint32_t shard) const {
  const auto prepared = prepared_.lower_bound({shard, {}});
  return prepared != prepared_.end() && prepared->first == shard;
}

}  // namespace rangewell::node
