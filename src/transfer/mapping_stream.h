// The client's end of a connection that shares memory. wire/record_stream.h describes it.
#pragma once

#include <optional>

#include "transfer/local_nodes.h"
#include "wire/record_stream.h"

namespace rangewell::transfer {

// A node that gives up on a reader closes the connection, and only then reuses its pages. So Read looks at
// the connection after it has copied. Checksums alone would not do, since a writer can choose bytes that
// match.
class MappingStream final : public wire::RecordStream {
 public:
  MappingStream(io::Loop& loop, std::unique_ptr<io::Stream> inner, LocalNodes& nodes,
                std::shared_ptr<MappedSlabs> slabs)
      : RecordStream(loop, std::move(inner)), nodes_(nodes), slabs_(std::move(slabs)) {}

  io::Moved Write(std::span<const iovec> from) override;

  // As Read, but leaves the bytes where they are in the node's memory. No bytes and not closed means "not
  // now". The stream closes if the node has sent copies instead.
  struct InPlace {
    ConstBuffer bytes;
    std::shared_ptr<const Mapping> mapping;
    bool closed = false;
  };
  InPlace ReadInPlace(size_t most);

 private:
  enum class Ring { kNotAskedFor, kAskedFor, kOpen, kRefused };

  ConstBuffer Handle(const wire::StreamRecord& record) override;
  void Consumed(size_t bytes) override;
  bool ReferencesEnded() const override;
  bool AwaitsRecord() const override;
  ConstBuffer Locate(const wire::StreamRecord& reference);
  void OpenRing(size_t bytes);
  size_t QueueInRing(std::span<const iovec> from, size_t offered);

  LocalNodes& nodes_;
  const std::shared_ptr<MappedSlabs> slabs_;
  std::shared_ptr<const Mapping> reading_from_;  // Only while a reference is being read.
  size_t unread_ = 0;                            // Of that reference.

  Ring ring_state_ = Ring::kNotAskedFor;
  std::optional<io::MappedRange> ring_;
  size_t ring_position_ = 0;
  size_t ring_room_ = 0;
};

}  // namespace rangewell::transfer
