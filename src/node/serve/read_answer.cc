#include "node/serve/read_answer.h"

#include "base/limits.h"

namespace rangewell::node {
namespace {

// After this much, the thread's other transfers get a turn.
constexpr size_t kBytesPerTurn = 1 * kMiB;
// A span seldom adds more than a few runs of pages and a residue.
constexpr size_t kBuffersPerTurn = io::Stream::kMaxBuffers - 18;
// Residues are made from cold memory, and would wait for each cache line in turn.
constexpr size_t kPrefetchExtents = 4;

constexpr uint64_t kBytesPerWaking = 64 * kKiB;

// Unlike the arena's pages, the memory of a header or a residue may next hold anything.
static_assert(sizeof(wire::ReadHeader) <= io::Stream::kMaxCopiedByLend);

}  // namespace

ReadAnswer::ReadAnswer(wire::ReadHeader header) : header_(header.Sealed()), walk_(Parts(0), extents_) {
  buffers_.Add(&header_, sizeof header_);
}

ReadAnswer::ReadAnswer(wire::ReadHeader header, std::unique_ptr<SpanSource> source, wire::Extents extents)
    : header_(header.Sealed()),
      source_(std::move(source)),
      extents_(std::move(extents)),
      walk_(source_->parts(), extents_) {
  buffers_.Reserve(std::min(3 * extents_.size() + 1, io::Stream::kMaxBuffers));
  buffers_.Add(&header_, sizeof header_);
  for (size_t i = 0; i < std::min(kPrefetchExtents, extents_.size()); ++i) source_->Expect(extents_[i]);
  Gather();
}

void ReadAnswer::Gather() {
  residues_.clear();
  const uint64_t residue_cost = source_->residue_cost();
  while (!walk_.done() && buffers_.bytes() + residues_.size() * residue_cost < kBytesPerTurn &&
         buffers_.count() < kBuffersPerTurn) {
    if (header_.filling() && !source_->ready(NextPart())) return;
    Span span = walk_.Next();
    if (span.offset == extents_[span.extent].offset && span.extent + kPrefetchExtents < extents_.size())
      source_->Expect(extents_[span.extent + kPrefetchExtents]);
    uint32_t residue = source_->Add(span, buffers_);
    if (span.needs_residue) buffers_.Add(&residues_.emplace_back(residue), sizeof residue);
  }
}

wire::Progress ReadAnswer::Send(io::Stream& stream) {
  if (buffers_.empty()) Gather();
  if (buffers_.empty()) return source_->ended() ? wire::Progress::kFailed : wire::Progress::kWait;
  io::Moved moved = header_.lent() || header_.to_be_confirmed() ? stream.Lend(buffers_.next())
                                                                : stream.Write(buffers_.next());
  if (moved.closed) return wire::Progress::kFailed;
  buffers_.Consume(moved.bytes);
  return sent() ? wire::Progress::kDone : wire::Progress::kWait;
}

void ReadAnswer::WhenSendable(io::Loop& loop, io::Stream& stream, io::Callback callback) {
  if (!header_.filling() || !buffers_.empty()) return stream.WhenWritable(std::move(callback));
  // Across a link each part goes on at once, to keep the link busy. Within a host, several go together.
  const uint64_t together = stream.socket().crosses_link() ? 0 : kBytesPerWaking;
  SpanWalk ahead = walk_;
  size_t part = NextPart();
  for (uint64_t bytes = 0; bytes < together && !ahead.done();) {
    const Span span = ahead.Next();
    bytes += span.length;
    if (!source_->ready(span.part)) part = span.part;
  }
  source_->WhenReady(part, loop, std::move(callback));
}

}  // namespace rangewell::node
