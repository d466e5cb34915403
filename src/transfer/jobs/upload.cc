#include "transfer/jobs/upload.h"

#include <bit>

#include "base/limits.h"
#include "transfer/jobs/step.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

// Checksummed and then sent while still in the processor's cache. Other transfers get a turn in between.
constexpr size_t kBatchBytes = 512 * kKiB;
constexpr size_t kCopiedBatchBytes = 128 * kKiB;  // Each upload keeps one in memory.
// Chunks end on multiples of a step that takes about this long to send. On a fast link the node then wakes,
// and sends an acknowledgement, once for each step instead of for each packet.
constexpr Duration kStepTime = 200us;
constexpr uint64_t kMinStep = 1 * kKiB;

}  // namespace

Upload::Upload(ConnectionPool& pool, Dispatcher& dispatcher, UploadRequest request, Done done)
    : loop_(pool.loop()),
      dispatcher_(dispatcher),
      request_(std::move(request)),
      done_(std::move(done)),
      contact_(pool, request_.node),
      whole_{0, request_.size},
      check_timer_(loop_.NewTimer()),
      timer_(loop_.NewTimer()) {
  contact_.Open([this] { Begin(); });
  WatchForSilence();
}

void Upload::Begin() {
  buffers_ = {};
  queued_ = next_buffer_ = next_offset_ = granted_ = acknowledged_ = 0;
  sealed_ = announced_ = false;
  lifetime_.Renew();
  job_.reset();
  chunks_.clear();
  check_timer_->Cancel();
  WatchForSilence();
  contact_->stream->WhenWritable(lifetime_.Guard([this] { Send(); }));
  contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
}

void Upload::Announce() {
  // A node acknowledges no part of a frame, so that is one chunk.
  const uint64_t step =
      framed() ? request_.size
               : std::clamp(std::bit_floor(dispatcher_.UploadedIn(kStepTime)), kMinStep, kMaxWriteStep);
  if (request_.size > 0 && contact_->stream->crosses_link()) {
    contact_->stream->MarkAsBackground(true);
    const JobSpec spec{.pieces = {&whole_, 1},
                       .bytes = request_.size,
                       .alignment = step,
                       .kind = JobKind::kUpload,
                       .deadline = request_.deadline};
    job_.emplace(dispatcher_, spec, loop_, lifetime_.Guard([this](Dispatcher::Orders orders) {
      Obey(std::move(orders));
      Send();
    }));
    const Provider node{request_.node};
    Obey(job_->SetSources({&node, 1}));
  } else {
    granted_ = request_.size;
  }
  if (framed()) return;
  wire::Message message;
  wire::Write& write = *message.mutable_write();
  write.set_key(request_.key);
  wire::SetVersion(write.mutable_version(), request_.version);
  write.set_size(request_.size);
  write.set_time_left_us(wire::ToMicros(request_.deadline - loop_.Now()));
  write.set_windowed(granted_ < request_.size);
  write.set_timed(job_.has_value());
  if (job_) write.set_step(static_cast<uint32_t>(step));
  contact_->writer.Add(message);
}

// Grants for one job come in the order of their offsets, but one that was posted may be overtaken.
void Upload::Obey(Dispatcher::Orders orders) {
  // Its silence counts from now.
  if (chunks_.empty() && !orders.permits.empty()) contact_.Heard(loop_.Now());
  for (Permit& permit : orders.permits) {
    const auto begins = [](const Unacknowledged& chunk) { return chunk.permit.chunk.begin; };
    const auto place = std::ranges::upper_bound(chunks_, permit.chunk.begin, {}, begins);
    chunks_.insert(place, {std::move(permit)});
  }
  for (const Unacknowledged& chunk : chunks_) {
    if (chunk.permit.chunk.begin == granted_) granted_ = chunk.permit.chunk.end;
  }
  if (!chunks_.empty() && !check_timer_->pending() && request_.on_overdue)
    CheckAt(chunks_.front().permit.check_at);
}

// A stream that failed is readable, so Receive deals with that.
void Upload::Send() {
  if (request_.data_access != nullptr && request_.data_access->revoked())
    return;  // It is about to be destroyed.
  io::Stream& stream = *contact_->stream;
  contact_->CheckOpened();
  if (!std::exchange(announced_, true)) Announce();
  wire::Progress progress = wire::Progress::kDone;
  if (sent() < request_.size) {
    const size_t room = granted_ - sent();
    if (room == 0) {  // The next grant brings it back here. The header goes now, or the node would hang up.
      if (request_.waits_for_credit && contact_->writer.Flush(stream) == wire::Progress::kWait)
        stream.WhenWritable(lifetime_.Guard([this] { Send(); }));
      return;
    }
    const std::optional<io::Moved> moved = SendData(room);
    if (!moved || moved->closed) return;
    if (moved->bytes > 0) {
      buffers_.Consume(moved->bytes);
      contact_.Heard(loop_.Now());
      // A chunk is timed from its last byte, so that this thread's copying does not pass for a queue.
      for (Unacknowledged& chunk : chunks_) {
        if (chunk.permit.chunk.end <= sent() && !std::exchange(chunk.sent, true))
          chunk.timing.sent = loop_.Now();
      }
      if (request_.on_progress) request_.on_progress();
    }
    if (sent() < request_.size) {
      if (moved->bytes == room) return;
      progress = wire::Progress::kWait;
    }
  }
  if (progress == wire::Progress::kDone) {
    if (!std::exchange(sealed_, true) && !framed()) {
      const Revocable::Use use(request_.data_access);  // The checksums may have some way to catch up.
      if (!use) return;
      wire::Message seal;
      seal.mutable_seal()->set_manifest(request_.manifest->Finish()->bytes());
      contact_->writer.Add(seal);
    }
    progress = contact_->writer.Flush(stream);
  }
  if (progress == wire::Progress::kWait) stream.WhenWritable(lifetime_.Guard([this] { Send(); }));
}

