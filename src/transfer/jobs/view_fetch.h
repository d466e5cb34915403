// One request for a view, to the node on this host: learn where the bytes lie, and check them there.
#pragma once

#include <functional>
#include <optional>

#include "base/lifetime.h"
#include "base/part_checker.h"
#include "rangewell/view.h"
#include "transfer/contact.h"
#include "wire/read_format.h"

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
// It has no timer: its owner destroys it at the deadline.
class ViewFetch {
 public:
  // Is given a view without a pin, or else kMiss if the node lacks the version, kCorrupt if a part failed its
  // check, kBusy, kDenied, kTimeout or kUnavailable. It may destroy the ViewFetch, and never runs in the
  // constructor.
  using Done = std::function<void(Result<View>)>;

  ViewFetch(ConnectionPool& pool, ViewRequest request, Done done);

  // For a view that was given. It keeps the connection for further use.
  void Release();

  size_t failed_part() const { return span_.part; }

 private:
  void Ask();
  void SendAndWait();
  void Receive();
  bool ReceiveField(void* field, size_t size);
  bool ReceiveBytes();
  bool CheckResidue();
  void Refused();
  void Broke();
  void Finish(Result<View> result);

  io::Loop& loop_;
  const ViewRequest request_;
  Done done_;
  Contact contact_;

  wire::ReadHeader header_;
  bool has_header_ = false;
  size_t field_bytes_ = 0;  // Received so far, of the header or a residue.
  SpanWalk<Extent> walk_;
  Span span_;  // What is left of the current one.
  bool in_span_ = false;
  uint32_t residue_ = 0;
  PartChecker checker_;
  uint64_t checked_bytes_ = 0;
  View view_;
  Lifetime lifetime_;
};

}  // namespace rangewell::transfer
