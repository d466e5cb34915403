// Copies replicas from other nodes, to make good those that were lost to a failure.
#pragma once

#include <deque>
#include <functional>

#include "node/store.h"
#include "transfer/fetch.h"
#include "transfer/manifest_search.h"

namespace rangewell::node {

// It copies one object at a time. Across a link a copy gives way to reads by itself (see SendWindow). Within
// a host it does not, so there it rests in between.
class Repairer {
 public:
  struct Job {
    std::string key;
    Version version;
    std::string digest;
    std::vector<std::string> sources;
    bool for_drain = false;  // An operator is waiting, so there is no rest after it.
    std::function<void(bool published)> done;
  };

  Repairer(transfer::ConnectionPool& connections, Store& store);

  void Add(Job job);

  // Ends the jobs that `matches`, as failed.
  void Cancel(const std::function<bool(const Job&)>& matches);

 private:
  struct Copy {
    std::unique_ptr<transfer::ManifestSearch> search;
    Manifest::Ptr manifest;
    Pin object;
    std::vector<transfer::Piece> missing;
    size_t marked_parts = 0;
    size_t next_source = 0;
    bool gave_way = false;
    std::unique_ptr<transfer::Fetch> fetch;
    std::unique_ptr<transfer::Inquiry> recheck;
  };

  void StartNext();
  void Allocate(Manifest::Ptr manifest);
  void FetchFromNextSource();
  void Fetched(const transfer::FetchResult& result);
  void MarkUpTo(uint64_t offset);
  void Finish(bool published);

  transfer::ConnectionPool& connections_;
  io::Loop& loop_;
  Store& store_;
  std::deque<Job> jobs_;
  std::unique_ptr<Copy> copy_;  // Of the first job.
  Time started_;
  std::unique_ptr<io::Timer> rest_;
};

}  // namespace rangewell::node
