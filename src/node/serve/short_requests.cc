#include "node/serve/short_requests.h"

#include <spdlog/spdlog.h>

#include "node/store/disk.h"
#include "node/store/expirer.h"
#include "node/store/pinning.h"
#include "node/store/spare_offers.h"
#include "storage/disk/disk_log.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

void DropDamaged(Store& store, const Version& version) {
  if (store.disk() == nullptr || !store.disk()->FallBackOnDrive(version)) store.ReportDamage(version);
}

}  // namespace

wire::Answer CheckLease(Store& store, const Version& version, Time now) {
  if (store.leases().CoverAll(now)) return wire::OK;
  if (store.expirer().HasExpired(version, now)) return wire::MISS;
  const std::optional<std::string> key = store.KeyOf(version);
  const auto relay = store.relays().Peek(version);
  if (!key && !relay) return wire::MISS;
  const auto covered = [&](const std::string& held) { return store.leases().Cover(StableHash(held), now); };
  return (!key || covered(*key)) && (!relay || covered(relay->options().key)) ? wire::OK : wire::NO_LEASE;
}

wire::Message AnswerGetManifest(Store& store, Traffic& traffic, const Version& version, Time now) {
  const wire::Answer lease = CheckLease(store, version, now);
  const Age age = store.AgeOf(version);
  const Store::Opened object = lease != wire::MISS ? store.Open(version, Store::kNoUse) : Store::Opened();
  if (object.on_disk && !object.on_disk->log.Serves(now)) return wire::ResponseMessage(wire::NO_LEASE);
  if (object && !object.ManifestIntact()) {
    ++traffic.corrupt_copies;
    spdlog::error(
        "the checksums of version {} are damaged in memory, so the copy is dropped. Check this host's RAM.",
        version.ToString());
    DropDamaged(store, version);
    return wire::ResponseMessage(wire::CORRUPT);
  }
  wire::Message reply = wire::ResponseMessage(object ? lease : wire::MISS);
  if (object) reply.mutable_response()->set_manifest(object.manifest().bytes());
  if (object.on_disk) reply.mutable_response()->add_kept(store.disk()->IsSound(object.on_disk->log));
  reply.mutable_response()->set_unused_us(wire::ToMicros(age.unused_for));
  reply.mutable_response()->set_followers(age.followers);
  reply.mutable_response()->set_being_read(age.being_read);
  reply.mutable_response()->set_pinned_ms(wire::ToPinMillis(age.pinned_for));
  return reply;
}

wire::Message AnswerKeeping(Store& store, const wire::Order& order) {
  const Version version = wire::VersionOf(order.version());
  if (store.KeyOf(version) != order.key()) return wire::ResponseMessage(wire::MISS);
  const auto budget = order.has_pin_budget() ? std::optional(order.pin_budget()) : std::nullopt;
  const Keeping keeping =
      order.kind() == wire::Order::PIN
          ? store.pinning().PinFor(version, wire::FromPinMillis(order.pin_ms()), budget, order.pin_shortens())
      : order.kind() == wire::Order::PREFETCH ? store.Prefetch(version)
                                              : store.Locate(version);
  if (keeping.outcome == Keeping::kAbsent) return wire::ResponseMessage(wire::MISS);
  if (keeping.outcome == Keeping::kNoRoom)
    return wire::ResponseMessage(wire::BUSY,
                                 "it is on a disk, and memory has no room for it without evicting");
  if (keeping.outcome == Keeping::kOverBudget) {
    return wire::ResponseMessage(
        wire::BUSY,
        "the budget for pins is used up. A namespace may pin a quarter of a node and "
        "half of its quota, and all together half of a node: end some pins");
  }
  wire::Message reply = wire::ResponseMessage(keeping.outcome == Keeping::kDone ? wire::OK : wire::QUEUED);
  reply.mutable_response()->set_in_memory(keeping.in_memory);
  reply.mutable_response()->set_pinned_ms(wire::ToPinMillis(keeping.pinned_for));
  return reply;
}

bool IsOfAnotherNamespace(Store& store, const Version& version, const access::Grant& grant) {
  const std::optional<std::string> key = store.KeyOf(version);
  const auto relay = store.relays().Peek(version);
  return (key && !grant.Allows(access::Right::kRead, *key)) ||
         (relay && !grant.Allows(access::Right::kRead, relay->options().key));
}

wire::Message AnswerIdentify(Incarnation incarnation) {
  wire::Message reply = wire::ResponseMessage(wire::OK);
  reply.mutable_response()->add_incarnations(incarnation);
  return reply;
}

wire::Message AnswerWillKeep(Store& store, const wire::WillKeep& question) {
  wire::Message reply = wire::ResponseMessage(wire::OK);
  for (const wire::WillKeep::Replica& replica : question.replicas()) {
    const Version version = wire::VersionOf(replica.version());
    const bool kept = store.spares().WillKeep({version, replica.fingerprint()});
    // A keeper that no meta server hears will soon cease to serve. A repair can wait until that is ruled out.
    const bool unsure = kept && replica.for_repair() && !store.spares().IsInTouch(version);
    if (unsure) reply.mutable_response()->set_answer(wire::RETRY);
    reply.mutable_response()->add_kept(kept && !unsure);
  }
  return reply;
}

wire::Message AnswerWithdraw(Store& store, const Version& version) {
  const wire::Answer otherwise = store.KeyOf(version) ? wire::RETRY : wire::MISS;  // An owner will judge it.
  const bool withdrawn = store.WithdrawSealed(version);
  const bool aborted = store.WentUnprepared(version);  // No holder commits unless all have prepared.
  wire::Message answer = wire::ResponseMessage(withdrawn || aborted ? wire::OK : otherwise);
  answer.mutable_response()->set_aborted(aborted);
  return answer;
}

wire::Message AnswerRecheck(Store& store, Traffic& traffic, const wire::Recheck& recheck) {
  Version version = wire::VersionOf(recheck.version());
  const size_t part = recheck.part();
  const ObjectRef replica = store.Peek(version);
  const auto relay = replica ? nullptr : store.relays().Peek(version);
  const auto partial_copy = relay && part < relay->parts().count() ? relay->Arrived(part) : nullptr;
  const bool damaged = replica ? part < replica->parts().count() && !replica->Intact(part)
                               : partial_copy && !partial_copy->Intact(part);
  ++traffic.corrupt_reads;
  if (damaged) {
    ++traffic.corrupt_copies;
    spdlog::error(
        "part {} of version {} is damaged in memory, so the copy is dropped. Check this host's RAM.",
        recheck.part(), version.ToString());
    relay ? store.relays().Lose(*relay) : DropDamaged(store, version);
  }
  return wire::ResponseMessage(damaged ? wire::CORRUPT : wire::OK);
}

}  // namespace rangewell::node
