#include "transfer/jobs/fetch.h"

#include "base/limits.h"
#include "transfer/jobs/step.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

// Bytes are checked while they are still in the processor's cache, so few are received at a time.
constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kBatchSpans = io::Stream::kMaxBuffers / 2 - 1;
constexpr size_t kUsualSpans = 128;
// After this much, the loop's other transfers get a turn.
constexpr size_t kBytesPerTurn = 1 * kMiB;
// If a node's machine lost power, all idle connections to it are dead, and each would cost another wait. A
// shorter silence than this may be mere load, which new connections would add to.
constexpr Duration kDeadConnectionAfter = 200ms;
// After a cut, a new connection gets through sooner than one that TCP has been retrying for longer than this.
constexpr Duration kLongestHandshake = 1s;
constexpr Duration kTimerPrecision = 1ms;

std::vector<Extent> ExtentsOf(std::span<const Piece> pieces) {
  std::vector<Extent> extents;
  extents.reserve(pieces.size());
  for (const Piece& piece : pieces) {
    if (!extents.empty() && extents.back().end() == piece.offset) {
      extents.back().length += piece.length;
    } else {
      extents.push_back({piece.offset, piece.length});
    }
  }
  return extents;
}

std::pair<FetchResult::Outcome, const char*> RefusalOf(uint8_t answer) {
  switch (answer) {
    case wire::LOADED:
      return {FetchResult::kLoaded, ""};
    case wire::QUEUED:
      return {FetchResult::kQueued, ""};
    case wire::CROWDED:
      return {FetchResult::kCrowded, ""};
    case wire::MISS:
      return {FetchResult::kLacks, ""};
    case wire::NO_LEASE:
      return {FetchResult::kNoLease, "its lease has run out, since no meta server can renew it"};
    case wire::BUSY:
      return {FetchResult::kBusy, ""};
    case wire::DENIED:
      return {FetchResult::kDenied, "the token does not allow its holder to read in that namespace"};
    default:
      return {FetchResult::kBroken, "it did not understand the request"};
  }
}

}  // namespace

wire::Read ReadOf(const Version& version, std::span<const Piece> pieces) {
  wire::Read read;
  wire::SetVersion(read.mutable_version(), version);
  wire::EncodeExtents(ExtentsOf(pieces), read);
  return read;
}

Fetch::Fetch(ConnectionPool& pool, FetchRequest request, std::function<void(FetchResult)> done)
    : loop_(pool.loop()),
      request_(std::move(request)),
      done_(std::move(done)),
      contact_(pool, request_.node),
      walk_(request_.manifest->parts(), request_.pieces),
      checker_(*request_.manifest),
      timer_(loop_.NewTimer()) {
  contact_.Heard(began_ = loop_.Now());
  contact_.Open([this] { Ask(); });
  CheckAt(request_.check_at);
  batch_.reserve(kUsualSpans);
  buffers_.Reserve(2 * kUsualSpans);
  buffers_.Add(&header_, sizeof header_);
  ExpectMore();
}

void Fetch::Ask() {
  shaking_hands_ = asked_ = false;
  wire::Message message;
  wire::Read& read = *message.mutable_read() = ReadOf(request_.version, request_.pieces);
  read.set_read_id(request_.read_id);
  read.set_read_bytes(request_.read_bytes);
  read.set_max_delay_us(wire::ToMicros(request_.max_delay));
  read.set_copy(request_.copy);
  read.set_insist(request_.insist);
  read.set_relay_depth(request_.relay_depth);
  read.set_accept_expired(request_.accept_expired);
  read.set_time_left_us(wire::ToMicros(request_.deadline - loop_.Now()));
  contact_->writer.Add(message);
  SendAndWait();
}

// A stream that failed is readable, so Receive deals with that.
void Fetch::SendAndWait() {
  if (contact_->writer.Flush(*contact_->stream) == wire::Progress::kWait) {
    contact_->stream->WhenWritable(lifetime_.Guard([this] { SendAndWait(); }));
  } else {
    if (!std::exchange(asked_, true)) result_.timing.sent = loop_.Now();
    contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
    contact_->CheckOpened();
  }
  if (std::exchange(shaking_hands_, contact_->stream->opening()) && !shaking_hands_ &&
      contact_->writer.queued() == 0)
    contact_.ShookHands(loop_.Now());
}

