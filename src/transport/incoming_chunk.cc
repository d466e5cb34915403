#include "transport/incoming_chunk.h"

#include <algorithm>
#include <cstring>

#include "base/limits.h"

namespace rangewell::transport {
namespace {

// Bytes are checked while they are still in the processor's cache, so few are received at a time.
constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kBatchSpans = io::Stream::kMaxBuffers / 2 - 1;

// A small read is likely to be used while it is in the cache. A larger one would only push other data out.
constexpr uint64_t kBypassCacheFrom = 256 * kKiB;
constexpr uint64_t kMinPieceToBypassCache = 2 * kKiB;

uint64_t BytesOf(std::span<const Piece> pieces) {
  uint64_t bytes = 0;
  for (const Piece& piece : pieces) bytes += piece.length;
  return bytes;
}

crc::Stores StoresFor(uint64_t bytes, size_t pieces) {
  const bool large = bytes >= std::max(kBypassCacheFrom, pieces * kMinPieceToBypassCache);
  return large ? crc::Stores::kBypassCache : crc::Stores::kCached;
}

void Append(ConstBuffer bytes, const std::shared_ptr<const Mapping>& mapping, View& view) {
  if (!view.spans.empty() && view.mappings[view.spans.back().mapping] == mapping) {
    const auto [last, index] = view.spans.back();
    if (last.data() + last.size() != bytes.data()) return view.spans.push_back({bytes, index});
    view.spans.back().bytes = {last.data(), last.size() + bytes.size()};
    return;
  }
  const auto index = static_cast<size_t>(std::ranges::find(view.mappings, mapping) - view.mappings.begin());
  if (index == view.mappings.size()) view.mappings.push_back(mapping);
  view.spans.push_back({bytes, index});
}

}  // namespace

IncomingChunk::IncomingChunk(Options options)
    : options_(std::move(options)),
      asked_for_(BytesOf(options_.pieces)),
      stores_(StoresFor(asked_for_, options_.pieces.size())),
      checker_(options_.manifest),
      walk_(options_.manifest.parts(), options_.pieces) {}

std::byte* IncomingChunk::PlaceOf(const Span& span) const {
  const Piece& piece = options_.pieces[span.extent];
  return piece.into + (span.offset - piece.offset);
}

// There is a place for every byte that is wanted, so that one call can move them all.
void IncomingChunk::PlanBatch() {
  // On the heap, since a library that is loaded late may get little thread-local memory. A step takes what it
  // has put here.
  static thread_local std::vector<std::byte> fields(sizeof(wire::ReadHeader) + kBatchSpans * sizeof residue_);
  std::byte* next_field = fields.data();
  const auto add_field = [&](size_t bytes) {
    places_.Add(std::exchange(next_field, next_field + bytes), bytes);
  };
  places_.Reserve(2 * std::min(options_.pieces.size() + 1, kBatchSpans));
  if (bytes_ == 0) add_field(sizeof arriving_header_);
  SpanWalk ahead = walk_;
  CallerMemory::FaultLimit faults;
  const bool has_places = options_.view == nullptr;
  for (size_t spans = 0; !ahead.done() && wanted() < kBatchBytes && spans < kBatchSpans && !faults.reached();
       ++spans) {
    const Span span = ahead.Next();
    std::byte* const place = has_places ? PlaceOf(span) : nullptr;
    places_.Add(place, span.length);
    if (span.needs_residue) add_field(sizeof residue_);
    if (options_.memory.guarded()) faults.Touch(place);
  }
}

bool IncomingChunk::BeginStep() {
  if (wanted() == 0) PlanBatch();
  copier_ = options_.memory.PrepareStep();
  if (revoked()) return false;
  return copier_ == nullptr || !options_.memory.MustPutOff(places_.next());
}

io::Moved IncomingChunk::ReadFrom(io::Stream& stream) {
  if (copier_ != nullptr) {
    const Buffer scratch = copier_->Scratch(wanted());
    const iovec room{scratch.data(), scratch.size()};
    const io::Moved moved = stream.Read({&room, 1});
    if (moved.bytes > 0) Absorb(scratch.first(moved.bytes));
    return moved;
  }
  const Revocable::Use use = options_.memory.Use();
  if (!use) return {};
  const io::Moved moved = stream.Read(places_.next());
  if (moved.bytes == 0) return moved;
  for (const iovec& place : places_.next(moved.bytes))
    Take({static_cast<const std::byte*>(place.iov_base), place.iov_len}, nullptr);
  Advance(moved.bytes);
  return moved;
}

void IncomingChunk::Absorb(ConstBuffer bytes, const std::shared_ptr<const Mapping>& mapping) {
  if (copier_ != nullptr && !options_.memory.Scatter(*copier_, bytes, places_.next())) return;
  const Revocable::Use use = copier_ == nullptr ? options_.memory.Use() : Revocable::Use(nullptr);
  if (!use) return;
  Take(bytes, mapping);
  Advance(bytes.size());
  if (stores_ == crc::Stores::kBypassCache) crc::FinishStores();
}

void IncomingChunk::Take(ConstBuffer bytes, const std::shared_ptr<const Mapping>& mapping) {
  if (nonsense_ != nullptr) return;
  const size_t of_header = header_ ? 0 : AbsorbHeader(bytes);
  bytes_ += bytes.size();
  if (nonsense_ != nullptr || of_header == bytes.size()) return;
  refused() ? GiveUp("it sent bytes after a refusal") : AbsorbBody(bytes.subspan(of_header), mapping);
}

void IncomingChunk::Advance(size_t bytes) {
  places_.Consume(nonsense_ != nullptr || refused() ? wanted() : bytes);
}

size_t IncomingChunk::AbsorbHeader(ConstBuffer bytes) {
  const size_t length = std::min(bytes.size(), sizeof arriving_header_ - bytes_);
  std::memcpy(reinterpret_cast<std::byte*>(&arriving_header_) + bytes_, bytes.data(), length);
  if (bytes_ + length < sizeof arriving_header_) return length;
  if (arriving_header_.sound()) {
    header_ = arriving_header_;
  } else {
    GiveUp("its answer was damaged on the way");
  }
  return length;
}

void IncomingChunk::AbsorbBody(ConstBuffer bytes, const std::shared_ptr<const Mapping>& mapping) {
  while (!bytes.empty()) {
    if (!std::exchange(in_span_, true)) span_ = walk_.Next();
    const ConstBuffer some = bytes.first(
        std::min(bytes.size(), span_.length > 0 ? span_.length : sizeof residue_ - residue_bytes_));
    bytes = bytes.subspan(some.size());
    if (span_.length == 0) {
      std::memcpy(reinterpret_cast<std::byte*>(&residue_) + residue_bytes_, some.data(), some.size());
      residue_bytes_ += some.size();
    } else {
      if (options_.view != nullptr && !mapping) return GiveUp("it could not share the object's pages");
      if (options_.view != nullptr) Append(some, mapping, *options_.view);
      const bool copies = options_.view == nullptr && copier_ == nullptr && some.data() != PlaceOf(span_);
      copies ? checker_.CopyAndAdd(span_, some, PlaceOf(span_), stores_) : checker_.Add(span_, some);
      span_.offset += some.size();
      span_.length -= static_cast<uint32_t>(some.size());
    }
    if (span_.length == 0 && (!span_.needs_residue || residue_bytes_ == sizeof residue_)) EndSpan();
  }
}

void IncomingChunk::EndSpan() {
  in_span_ = false;
  residue_bytes_ = 0;
  if (!span_.ends_part) return;
  const uint32_t residue = std::exchange(residue_, 0);
  if (!checker_.EndPart(span_.part, residue) && !failed_part_) failed_part_ = span_.part;
  if (failed_part_) return;
  checked_to_ = span_.offset;
  if (span_.needs_residue && options_.on_residue) options_.on_residue(span_.part, residue);
}

void IncomingChunk::Vouch() {
  verified_to_ = checked_to_;
  damaged_part_ = failed_part_;
}

}  // namespace rangewell::transport
