// Copies replicas from other nodes, to make good those that were lost to a failure or are being drained.
// On a draining node, it drops those that have been made good.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "node/repair/roll_call.h"
#include "node/store.h"
#include "transfer/jobs/download.h"
#include "transfer/jobs/manifest_search.h"

namespace rangewell::node {

// It copies one object at a time, at a priority that gives way to reads.
class Repairer final : transfer::Download::Observer {
 public:
  struct Job {
    std::string key;
    Version version;
    std::string digest;
    ReplicaSet replica_set;
    Origin origin = {};
    std::vector<std::string> sources;
    // Is told OK; UNAVAILABLE if the sources could not be read; MISS if they lack it, or there is no room;
    // RETRY if it was cancelled; or BUSY if it, or a copy before it, has waited for kRepairPatience.
    std::function<void(wire::Answer)> done;
    bool vacate = false;  // The replica here is to be dropped, if all the sources have theirs.
    bool evicts = false;  // And that leaves the object with fewer, so it counts as an eviction.
    Time added = {};
  };

  Repairer(transfer::ConnectionPool& connections, transfer::Dispatcher& dispatcher, Store& store);

  void Add(Job job);

  void Cancel(const std::function<bool(const Job&)>& matches, wire::Answer outcome = wire::RETRY);

  // Whether it is asking the other holders, and will drop the replica here if they all have theirs.
  bool IsVacating(const Version& version) const {
    return copy_ && copy_->roll_call && jobs_.front().version == version;
  }

  // Some spares have been shed, or will not be. A copy may be waiting for their memory.
  void OffersEnded();

 private:
  struct Copy {
    Time began;
    std::unique_ptr<transfer::ManifestSearch> search;
    std::optional<RollCall> roll_call;
    Manifest::Ptr manifest;
    Time found;                              // The manifest, and the object's age.
    std::unique_ptr<io::Timer> awaits_room;  // Null unless it does.
    ObjectRef object;
    std::vector<transfer::Piece> pieces;
    size_t marked_parts = 0;
    std::optional<transfer::Download> download;
  };

  bool HoldsUpOthers() const;
  void HandBackOverdue();
  void StartNext();
  void Vacate();
  void Allocate(Manifest::Ptr manifest);
  void MakeRoom();
  void Fill();
  void GiveUpOnSources();
  void Finish(wire::Answer outcome);

  void OnFetched(const std::string&, const transfer::FetchResult&) override {}
  void OnOutOfSources() override { copy_->download->Stop(); }
  void OnVerified(uint64_t offset) override;
  void OnEnd(transfer::Download::Ending ending) override;

  transfer::ConnectionPool& connections_;
  transfer::Dispatcher& dispatcher_;
  Store& store_;
  std::deque<Job> jobs_;
  std::unique_ptr<Copy> copy_;               // Of the first job.
  std::map<std::string, Time> gave_way_at_;  // By source.
  std::unique_ptr<io::Timer> next_timer_;
  std::unique_ptr<io::Timer> hand_back_timer_;
};

}  // namespace rangewell::node
