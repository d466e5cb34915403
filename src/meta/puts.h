// The owner's part in a put: choosing nodes, and then committing, publishing and acknowledging.
#pragma once

#include "meta/catalog.h"
#include "meta/retirements.h"
#include "meta/upkeep.h"

namespace rangewell::meta {

// Is called only while the owner is confirmed.
class Puts {
 public:
  Puts(Catalog& catalog, Retirements& retirements, Upkeep& upkeep)
      : catalog_(catalog), retirements_(retirements), upkeep_(upkeep), services_(catalog.services()) {}

  wire::Message Place(const wire::Place& place, const std::string& writer_host);
  void Commit(wire::Commit& commit, const std::string& writer_host, const Respond& respond);

  // Publishes a sealed replica that the ledger names, and counts it if that works.
  void Publish(Entry& entry, NodeId node, std::function<void(bool published)> done);

 private:
  std::optional<wire::Message> ObstacleTo(const std::string& key);
  void EvictRecordsFor(const std::string& key);
  wire::Message WhyTooFewNodes(const wire::Place& place, size_t replicas);
  void Committed(Entry& entry, const std::vector<NodeId>& holders, const std::string& writer_host,
                 const Respond& respond);
  void Acknowledge(Entry& entry, const std::string& writer_host, const Respond& respond);
  void Abort(Entry& entry, const Respond& respond);

  Catalog& catalog_;
  Retirements& retirements_;
  Upkeep& upkeep_;
  Services& services_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