void Fetch::ExpectMore() {
  batch_.clear();
  checked_ = 0;
  size_t bytes = 0;
  for (FaultLimit faults;
       !walk_.done() && bytes < kBatchBytes && batch_.size() < kBatchSpans && !faults.reached();) {
    Expected& expected = batch_.emplace_back();
    expected.span = walk_.Next();
    const Piece& piece = request_.pieces[expected.span.extent];
    expected.bytes = piece.into + (expected.span.offset - piece.offset);
    bytes += expected.span.length;
    if (request_.access != nullptr) faults.Touch(expected.bytes);
  }
  for (const Expected& expected : batch_) {
    buffers_.Add(expected.bytes, expected.span.length);
    if (expected.span.needs_residue) buffers_.Add(&expected.residue, sizeof expected.residue);
  }
}

void Fetch::Receive() {
  Reply& timing = result_.timing;
  if (timing.bytes == 0) {
    timing.first_byte = loop_.Now();
    opening_took_ = contact_.last_heard() - began_;
  }
  for (size_t this_turn = 0; this_turn < kBytesPerTurn;) {
    io::KernelCopier* const copier = PrepareStep(loop_, request_.access, request_.deadline);
    if (copier != nullptr && request_.access->revoked()) return;
    if (copier != nullptr && MustPutOff(loop_, buffers_.next(), request_.deadline)) break;
    Revocable::Use use(copier == nullptr ? request_.access : nullptr);
    if (!use) return;
    const Buffer scratch = copier != nullptr ? copier->Scratch(buffers_.bytes()) : Buffer();
    const iovec aside{scratch.data(), scratch.size()};
    io::Moved moved = contact_->stream->Read(copier != nullptr ? std::span(&aside, 1) : buffers_.next());
    if (moved.closed) return Broke();
    if (moved.bytes == 0) break;
    timing.last_byte = loop_.Now();
    timing.last_held = contact_->stream->since_arrival();
    if (timing.bytes == 0) timing.first_held = timing.last_held - (timing.last_byte - timing.first_byte);
    contact_.Heard(timing.last_byte);
    this_turn += moved.bytes;
    if (copier != nullptr && !copier->Scatter(scratch.first(moved.bytes), buffers_.next(), *request_.access))
      return;
    if (!Absorb(moved.bytes, copier != nullptr ? scratch.data() + moved.bytes : nullptr)) return;
    use.End();
    if (!buffers_.empty()) break;
    if (walk_.done()) return Finish(FetchResult::kDone);
    ExpectMore();
  }
  SendAndWait();
}

// False if the Fetch has finished. Given the end of a copy of the new bytes, it does not look at the pieces.
bool Fetch::Absorb(size_t bytes, const std::byte* copy_end) {
  buffers_.Consume(bytes);
  result_.timing.bytes += bytes;
  unchecked_bytes_ += bytes;
  if (!result_.header) {
    if (unchecked_bytes_ < sizeof header_) return true;
    if (!AbsorbHeader()) return false;
  }
  uint64_t verified_before = result_.verified_to;
  for (; checked_ < batch_.size(); ++checked_) {
    auto& [span, place, residue] = batch_[checked_];
    const std::byte* data = copy_end != nullptr && span.length > 0 ? copy_end - unchecked_bytes_ : place;
    size_t size = span.length + (span.needs_residue ? sizeof residue : 0);
    if (unchecked_bytes_ < size) {
      const auto length = static_cast<uint32_t>(std::min<size_t>(span.length, unchecked_bytes_));
      if (length > 0) checker_.Check({.part = span.part, .offset = span.offset, .length = length}, data, 0);
      span.offset += length;
      span.length -= length;
      place += length;
      unchecked_bytes_ -= length;
      break;
    }
    unchecked_bytes_ -= size;
    if (!checker_.Check(span, data, residue)) {
      result_.failed_part = span.part;
      Finish(FetchResult::kCorrupt);
      return false;
    }
    if (span.needs_residue && request_.on_residue) request_.on_residue(span.part, residue);
    if (span.ends_part) result_.verified_to = span.offset + span.length;
  }
  if (request_.on_verified && result_.verified_to != verified_before)
    request_.on_verified(result_.verified_to);
  return true;
}

