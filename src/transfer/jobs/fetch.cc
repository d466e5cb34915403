#include "transfer/jobs/fetch.h"

#include <absl/container/inlined_vector.h>

#include "base/limits.h"
#include "base/read_trace.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

// After this much, the loop's other transfers get a turn.
constexpr size_t kBytesPerTurn = 1 * kMiB;
// If a node's machine lost power, all idle connections to it are dead, and each would cost another wait. A
// shorter silence than this may be mere load, which new connections would add to.
constexpr Duration kDeadConnectionAfter = 200ms;
// After a cut, a new connection gets through sooner than one that TCP has been retrying for longer than this.
constexpr Duration kLongestHandshake = 1s;
constexpr Duration kTimerPrecision = 1ms;

void AskFor(const Version& version, std::span<const Piece> pieces, wire::Read& read) {
  absl::InlinedVector<Extent, 128> extents;
  for (const Piece& piece : pieces) {
    if (!extents.empty() && extents.back().end() == piece.offset) {
      extents.back().length += piece.length;
    } else {
      extents.push_back({piece.offset, piece.length});
    }
  }
  wire::SetVersion(read.mutable_version(), version);
  read.clear_patterns();
  wire::EncodeExtents(extents, read);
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
    case wire::UNAVAILABLE:
      return {FetchResult::kNotShared, ""};
    default:
      return {FetchResult::kBroken, "it did not understand the request"};
  }
}

}  // namespace

wire::Read ReadOf(const Version& version, std::span<const Piece> pieces) {
  wire::Read read;
  AskFor(version, pieces, read);
  return read;
}

Fetch::Fetch(ConnectionPool& pool, FetchRequest request, std::function<void(FetchResult)> done)
    : loop_(pool.loop()),
      request_(std::move(request)),
      done_(std::move(done)),
      contact_(pool, std::move(request_.node)),
      chunk_({.manifest = *request_.manifest,
              .pieces = request_.pieces,
              .memory = {loop_, request_.access, request_.deadline, request_.call_bytes},
              .view = request_.view,
              .on_residue = std::move(request_.on_residue)}),
      timer_(loop_.NewTimer()) {
  contact_.Heard(began_ = loop_.Now());
  CheckAt(request_.check_at);
  TraceRead(request_.access, ReadPhase::kSending);
  contact_.Open([this] { Ask(); });
  if (!asked_) TraceRead(request_.access, ReadPhase::kConnect);
}

void Fetch::Ask() {
  if (request_.view != nullptr && !contact_->transport->maps_memory()) {
    contact_.GiveBack();
    return timer_->Set(loop_.Now(), [this] { Finish(FetchResult::kNotShared); });
  }
  shaking_hands_ = asked_ = awaits_input_ = awaits_room_ = false;
  static thread_local wire::Message message;  // Kept for its memory, so every field is set each time.
  wire::Read& read = *message.mutable_read();
  AskFor(request_.version, request_.pieces, read);
  read.set_read_id(request_.read_id);
  read.set_counted(request_.counted);
  read.set_long_read(request_.long_read);
  read.set_read_bytes(request_.read_bytes);
  read.set_max_delay_us(wire::ToMicros(request_.max_delay));
  read.set_copy(request_.copy);
  read.set_insist(request_.insist);
  read.set_relay_depth(request_.relay_depth);
  read.set_accept_expired(request_.accept_expired);
  read.set_will_confirm(request_.will_confirm);
  read.set_viewer(request_.viewer);
  read.set_time_left_us(wire::ToMicros(request_.deadline - loop_.Now()));
  contact_->writer.Add(message);
  SendAndWait();
}

// A stream that failed is readable, so Receive deals with that.
void Fetch::SendAndWait() {
  if (contact_->writer.Flush(*contact_->stream) == wire::Progress::kWait) {
    awaits_room_ = true;
    contact_->stream->WhenWritable([this] {
      awaits_room_ = false;
      SendAndWait();
    });
  } else {
    if (!std::exchange(asked_, true)) result_.timing.sent = loop_.Now();
    TraceRead(request_.access, chunk_.bytes() == 0 ? ReadPhase::kNode : ReadPhase::kLink);
    awaits_input_ = true;
    contact_->stream->WhenReadable([this] {
      awaits_input_ = false;
      Receive();
    });
    contact_->CheckOpened();
  }
  if (std::exchange(shaking_hands_, contact_->stream->opening()) && !shaking_hands_ &&
      contact_->writer.queued() == 0)
    contact_.ShookHands(loop_.Now());
}

