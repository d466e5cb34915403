// Sends the answer to one read, by gathered writes straight from the arena.
#pragma once

#include <deque>

#include "io/buffer_list.h"
#include "node/stored_object.h"
#include "wire/framing.h"
#include "wire/read_format.h"

namespace rangewell::node {

class ReadAnswer {
 public:
  // A refusal: just the header.
  explicit ReadAnswer(wire::ReadHeader header);
  ReadAnswer(wire::ReadHeader header, Pin object, std::vector<Extent> extents);
  ReadAnswer(const ReadAnswer&) = delete;

  // Sends a turn's worth. kWait means: call again when the stream is writable.
  wire::Progress Send(io::Stream& stream);

  const wire::ReadHeader& header() const { return header_; }

 private:
  void Gather();

  wire::ReadHeader header_;
  Pin object_;
  std::vector<Extent> extents_;
  SpanWalk<Extent> walk_;
  std::optional<ResidueMaker> residue_maker_;
  bool lend_ = false;
  io::BufferList buffers_;
  std::deque<uint32_t> residues_;  // Those in `buffers_`.
};

}  // namespace rangewell::node
