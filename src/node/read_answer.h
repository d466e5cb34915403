// Sends the answer to one read, by gathered writes straight from the arena.
#pragma once

#include <deque>

#include "io/buffer_list.h"
#include "node/span_source.h"
#include "transfer/send_window.h"
#include "wire/framing.h"
#include "wire/read_format.h"

namespace rangewell::node {

// Whether sending these by Stream::Lend would cost less than copying them.
bool WorthLending(std::span<const Extent> extents, const io::Stream& stream);

class ReadAnswer {
 public:
  // A refusal: just the header.
  explicit ReadAnswer(wire::ReadHeader header);
  // If the header says that the source is filling, each part is sent once it has arrived.
  ReadAnswer(wire::ReadHeader header, std::unique_ptr<SpanSource> source, std::vector<Extent> extents);
  ReadAnswer(const ReadAnswer&) = delete;

  // Sends a turn's worth. kWait means: call WhenSendable.
  wire::Progress Send(io::Stream& stream, Time now);
  void WhenSendable(io::Loop& loop, io::Stream& stream, io::Callback callback);

  // For an answer whose header says that it is windowed. Received is true if it was waiting for that.
  void UseWindow(transfer::LinkGauge& gauge, Time now, uint64_t weight) {
    window_.emplace(gauge, now, weight);
  }
  bool Received(uint64_t bytes, Duration held, Time now);

  bool sent() const { return buffers_.empty() && walk_.done(); }

  const wire::ReadHeader& header() const { return header_; }

 private:
  void Gather();
  size_t NextPart() const { return source_->parts().Containing(walk_.next_offset()); }

  wire::ReadHeader header_;
  std::unique_ptr<SpanSource> source_;
  std::vector<Extent> extents_;
  SpanWalk<Extent> walk_;
  std::optional<transfer::SendWindow> window_;
  bool awaiting_receipt_ = false;
  io::BufferList buffers_;
  std::deque<uint32_t> residues_;  // Those in `buffers_`.
};

}  // namespace rangewell::node