bool Fetch::Receive() {
  using Step = transport::Transport::Progress;
  const Time woke = loop_.Now();
  if (chunk_.bytes() == 0) {
    result_.timing.first_byte = woke;
    opening_took_ = contact_.last_heard() - began_;
  }
  Step step = Step::kMore;
  for (const uint64_t end = chunk_.bytes() + kBytesPerTurn; step == Step::kMore && chunk_.bytes() < end;) {
    step = contact_->transport->Receive(chunk_);
    if (step == Step::kRevoked) return true;
    if (chunk_.bytes() > result_.timing.bytes) NoteArrival(woke);
    if (chunk_.verified_to() == result_.verified_to) continue;
    result_.verified_to = chunk_.verified_to();
    if (request_.on_verified) request_.on_verified(result_.verified_to);
  }
  if (step == Step::kBroken && result_.timing.bytes == 0 && contact_.Reopen()) return Ask(), true;
  if (step == Step::kMore || step == Step::kWait) return SendAndWait(), true;
  step == Step::kEnded ? Ended() : Broke();
  return false;
}

void Fetch::NoteArrival(Time woke) {
  Reply& timing = result_.timing;
  const Time now = loop_.Now();
  const Duration held = contact_->stream->socket().since_arrival();
  TraceRead(request_.access, ReadPhase::kUnnoticed, held);
  TraceRead(request_.access, ReadPhase::kChecking, now - woke);
  if (timing.bytes == 0) timing.first_held = held - (now - timing.first_byte);
  timing.bytes = chunk_.bytes();
  timing.last_byte = now;
  timing.last_held = held;
  timing.advanced = chunk_.has_passed_a_check();
  contact_.Heard(now);
  result_.header = chunk_.header();
}

void Fetch::Ended() {
  if (chunk_.nonsense() != nullptr) {
    result_.error = chunk_.nonsense();
    return Finish(FetchResult::kBroken);
  }
  if (chunk_.damaged_part()) {
    result_.failed_part = *chunk_.damaged_part();
    return Finish(FetchResult::kCorrupt);
  }
  if (result_.header->answer == wire::OK) return Finish(FetchResult::kDone);
  const auto [outcome, error] = RefusalOf(result_.header->answer);
  result_.error = error;
  Finish(outcome);
}

void Fetch::Broke() {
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
  if (contact_.open() && contact_->writer.queued() == 0 && !Receive()) return;
  if (result_.timing.bytes == 0) opening_took_ = contact_.last_heard() - began_;
  const Decision decision = request_.on_late({.bytes = result_.timing.bytes,
                                              .last_byte = contact_.last_heard(),
                                              .excused = opening_took_ + held_up_,
                                              .filling = result_.header && result_.header->filling()});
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
  if (outcome == FetchResult::kDone && result_.header->wants_ack() && !result_.header->to_be_confirmed()) {
    contact_->writer.Add(wire::AckMessage(result_.timing.bytes, contact_->stream->socket().since_arrival()));
    if (result_.header->ack_may_wait()) return contact_.GiveBack();
  }
  bool refused = outcome == FetchResult::kLacks || outcome == FetchResult::kNoLease ||
                 outcome == FetchResult::kBusy || outcome == FetchResult::kCrowded ||
                 outcome == FetchResult::kLoaded || outcome == FetchResult::kQueued ||
                 outcome == FetchResult::kNotShared;
  // A handshake is left to finish, or reads that cannot wait for one would start them for ever.
  bool unasked = contact_->stream->opening() && (outcome == FetchResult::kCancelled ||
                                                 (outcome == FetchResult::kOverdue && HandshakeMayFinish()));
  if (unasked) contact_->writer = {};
  if ((outcome == FetchResult::kDone || refused || unasked) &&
      contact_->writer.Flush(*contact_->stream) == wire::Progress::kDone) {
    contact_.GiveBack();
  }
}

void Fetch::EndView() { ReleaseConnection(FetchResult::kDone); }

void Fetch::Finish(FetchResult::Outcome outcome) {
  if (contact_.open() && awaits_input_) contact_->stream->WhenReadable([] {});
  if (contact_.open() && awaits_room_) contact_->stream->WhenWritable([] {});
  timer_->Cancel();
  if (request_.view == nullptr || outcome != FetchResult::kDone) {
    if (contact_.open()) ReleaseConnection(outcome);
    contact_.Close();
  }
  result_.outcome = outcome;
  std::exchange(done_, nullptr)(std::move(result_));
}

}  // namespace rangewell::transfer
