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
  void Publish(Entry& entry, NodeId node, std::function<void(bool published)> done, bool provisional = false);

 private:
  // A commit, from when it has been checked until it is answered.
  struct Put {
    std::string key;
    wire::Record record;
    Manifest::Ptr manifest;
    std::vector<NodeId> holders;
    std::string writer_host;
    Respond respond;
    bool published_ahead = false;  // Of its record, which takes the place of a lost version's.
  };
  using PutPtr = std::shared_ptr<Put>;

  std::optional<wire::Message> ObstacleTo(const std::string& key);
  bool SeenTogether(Entry& entry, const std::vector<NodeInfo*>& holders);
  void EvictRecordsFor(const std::string& key);
  wire::Message WhyTooFewNodes(const wire::Place& place, size_t replicas);
  std::vector<uint32_t> StreamsOf(const Put& put) const;
  void PublishAhead(const PutPtr& put);
  void WriteRecord(const PutPtr& put);
  void Committed(Entry& entry, const PutPtr& put);
  void PublishAll(Entry& entry, const PutPtr& put, int rounds);
  void GoLive(Entry& entry, const PutPtr& put, bool complete);
  void Abort(Entry& entry, const Respond& respond);

  Catalog& catalog_;
  Retirements& retirements_;
  Upkeep& upkeep_;
  Services& services_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
