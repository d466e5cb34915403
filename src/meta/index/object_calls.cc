#include "meta/index/object_calls.h"

#include "base/ids.h"
#include "meta/placement/quotas.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr Duration kAwaitHoldersFor = 400ms;  // A client gives its call a second.
// So that the leaver then finds the others' pins longer than its own, though clocks drift.
constexpr uint64_t kHandOverMarginMs = 2000;

wire::Order PinOrder(const Entry& entry, uint64_t pin_ms) {
  wire::Order order = Catalog::OrderFor(wire::Order::PIN, entry.key, entry.version);
  order.set_pin_ms(pin_ms);
  return order;
}

}  // namespace

// One question to each holder. Those that are down are listed, and not asked.
struct ObjectCalls::Round {
  struct Holder {
    NodeId node = 0;
    std::string address;
    bool asked = false;
    std::optional<wire::Response> answer = {};

    bool Said(wire::Answer what) const { return answer && answer->answer() == what; }
    bool MayObey() const { return asked && !Said(wire::BUSY) && !Said(wire::MISS); }
  };

  enum Purpose {
    kExplain,
    kPrefetch,
    // The rest change the pin.
    kPin,
    kExtend,  // It is pinned already, so no holder is refused for another's sake.
    kMend,    // The same, for what the entry has.
    kUnpin,
  };
  bool about_pin() const { return purpose >= kPin; }

  Purpose purpose = kExplain;
  Respond respond;  // Null once it has ended.
  Duration span = 0s;
  std::string key = {};
  uint64_t serial = 0;
  std::vector<Holder> holders = {};
  size_t awaited = 0;
  std::unique_ptr<io::Timer> timer = {};
};

wire::Message ObjectCalls::AnswerMiss(const std::string& key, const Entry* entry) const {
  const Fates::Known gone = catalog_.fates().Of(key, entry);
  wire::Message answer = wire::ResponseMessage(wire::MISS, gone.ToString());
  wire::Whereabouts& whereabouts = *answer.mutable_response()->mutable_whereabouts();
  whereabouts.set_fate(gone.fate);
  if (gone.seconds_ago) whereabouts.set_gone_for_s(*gone.seconds_ago);
  return answer;
}

// Half of the quota, shared among the nodes by their memory. No node then needs to know what the others have.
uint64_t ObjectCalls::BudgetOn(const NodeInfo& node, std::string_view key) const {
  const uint64_t quota = QuotaOf(services_.membership.map(), NamespaceOf(key));
  if (quota == 0) return UINT64_MAX;
  double memory = 1;
  for (const NodeInfo& each : services_.roster.nodes())
    memory += each.up() ? static_cast<double>(each.heartbeat.memory()) : 0;
  const double share = static_cast<double>(node.heartbeat.memory()) / memory;
  return static_cast<uint64_t>(static_cast<double>(quota) / 2 * share);
}

void ObjectCalls::Handle(const wire::ObjectCall& call, Entry& entry, const Respond& respond) {
  const bool prefetches = call.kind() == wire::ObjectCall::PREFETCH;
  Begin(std::make_shared<Round>(prefetches ? Round::kPrefetch : Round::kExplain, respond), entry);
}

// It waits as a remove does. A holder that has yet to report may have a pin that the entry lacks.
void ObjectCalls::Pin(const wire::ObjectCall& call, Entry& entry, const Respond& respond) {
  if (catalog_.UnheardForChange(&entry).leased) {
    return respond(
        catalog_.Refusal({.leased = true})
            .value_or(wire::ResponseMessage(wire::RETRY, "a node that may hold it is not heard from")));
  }
  const Duration span = wire::FromPinMillis(call.pin_ms());
  const bool pinned = entry.pinned_until > services_.loop.Now();
  const Round::Purpose purpose = span == 0s ? Round::kUnpin : pinned ? Round::kExtend : Round::kPin;
  Begin(std::make_shared<Round>(purpose, respond, span), entry);
}

void ObjectCalls::Mend(Entry& entry, const Respond& respond) {
  const Time now = services_.loop.Now();
  Begin(std::make_shared<Round>(Round::kMend, respond, std::max(entry.pinned_until, now) - now), entry);
}

void ObjectCalls::Begin(const std::shared_ptr<Round>& round, Entry& entry) {
  const Respond& respond = round->respond;
  const bool pins = round->about_pin();
  round->key = entry.key;
  round->serial = entry.serial;
  for (const Copy& copy : entry.copies) {
    const NodeInfo& node = services_.roster[copy.node];
    if (copy.state != Copy::kHeld) continue;
    if (node.up() && node.backlogged())
      return respond(wire::ResponseMessage(wire::RETRY, "a holder is busy"));
    round->holders.push_back({copy.node, node.address(), /*asked=*/node.up()});
    round->awaited += node.up() ? 1 : 0;
  }
  if (round->awaited > 0 && pins && !catalog_.being_pinned().insert(entry.key).second)
    return respond(wire::ResponseMessage(wire::RETRY, "another client is pinning it"));
  if (round->awaited == 0) {
    return respond(round->purpose == Round::kExplain
                       ? Explain(*round, entry, catalog_.UnixMillis())
                       : wire::ResponseMessage(wire::RETRY, "every node that holds it is down"));
  }

  if (round->purpose == Round::kUnpin) catalog_.NotePinEnded(entry);

  // The callbacks keep the round, and each order is answered or fails in the end.
  round->timer = services_.loop.NewTimer();
  round->timer->Set(services_.loop.Now() + kAwaitHoldersFor,
                    lifetime_.Guard([this, &waiting = *round] { End(waiting); }));
  const auto kind = round->purpose == Round::kPrefetch ? wire::Order::PREFETCH : wire::Order::LOCATE;
  for (Round::Holder& holder : round->holders) {
    if (!holder.asked) continue;
    wire::Order order = pins ? PinOrder(entry, wire::ToPinMillis(round->span))
                             : Catalog::OrderFor(kind, entry.key, entry.version);
    if (pins) order.set_pin_budget(BudgetOn(services_.roster[holder.node], entry.key));
    order.set_pin_shortens(round->purpose == Round::kMend && entry.pin_was_ended);
    catalog_.Order(holder.node, std::move(order), [this, round, &holder](Entry*, wire::Response* response) {
      if (response != nullptr) holder.answer = *response;
      if (--round->awaited == 0) End(*round);
    });
  }
}

