#include "node/inquiries.h"

#include <spdlog/spdlog.h>

#include "wire/fields.h"

namespace rangewell::node {

wire::Message AnswerGetManifest(Store& store, const Version& version) {
  Pin object = store.Peek(version);
  wire::Message reply = wire::VerdictMessage(object ? wire::OK : wire::MISS);
  if (object) reply.mutable_verdict()->set_manifest(object->manifest()->bytes());
  return reply;
}

wire::Message AnswerWithdraw(Store& store, const Version& version) {
  return wire::VerdictMessage(store.WithdrawSealed(version) ? wire::OK : wire::MISS);
}

wire::Message AnswerRecheck(Store& store, Traffic& traffic, const wire::Recheck& recheck) {
  Version version = wire::VersionOf(recheck.version());
  Pin object = store.Peek(version);
  auto relay = object ? nullptr : store.relays().Peek(version);
  if (relay) object = Pin(relay, &relay->object());
  bool held = object && recheck.part() < object->parts().count() && (!relay || relay->ready(recheck.part()));
  bool damaged = held && !object->Intact(recheck.part());
  ++traffic.corrupt_reads;
  if (damaged) {
    ++traffic.corrupt_copies;
    spdlog::error(
        "part {} of version {} is damaged in memory, so the copy is dropped. Check this host's RAM.",
        recheck.part(), version.ToString());
    relay ? store.relays().Lose(*relay) : store.ReportDamage(version);
  }
  return wire::VerdictMessage(damaged ? wire::CORRUPT : wire::OK);
}

}  // namespace rangewell::node
