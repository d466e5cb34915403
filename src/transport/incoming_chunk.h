// The reader's side of the answer to one wire::Read: it puts the bytes in their places, and checks them.
#pragma once

#include <functional>
#include <optional>

#include "base/part_checker.h"
#include "io/buffer_list.h"
#include "rangewell/view.h"
#include "transport/caller_memory.h"
#include "transport/piece.h"
#include "wire/read_format.h"

namespace rangewell::transport {

// A transport gives it the answer in steps: BeginStep, and then ReadFrom once, or Absorb for up to `wanted`
// bytes.
class IncomingChunk {
 public:
  using OnResidue = std::function<void(size_t part, uint32_t residue)>;
  struct Options {
    const Manifest& manifest;
    std::span<const Piece> pieces;  // Sorted and disjoint.
    CallerMemory memory;            // In which the pieces lie.
    View* view = nullptr;           // If set, the bytes stay where they are, and this says where.
    OnResidue on_residue = {};      // Is told of each partly read part that has passed its check.
  };

  // What `options` refers to outlives it.
  explicit IncomingChunk(Options options);

  // False if nothing may be absorbed for now, or if the memory has been `revoked`, ever again.
  bool BeginStep();
  size_t wanted() const { return places_.bytes(); }  // What is left of a batch of spans.
  // The stream puts the bytes straight into their places, unless a copier is to.
  io::Moved ReadFrom(io::Stream& stream);
  // Whether the step is the kernel's to make, and has so many places that it is best made in one call, by
  // ReadFrom.
  bool wants_one_copy() const { return copier_ != nullptr && places_.count() > kMaxPlacesCopiedSingly; }
  // Copies and checksums in one pass. `mapping` is that of bytes which lie in the node's own memory.
  void Absorb(ConstBuffer bytes, const std::shared_ptr<const Mapping>& mapping = nullptr);
  // The transport knows that the node was still holding the pages when all bytes so far were taken from them.
  // Checksums cannot show that, since a writer can choose bytes that match.
  void Vouch();

  bool revoked() const { return options_.memory.revoked(); }
  bool ended() const {
    return wanted() == 0 && (nonsense_ != nullptr || (header_ && (refused() || walk_.done())));
  }
  // All that was asked for has come, whether or not it is good.
  bool complete() const { return ended() && nonsense_ == nullptr && !refused(); }
  uint64_t least_to_come() const { return ended() ? 0 : asked_for_ - std::min(asked_for_, bytes_); }
  uint64_t bytes() const { return bytes_; }  // Absorbed so far.
  const std::optional<wire::ReadHeader>& header() const { return header_; }
  const char* nonsense() const { return nonsense_; }  // If set, what is wrong with the answer's form.
  bool has_passed_a_check() const { return checked_to_ > 0; }
  // These two count only what has been vouched for. The pieces' bytes before the offset are good.
  uint64_t verified_to() const { return verified_to_; }
  std::optional<size_t> damaged_part() const { return damaged_part_; }

 private:
  static constexpr size_t kMaxPlacesCopiedSingly = 8;

  bool refused() const { return header_ && header_->answer != wire::OK; }
  std::byte* PlaceOf(const Span& span) const;
  void PlanBatch();
  void Take(ConstBuffer bytes, const std::shared_ptr<const Mapping>& mapping);
  void Advance(size_t bytes);
  size_t AbsorbHeader(ConstBuffer bytes);
  void AbsorbBody(ConstBuffer bytes, const std::shared_ptr<const Mapping>& mapping);
  void EndSpan();
  void GiveUp(const char* nonsense) { nonsense_ = nonsense; }

  const Options options_;
  const uint64_t asked_for_;
  const crc::Stores stores_;
  PartChecker checker_;

  wire::ReadHeader arriving_header_;
  std::optional<wire::ReadHeader> header_;
  SpanWalk<Piece> walk_;
  Span span_;  // What is left of the one that is arriving.
  bool in_span_ = false;
  uint32_t residue_ = 0;
  size_t residue_bytes_ = 0;

  uint64_t bytes_ = 0;
  io::BufferList places_;               // Of the bytes that are wanted. Those of a view are null.
  io::KernelCopier* copier_ = nullptr;  // If set, it makes this step's copies.

  uint64_t checked_to_ = 0;
  std::optional<size_t> failed_part_;  // The first.
  uint64_t verified_to_ = 0;
  std::optional<size_t> damaged_part_;
  const char* nonsense_ = nullptr;
};

}  // namespace rangewell::transport