bool Fetch::AbsorbHeader() {
  unchecked_bytes_ -= sizeof header_;
  if (!header_.sound()) {
    result_.error = "its answer was damaged on the way";
    Finish(FetchResult::kBroken);
    return false;
  }
  result_.header = header_;
  if (header_.answer == wire::OK) return true;
  auto [outcome, error] = RefusalOf(header_.answer);
  result_.error = error;
  Finish(outcome);
  return false;
}

void Fetch::Broke() {
  if (result_.timing.bytes == 0 && contact_.Reopen()) return Ask();
  result_.error = contact_->stream->error();
  Finish(contact_->stream->denied() ? FetchResult::kDenied : FetchResult::kBroken);
}

void Fetch::CheckAt(Time when) {
  if (when < kNever) timer_->Set(when, [this, when] { Check(when); });
}

void Fetch::Check(Time due) {
  // The delay may be ours: this thread could have been too busy to look.
  held_up_ += std::max<Duration>(0s, loop_.Now() - due - kTimerPrecision);
  contact_.CatchUp();
  const auto alive = lifetime_.Watch();
  if (contact_.open() && contact_->writer.queued() == 0) Receive();
  if (alive.expired()) return;
  if (result_.timing.bytes == 0) opening_took_ = contact_.last_heard() - began_;
  const Decision decision = request_.on_late({.bytes = result_.timing.bytes,
                                              .last_byte = contact_.last_heard(),
                                              .excused = opening_took_ + held_up_,
                                              .filling = result_.header && header_.filling()});
  if (!decision.abort) return CheckAt(decision.check_at);
  if (contact_.open() && ConnectionSeemsDead()) contact_.CloseIdle();
  Finish(FetchResult::kOverdue);
}

bool Fetch::HandshakeMayFinish() const { return loop_.Now() - contact_->dialed < kLongestHandshake; }

bool Fetch::ConnectionSeemsDead() const {
  if (!contact_->reused || result_.timing.bytes > 0) return false;
  return contact_->stream->opening() ? !HandshakeMayFinish()
                                     : loop_.Now() - contact_.last_heard() >= kDeadConnectionAfter;
}

void Fetch::ReleaseConnection(FetchResult::Outcome outcome) {
  if (outcome == FetchResult::kDone && header_.wants_ack()) {
    contact_->writer.Add(wire::AckMessage(result_.timing.bytes, contact_->stream->since_arrival()));
    if (header_.ack_may_wait()) return contact_.GiveBack();
  }
  bool refused = outcome == FetchResult::kLacks || outcome == FetchResult::kNoLease ||
                 outcome == FetchResult::kBusy || outcome == FetchResult::kCrowded ||
                 outcome == FetchResult::kLoaded || outcome == FetchResult::kQueued;
  // A handshake is left to finish, or reads that cannot wait for one would start them for ever.
  bool unasked = contact_->stream->opening() && (outcome == FetchResult::kCancelled ||
                                                 (outcome == FetchResult::kOverdue && HandshakeMayFinish()));
  if (unasked) contact_->writer = {};
  if ((outcome == FetchResult::kDone || (refused && unchecked_bytes_ == 0) || unasked) &&
      contact_->writer.Flush(*contact_->stream) == wire::Progress::kDone) {
    contact_.GiveBack();
  }
}

void Fetch::Finish(FetchResult::Outcome outcome) {
  lifetime_.Renew();
  timer_->Cancel();
  if (contact_.open()) ReleaseConnection(outcome);
  contact_.Close();
  result_.outcome = outcome;
  std::exchange(done_, nullptr)(std::move(result_));
}

}  // namespace rangewell::transfer
