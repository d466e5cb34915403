// The upload of one replica of a put, on the put's own lane or on another.
//
// One thread copies a few GB a second into sockets, which is less than a fast link carries. So a large put
// gives each further replica to an idle lane. The put sees no difference: its callbacks run on its own lane,
// and once this object is destroyed, its data is not read again.
#pragma once

#include "client/lane.h"
#include "transfer/upload.h"

namespace rangewell::client {

// The calls are those of transfer::Upload.
class ReplicaUpload {
 public:
  ReplicaUpload(Lane& home, Lane& lane, transfer::Dispatcher& dispatcher, transfer::UploadRequest request,
                transfer::Upload::Done done);
  ~ReplicaUpload();

  void Release();
  const std::string& node() const { return node_; }
  uint64_t sent() const;

 private:
  class Helper;
  struct Shared;

  const std::string node_;
  Lane& lane_;
  std::unique_ptr<transfer::Upload> upload_;  // If it is on the put's lane.
  std::shared_ptr<Shared> shared_;            // If it is not.
  Lifetime lifetime_;
};

}  // namespace rangewell::client
