// The owner's part in explaining, pinning and prefetching an object: it asks or tells the holders. The entry
// says whether it is pinned. The holders keep that too, which is how an owner with no mirror learns of it.
// See journal/pins.md.
#pragma once

#include "meta/index/catalog.h"

namespace rangewell::meta {

class ObjectCalls {
 public:
  explicit ObjectCalls(Catalog& catalog) : catalog_(catalog), services_(catalog.services()) {}

  // The entry is readable. The first is for an explain or a prefetch, and the second for a pin or its end.
  void Handle(const wire::ObjectCall& call, Entry& entry, const Respond& respond);
  void Pin(const wire::ObjectCall& call, Entry& entry, const Respond& respond);
  // Gives the holders the pin that the entry has.
  void Mend(Entry& entry, const Respond& respond);
  // `entry` may be null.
  wire::Message AnswerMiss(const std::string& key, const Entry* entry) const;

 private:
  struct Round;

  uint64_t BudgetOn(const NodeInfo& node, std::string_view key) const;
  void Begin(const std::shared_ptr<Round>& round, Entry& entry);
  void End(Round& round);
  static wire::Message Explain(const Round& round, const Entry& entry, uint64_t unix_ms);
  wire::Message Conclude(const Round& round, const Entry& entry) const;
  void Settle(const Round& round, Entry& entry, wire::Answer outcome);

  Catalog& catalog_;
  Services& services_;
  Lifetime lifetime_;
};

// For a holder that was to vacate, and has refused since its replica alone is pinned. Does nothing otherwise.
void HandPinOver(Catalog& catalog, const Entry& entry, NodeId leaver, const wire::Response* response);

}  // namespace rangewell::meta
