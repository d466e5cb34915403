// One request for a view, to the node on this host: learn where the bytes lie, and check them there.
#pragma once

#include <functional>

#include "rangewell/view.h"
#include "transfer/jobs/fetch.h"

namespace rangewell::transfer {

struct ViewRequest {
  std::string node;
  Version version;
  Manifest::Ptr manifest;
  std::vector<Extent> extents;  // Sorted, disjoint and not empty.
  uint64_t viewer = 0;          // As in wire::Read.
  Time deadline;
  bool accept_expired = false;
};

// The node keeps the pages unchanged until Release, or until this is destroyed, which closes the connection.
// It gives up on a node that is silent for long enough to count as down. Its owner destroys it at the
// deadline.
class ViewFetch {
 public:
  // Is given a view without a pin, or else kMiss if the node lacks the version, kCorrupt if a part failed its
  // check, kBusy, kDenied, kTimeout or kUnavailable. It may destroy the ViewFetch, and never runs in the
  // constructor.
  using Done = std::function<void(Result<View>)>;

  ViewFetch(ConnectionPool& pool, const ViewRequest& request, Done done);

  // For a view that was given. It keeps the connection for further use.
  void Release() { fetch_.EndView(); }

  size_t failed_part() const { return failed_part_; }
  bool node_was_silent() const { return node_was_silent_; }

 private:
  Result<View> ResultOf(const FetchResult& result);

  io::Loop& loop_;
  const Time deadline_;
  std::vector<Piece> pieces_;
  View view_;
  size_t failed_part_ = 0;
  bool node_was_silent_ = false;
  Fetch fetch_;
};

}  // namespace rangewell::transfer
