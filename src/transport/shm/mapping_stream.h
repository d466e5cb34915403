// The client's end of a connection that shares memory. transport/shm/record_stream.h describes it.
#pragma once

#include <optional>

#include "transport/shm/local_nodes.h"
#include "transport/shm/record_stream.h"

namespace rangewell::transport {

// A node that gives up on a reader closes the connection, and only then reuses its pages. So Read looks at
// the connection after it has copied. Checksums alone would not do, since a writer can choose bytes that
// match.
class MappingStream final : public RecordStream {
 public:
  MappingStream(io::Loop& loop, std::unique_ptr<io::Stream> inner, LocalNodes& nodes,
                std::shared_ptr<MappedSlabs> slabs)
      : RecordStream(loop, std::move(inner)), nodes_(nodes), slabs_(std::move(slabs)) {}

  io::Moved Write(std::span<const iovec> from) override;

  // In place of Write, for bytes that the user copies to the ring itself. If there is no room, Write sees to
  // it.
  Buffer RoomInRing();
  io::Moved WroteInRing(size_t bytes);

  // As Read, but leaves the bytes where they are until the next call. It gives none if it has failed, or has
  // none for now. Those that have a mapping count only if FailIfReferencesEnded then lets them.
  struct InPlace {
    ConstBuffer bytes;
    std::shared_ptr<const Mapping> mapping;  // Null if the node has sent a copy.
  };
  InPlace ReadInPlace(size_t most);

 private:
  enum class Ring { kNotAskedFor, kAskedFor, kOpen, kRefused };

  ConstBuffer Handle(const StreamRecord& record) override;
  void Consumed(size_t bytes) override;
  bool ReferencesEnded() override;
  bool AwaitsRecord() const override;
  ConstBuffer Locate(const StreamRecord& reference);
  void OpenRing(size_t bytes);
  io::Moved WriteToRing(std::span<const iovec> from, size_t offered);

  LocalNodes& nodes_;
  const std::shared_ptr<MappedSlabs> slabs_;
  std::shared_ptr<const Mapping> reading_from_;  // Only while a reference is being read.
  size_t unread_ = 0;                            // Of that reference.

  Ring ring_state_ = Ring::kNotAskedFor;
  std::optional<io::MappedRange> ring_;
  size_t ring_position_ = 0;
  size_t ring_room_ = 0;
};

}  // namespace rangewell::transport
