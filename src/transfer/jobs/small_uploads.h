// Sends small replicas in batches, each of which is one message to one node.
//
// For a few kilobytes, the system calls and wakeups of an upload cost far more than the bytes. A batch pays
// them once. It is one Upload, so it is scheduled, timed and given up like any other. It has what one turn
// of the loop had for the node, and what came while the batch before it was unanswered. So a lone replica
// waits for nothing, and batches grow with the load.
#pragma once

#include <map>
#include <memory>

#include "transfer/jobs/upload.h"

namespace rangewell::transfer {

class SmallUpload;

// Belongs to one loop, and outlives its uploads.
class SmallUploads {
 public:
  SmallUploads(ConnectionPool& pool, Dispatcher& dispatcher) : pool_(pool), dispatcher_(dispatcher) {}

 private:
  friend class SmallUpload;
  struct Batch;
  // Exists while a node has a batch that is unsent or unanswered.
  struct Line {
    std::shared_ptr<Batch> unsent;
    std::unique_ptr<io::Timer> timer;
    size_t unanswered = 0;
  };
  using Lines = std::map<std::string, Line>;

  void Add(SmallUpload& upload);
  void Send(Lines::iterator line);
  void Ended(Lines::iterator line);
  void SendAt(Lines::iterator line, Time when);

  ConnectionPool& pool_;
  Dispatcher& dispatcher_;
  Lines lines_;
  wire::Message message_;  // Kept for the sake of its memory.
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
