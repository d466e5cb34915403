// The owner's part in a put: choosing nodes, and then committing, publishing and acknowledging.
#pragma once

#include <deque>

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

  enum class Publication {
    kProvisional,
    kFinal,
    kListed,  // The node's own inventory showed the replica, so if it is gone by now, it has failed.
  };
  // Publishes a sealed replica that the ledger names, and counts it if that works.
  void Publish(Entry& entry, NodeId node, std::function<void(bool published)> done, Publication kind);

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

  // Returns a function to be called `count` times, after which `done` is told whether all said true.
  static std::function<void(bool)> WhenAll(size_t count, std::function<void(bool)> done);
  static wire::Message Exists(const Entry& entry, bool complete = false);
  std::optional<wire::Message> ObstacleTo(const std::string& key);
  wire::Message Choose(const wire::Place& place, size_t replicas, const std::string& writer_host,
                       const Entry* entry = nullptr);
  bool NodesAreAttaching() const;
  void EvictRecordsFor(const std::string& key);
  wire::Message WhyTooFewNodes(const wire::Place& place, size_t replicas);
  std::vector<uint32_t> StreamsOf(const Put& put) const;
  void PublishAhead(const PutPtr& put);
  void WriteRecord(const PutPtr& put);
  void Committed(Entry& entry, const PutPtr& put);
  void PublishAll(Entry& entry, const PutPtr& put, int rounds);
  void GoLive(Entry& entry, const PutPtr& put, bool complete);
  void Abort(Entry& entry, const Respond& respond);

  // See puts_in_doubt.cc.
  wire::Message PlaceMissing(Entry& entry, const wire::Place& place, const std::string& writer_host);
  void AddReplicas(const wire::Commit& commit, const Respond& respond);
  bool IsComplete(Entry& entry);
  std::vector<NodeInfo*> Present(const Entry& entry) const;
  static bool HasPartIn(const Entry& entry, NodeId node);

  Catalog& catalog_;
  Retirements& retirements_;
  Upkeep& upkeep_;
  Services& services_;
  std::deque<Version> aborted_;  // The latest, once their records are gone.
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
