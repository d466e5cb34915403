// Sends the answer to one read, by gathered writes straight from the arena.
#pragma once

#include <boost/container/static_vector.hpp>

#include "io/buffer_list.h"
#include "node/serve/span_source.h"
#include "wire/framing.h"
#include "wire/read_format.h"

namespace rangewell::node {

class ReadAnswer : public Recycled {
 public:
  // A refusal: just the header.
  explicit ReadAnswer(wire::ReadHeader header);
  // If the header says that the source is filling, each part is sent once it has arrived.
  ReadAnswer(wire::ReadHeader header, std::unique_ptr<SpanSource> source, wire::Extents extents);
  ReadAnswer(const ReadAnswer&) = delete;

  // Sends a turn's worth. kWait means: call WhenSendable.
  wire::Progress Send(io::Stream& stream);
  void WhenSendable(io::Loop& loop, io::Stream& stream, io::Callback callback);

  bool sent() const { return buffers_.empty() && walk_.done(); }

  const wire::ReadHeader& header() const { return header_; }
  const SpanSource& source() const { return *source_; }  // Not for a refusal.

 private:
  void Gather();
  size_t NextPart() const { return source_->parts().Containing(walk_.next_offset()); }

  wire::ReadHeader header_;
  std::unique_ptr<SpanSource> source_;
  wire::Extents extents_;
  SpanWalk<Extent> walk_;
  io::BufferList buffers_;
  boost::container::static_vector<uint32_t, io::Stream::kMaxBuffers / 2> residues_;  // Those in `buffers_`.
};

}  // namespace rangewell::node
