// The upload of one replica of a put: in a batch of small ones, on the put's own I/O thread, or on another.
//
// One thread copies a few GB a second into sockets, which is less than a fast link carries. So a large put
// gives each further replica to an idle I/O thread. The put sees no difference: its callbacks run on its own
// I/O thread, and not after this object is destroyed.
#pragma once

#include "client/operations/put_source.h"
#include "client/runtime/io_thread.h"

namespace rangewell::client {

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
  // It has one of these three.
  std::optional<transfer::SmallUpload> small_;
  std::unique_ptr<transfer::Upload> upload_;
  std::shared_ptr<Shared> shared_;    // With the other I/O thread.
  std::optional<Lifetime> lifetime_;  // Only with `shared_`.
};

}  // namespace rangewell::client