// Null if the data may no longer be read.
std::optional<io::Moved> Upload::SendData(size_t most) {
  io::KernelCopier* const copier = PrepareStep(loop_, request_.data_access, request_.deadline);
  const bool new_batch = buffers_.empty();
  if (new_batch) {
    QueueMore(copier != nullptr ? kCopiedBatchBytes : kBatchBytes);
    copy_.resize(copier != nullptr ? buffers_.bytes() : 0);
    if (copier != nullptr && !CopyBatch(*copier)) return std::nullopt;
  }
  const Revocable::Use use(copy_.empty() ? request_.data_access : nullptr);
  if (!use) return std::nullopt;
  if (new_batch && copy_.empty() && !framed()) request_.manifest->AdvanceTo(queued_);
  return contact_->writer.FlushBefore(*contact_->stream, buffers_.next(most));
}

bool Upload::CopyBatch(io::KernelCopier& copier) {
  if (!copier.Gather(buffers_.next(), copy_, *request_.data_access)) return false;
  buffers_ = {};
  buffers_.Add(copy_.data(), copy_.size());
  if (request_.manifest->AdvanceThrough(sent(), copy_)) return true;
  const Revocable::Use use(request_.data_access);
  if (use) request_.manifest->AdvanceTo(queued_);
  return static_cast<bool>(use);
}

void Upload::QueueMore(size_t most) {
  while (queued_ < request_.size && buffers_.bytes() < most && buffers_.count() < io::Stream::kMaxBuffers) {
    ConstBuffer rest = request_.data[next_buffer_].subspan(next_offset_);
    size_t length = std::min(rest.size(), most - buffers_.bytes());
    buffers_.Add(rest.data(), length);
    queued_ += length;
    next_offset_ += length;
    if (length == rest.size()) {
      ++next_buffer_;
      next_offset_ = 0;
    }
  }
}

void Upload::Receive() {
  wire::Message message;
  while (true) {
    switch (contact_->reader.Next(*contact_->stream, message)) {
      case wire::Progress::kWait:
        if (announced_ && !sealed_) Send();
        return contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
      case wire::Progress::kFailed:
        if (contact_.Reopen()) return Begin();
        return Fail(contact_->stream->denied() ? wire::DENIED : wire::UNAVAILABLE, contact_->stream->error());
      case wire::Progress::kDone:
        if (message.has_response()) return Finish(message.response());
        Acknowledged(message.ack());
        if (contact_->reader.has_buffered()) continue;
        contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
        if (announced_ && !sealed_) Send();
        return;
    }
  }
}

void Upload::Acknowledged(const wire::Ack& ack) {
  const Time now = loop_.Now();
  contact_.Heard(now);
  acknowledged_ = framed() ? sent() : std::clamp(ack.bytes(), acknowledged_, sent());
  while (!chunks_.empty() && chunks_.front().permit.chunk.end <= acknowledged_) {
    auto [permit, reply, sent] = std::move(chunks_.front());
    chunks_.pop_front();
    reply.outcome = Reply::kDelivered;
    reply.bytes = permit.chunk.bytes;
    reply.first_byte = reply.last_byte = now;
    reply.first_held = reply.last_held = wire::FromMicros(ack.held_us()) + contact_->stream->since_arrival();
    Obey(job_->OnReply(permit.id, reply));
  }
}

void Upload::CheckAt(Time when) {
  check_timer_->Set(when, [this, when] {
    const Duration held_up = loop_.Now() - when;
    const auto alive = lifetime_.Watch();
    Receive();
    if (alive.expired() || chunks_.empty()) return;
    const Permit& oldest = chunks_.front().permit;
    const Decision decision =
        job_->OnTick(oldest.id, {.bytes = acknowledged_ - std::min(acknowledged_, oldest.chunk.begin),
                                 .last_byte = contact_.last_heard(),
                                 .excused = held_up});
    if (!decision.abort) return CheckAt(decision.check_at);
    check_timer_->Cancel();
    std::exchange(request_.on_overdue, nullptr)();
  });
}

void Upload::WatchForSilence() {
  timer_->Set(contact_.last_heard() + request_.idle_timeout, [this] {
    contact_.CatchUp();
    // A node that has been sent nothing more, for lack of this process's own credit, has nothing to answer.
    if (job_ && chunks_.empty() && granted_ < request_.size) {
      if (!request_.waits_for_credit) return Fail(wire::RETRY, "this client had no credit for it");
      contact_.Heard(loop_.Now());
    }
    auto silent = [this] { return loop_.Now() - contact_.last_heard() >= request_.idle_timeout; };
    // The silence may be ours: this thread could have been too busy to look.
    auto alive = lifetime_.Watch();
    if (contact_.open() && silent()) Receive();
    if (alive.expired()) return;
    if (!silent()) return WatchForSilence();
    contact_.CloseIdle();
    Fail(wire::UNAVAILABLE, "it stopped answering");
  });
}

void Upload::Fail(wire::Answer answer, std::string reason) {
  Finish(wire::ResponseMessage(answer, std::move(reason)).response());
}

void Upload::Finish(const wire::Response& response) {
  lifetime_.Renew();
  timer_->Cancel();
  check_timer_->Cancel();
  job_.reset();
  if (response.answer() != wire::OK) contact_.Close();
  std::exchange(done_, nullptr)(response);
}

void Upload::Release() {
  if (!contact_.open() || done_) return;
  contact_->stream->MarkAsBackground(false);
  contact_.GiveBack();
}

}  // namespace rangewell::transfer