void ObjectCalls::End(Round& round) {
  const Respond respond = std::exchange(round.respond, nullptr);
  if (!respond) return;
  if (round.about_pin()) catalog_.being_pinned().erase(round.key);
  Entry* entry = catalog_.Find(round.key, round.serial);
  const auto lacks = [](const Round::Holder& holder) { return holder.Said(wire::MISS); };
  if (entry == nullptr || entry->phase != Entry::kLive || std::ranges::all_of(round.holders, lacks))
    return respond(wire::ResponseMessage(wire::RETRY, "it has just left its holders"));
  if (round.purpose == Round::kExplain) return respond(Explain(round, *entry, catalog_.UnixMillis()));
  const wire::Message answer = Conclude(round, *entry);
  const wire::Answer outcome = answer.response().answer();
  if (!round.about_pin() || (outcome != wire::OK && outcome != wire::BUSY)) return respond(answer);
  Settle(round, *entry, outcome);
  services_.feed.WhenMirrored(catalog_.shard(), lifetime_.Guard([respond, answer] { respond(answer); }));
}

// A refusal is an end like any other. It also goes to the holders that have yet to answer.
void ObjectCalls::Settle(const Round& round, Entry& entry, wire::Answer outcome) {
  if (outcome == wire::OK && (round.purpose == Round::kPin || round.purpose == Round::kExtend))
    catalog_.NotePin(entry, services_.loop.Now() + round.span);
  if (outcome != wire::BUSY || round.purpose != Round::kPin) return;
  catalog_.NotePinEnded(entry);
  for (const Round::Holder& holder : round.holders) {
    if (holder.MayObey() && services_.roster[holder.node].up())
      catalog_.Order(holder.node, PinOrder(entry, 0), {});
  }
}

wire::Message ObjectCalls::Explain(const Round& round, const Entry& entry, uint64_t unix_ms) {
  if (!entry.described) return wire::ResponseMessage(wire::RETRY, "its holders have yet to report");
  wire::Message answer = wire::ResponseMessage(wire::OK);
  wire::Whereabouts& whereabouts = *answer.mutable_response()->mutable_whereabouts();
  whereabouts.set_size(entry.size);
  if (const uint64_t expires = entry.origin.expires_ms; expires != 0)
    whereabouts.set_ttl_ms(std::max(expires, unix_ms + 1) - unix_ms);
  for (const Round::Holder& holder : round.holders) {
    if (holder.Said(wire::MISS)) continue;
    wire::Whereabouts::Holder& listed = *whereabouts.add_holders();
    listed.set_address(holder.address);
    if (!holder.Said(wire::OK)) continue;
    listed.set_in_memory(holder.answer->in_memory());
    listed.set_pinned_ms(holder.answer->pinned_ms());
  }
  return answer;
}

wire::Message ObjectCalls::Conclude(const Round& round, const Entry& entry) const {
  const auto& holders = round.holders;
  const auto said = [](wire::Answer what) {
    return [what](const Round::Holder& one) { return one.Said(what); };
  };
  const bool needs_all = round.purpose == Round::kPrefetch || round.purpose == Round::kPin;
  if (const auto busy = std::ranges::find_if(holders, said(wire::BUSY));
      busy != holders.end() && (needs_all || std::ranges::none_of(holders, &Round::Holder::MayObey)))
    return wire::ResponseMessage(wire::BUSY, busy->address + ": " + busy->answer->reason());
  if (std::ranges::any_of(holders, said(wire::QUEUED)))
    return wire::ResponseMessage(wire::QUEUED, "it is on its way from a disk");
  // A copy that is being made may have been told of no pin.
  const auto left_out = [&](const Copy& copy) {
    const NodeInfo& node = services_.roster[copy.node];
    if (!copy.expected()) return false;
    // One that is down would come back without the pin, or with it. The wait ends when it counts as away.
    if (!node.up()) return round.about_pin() && (round.span == 0s || services_.roster.IsWorthAwaiting(node));
    const auto holder = std::ranges::find(holders, copy.node, &Round::Holder::node);
    if (holder == holders.end()) return round.about_pin();
    return !holder->Said(wire::OK) && !holder->Said(wire::BUSY);
  };
  if (std::ranges::any_of(entry.copies, left_out) || std::ranges::none_of(holders, said(wire::OK)))
    return wire::ResponseMessage(wire::RETRY, "a holder has yet to answer, or to make its copy");
  return wire::ResponseMessage(wire::OK);
}

void HandPinOver(Catalog& catalog, const Entry& entry, NodeId leaver, const wire::Response* response) {
  if (response == nullptr || response->answer() != wire::QUEUED || response->pinned_ms() == 0 ||
      catalog.being_pinned().contains(entry.key))
    return;
  for (const NodeInfo* holder : catalog.Holders(entry)) {
    if (holder->id != leaver && holder->up())
      catalog.Order(holder->id, PinOrder(entry, response->pinned_ms() + kHandOverMarginMs), {});
  }
}

}  // namespace rangewell::meta
