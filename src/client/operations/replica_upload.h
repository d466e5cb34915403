// The upload of one replica of a put, on the put's own I/O thread or on another.
//
// One thread copies a few GB a second into sockets, which is less than a fast link carries. So a large put
// gives each further replica to an idle I/O thread. The put sees no difference: its callbacks run on its own
// I/O thread, and not after this object is destroyed.
#pragma once

#include "client/runtime/io_thread.h"
#include "transfer/jobs/upload.h"

namespace rangewell::client {

// What an upload's request points to. It is shared, since an upload on another I/O thread may outlive its
// put.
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
  ReplicaUpload(IoThread& home, IoThread& io_thread, transfer::Dispatcher& dispatcher,
                std::shared_ptr<PutSource> source, transfer::UploadRequest request,
                transfer::Upload::Done done);
  ~ReplicaUpload();

  void Release();
  const std::string& node() const { return node_; }
  uint64_t sent() const;

 private:
  class Helper;
  struct Shared;

  const std::string node_;
  IoThread& io_thread_;
  std::unique_ptr<transfer::Upload> upload_;  // If it is on the put's I/O thread.
  std::shared_ptr<Shared> shared_;            // If it is not.
  Lifetime lifetime_;
};

}  // namespace rangewell::client
