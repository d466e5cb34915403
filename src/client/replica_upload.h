// The upload of one replica of a put, on the put's own lane or on another.
//
// One thread copies a few GB a second into sockets, which is less than a fast link carries. So a large put
// gives each further replica to an idle lane. The put sees no difference: its callbacks run on its own lane,
// and not after this object is destroyed.
#pragma once

#include "client/lane.h"
#include "transfer/upload.h"

namespace rangewell::client {

// What an upload's request points to. It is shared, since an upload on another lane may outlive its put.
struct PutSource {
  PutSource(std::vector<ConstBuffer> buffers, uint64_t size, std::string attributes,
            std::shared_ptr<Call> call)
      : data(std::move(buffers)), manifest(data, size, std::move(attributes)), access(std::move(call)) {}

  const std::vector<ConstBuffer> data;
  ManifestBuilder manifest;
  const std::shared_ptr<Call> access;
};

// The calls are those of transfer::Upload.
class ReplicaUpload {
 public:
  ReplicaUpload(Lane& home, Lane& lane, transfer::Dispatcher& dispatcher, std::shared_ptr<PutSource> source,
                transfer::UploadRequest request, transfer::Upload::Done done);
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
