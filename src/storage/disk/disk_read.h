// Reads some extents of an object from its drive, a few windows ahead of whoever sends them on, unless the
// drive has enough to do.
//
// Only the blocks that the extents touch are read, and the marks of parts that they do not touch throughout.
// Every block is checked before it is given out. The reader checks again, but a drive that lost a write could
// otherwise send it another namespace's bytes.
#pragma once

#include <deque>
#include <mutex>

#include "storage/disk/disk_log.h"

namespace rangewell::storage {

// For one thread at a time. It may be destroyed at any moment, whatever the drive is doing.
class DiskRead {
 public:
  // About the most memory that it takes.
  static size_t MemoryFor(std::span<const Extent> extents);

  // The extents are as for a SpanWalk.
  DiskRead(DiskRef copy, std::vector<Extent> extents);
  DiskRead(const DiskRead&) = delete;
  ~DiskRead();

  // Whether the walk's next span is here, or will never be.
  bool ready() const;
  bool failed() const;
  // Calls back once, on any thread, when one of those is true. The callback must not use the read.
  void WhenReady(std::function<void()> callback);

  struct Piece {
    ConstBuffer bytes;
    uint32_t residue = 0;  // If the span needs one.
  };
  Piece Next();
  // The pieces so far are no longer needed, so their memory can be used to read further.
  void Release();

 private:
  class Window;

  const DiskRef copy_;
  const std::vector<Extent> extents_;
  SpanWalk<Extent> walk_;  // Up to the end of the last window.
  std::deque<std::shared_ptr<Window>> windows_;
  size_t window_ = 0;  // Where the next piece is.
  size_t piece_ = 0;
};

}  // namespace rangewell::storage
