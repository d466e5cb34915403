// Sends small replicas in batches: all that one turn of the loop has for a node go in one message.
//
// For a few kilobytes, the system calls and wakeups of an upload cost far more than the bytes. A batch pays
// them once. It is one Upload, so it is scheduled, timed and given up like any other, and a lone replica
// waits for nothing.
#pragma once

#include <map>
#include <memory>

#include "transfer/jobs/upload.h"

namespace rangewell::transfer {

class SmallUpload;

// Belongs to one loop, and outlives its uploads.
class SmallUploads {
 public:
  SmallUploads(ConnectionPool& pool, Dispatcher& dispatcher)
      : pool_(pool), dispatcher_(dispatcher), timer_(pool.loop().NewTimer()) {}

 private:
  friend class SmallUpload;
  struct Batch;

  void Add(SmallUpload& upload);
  void Send(Batch& batch);

  ConnectionPool& pool_;
  Dispatcher& dispatcher_;
  std::map<std::string, std::shared_ptr<Batch>> unsent_;  // By node.
  wire::Message message_;                                 // Kept for the sake of its memory.
  const std::unique_ptr<io::Timer> timer_;
};

// One replica of a batch. The calls are those of Upload, but one that is destroyed without Release is
// withdrawn only when the rest of its batch has gone too.
class SmallUpload {
 public:
  // The request's data is at most one buffer, which is not the caller's, and its manifest is finished.
  SmallUpload(SmallUploads& batches, UploadRequest request, Upload::Done done);
  SmallUpload(const SmallUpload&) = delete;
  ~SmallUpload();

  void Release() { withdraw_ = false; }
  uint64_t sent() const;

 private:
  friend class SmallUploads;

  UploadRequest request_;
  Upload::Done done_;
  std::shared_ptr<SmallUploads::Batch> batch_;
  bool withdraw_ = true;
};

}  // namespace rangewell::transfer
