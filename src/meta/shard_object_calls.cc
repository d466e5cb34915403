// The part of a Shard that answers a wire::ObjectCall.
#include "meta/shard.h"
#include "wire/fields.h"

namespace rangewell::meta {

void Shard::CallAbout(const wire::ObjectCall& call, const Respond& respond) {
  if (call.kind() >= wire::ObjectCall::MOVE && !moves_.HasLeaverReported(call))
    return respond(wire::ResponseMessage(wire::QUEUED, "the node has yet to report"));
  AskAbout(call.key());
  Entry* entry = catalog_.Find(call.key());
  if (entry != nullptr && entry->phase == Entry::kLive &&
      catalog_.StandingOf(*entry) == Catalog::Standing::kReadable) {
    if (call.kind() == wire::ObjectCall::PIN) return object_calls_.Pin(call, *entry, Counted(respond));
    return call.kind() >= wire::ObjectCall::MOVE ? moves_.Handle(call, *entry, Counted(respond))
                                                 : object_calls_.Handle(call, *entry, Counted(respond));
  }

  // The rules for calling it a miss are a lookup's.
  wire::Lookup::Key wanted;
  wanted.set_key(call.key());
  wire::Placement placement;
  Lookup(wanted, "", /*with_manifest=*/false, placement);
  respond(placement.answer() == wire::MISS ? object_calls_.AnswerMiss(call.key(), entry)
                                           : wire::ResponseMessage(wire::RETRY, placement.reason()));
}

}  // namespace rangewell::meta
