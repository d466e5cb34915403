#include "transfer/upload.h"

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

// Checksummed and then sent while still in the processor's cache. Other transfers get a turn in between.
constexpr size_t kBatchBytes = 256 * kKiB;

}  // namespace

Upload::Upload(ConnectionPool& pool, UploadRequest request, Done done)
    : loop_(pool.loop()),
      request_(std::move(request)),
      done_(std::move(done)),
      contact_(pool, request_.node),
      timer_(loop_.NewTimer()) {
  contact_.Open([this] { Begin(); });
  WatchForSilence();
}

void Upload::Begin() {
  buffers_ = {};
  queued_ = next_buffer_ = next_offset_ = 0;
  sealed_ = announced_ = false;
  window_.reset();
  contact_->stream->WhenWritable(lifetime_.Guard([this] { Send(); }));
  contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
  contact_->CheckOpened();
}

void Upload::Announce() {
  announced_at_ = loop_.Now();
  crosses_link_ = contact_->stream->crosses_link();
  LinkGauge& gauge = *request_.gauge;
  if (crosses_link_ && (gauge.TimeFor(request_.size) > LinkGauge::kBrief || gauge.ProbeDue(announced_at_)))
    window_.emplace(gauge, announced_at_);
  wire::Message message;
  wire::Write& write = *message.mutable_write();
  write.set_key(request_.key);
  wire::SetVersion(write.mutable_version(), request_.version);
  write.set_size(request_.size);
  write.set_time_left_us(wire::ToMicros(request_.deadline - loop_.Now()));
  write.set_windowed(window_.has_value());
  contact_->writer.Add(message);
}

// A stream that failed is readable, so Receive deals with that.
void Upload::Send() {
  io::Stream& stream = *contact_->stream;
  contact_->CheckOpened();
  if (!std::exchange(announced_, true)) Announce();
  wire::Progress progress = wire::Progress::kDone;
  if (sent() < request_.size) {
    size_t room = window_ ? window_->Room() : SIZE_MAX;
    if (room == 0) return;  // The next receipt brings it back here.
    if (buffers_.empty()) QueueMore();
    Time now = loop_.Now();
    io::Moved moved = contact_->writer.FlushBefore(stream, buffers_.next(room));
    if (moved.closed) return;
    if (window_) window_->Sent(moved.bytes, now);
    if (moved.bytes > 0) {
      buffers_.Consume(moved.bytes);
      contact_.Heard(loop_.Now());
      if (request_.on_progress) request_.on_progress();
    }
    if (sent() < request_.size) {
      if (moved.bytes == room) return;
      progress = wire::Progress::kWait;
    }
  }
  if (progress == wire::Progress::kDone) {
    if (!std::exchange(sealed_, true)) {
      wire::Message seal;
      seal.mutable_seal()->set_manifest(request_.manifest->Finish()->bytes());
      contact_->writer.Add(seal);
    }
    progress = contact_->writer.Flush(stream);
  }
  if (progress == wire::Progress::kWait) stream.WhenWritable(lifetime_.Guard([this] { Send(); }));
}

void Upload::QueueMore() {
  while (queued_ < request_.size && buffers_.bytes() < kBatchBytes &&
         buffers_.count() < io::Stream::kMaxBuffers) {
    ConstBuffer rest = request_.data[next_buffer_].subspan(next_offset_);
    size_t length = std::min(rest.size(), kBatchBytes - buffers_.bytes());
    buffers_.Add(rest.data(), length);
    queued_ += length;
    next_offset_ += length;
    if (length == rest.size()) {
      ++next_buffer_;
      next_offset_ = 0;
    }
  }
  request_.manifest->AdvanceTo(queued_);
}

void Upload::Receive() {
  wire::Message message;
  while (true) {
    switch (contact_->reader.Next(*contact_->stream, message)) {
      case wire::Progress::kWait:
        if (window_) Send();
        return contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
      case wire::Progress::kFailed:
        if (contact_.Reopen()) return Begin();
        return Finish(contact_->stream->denied() ? wire::DENIED : wire::UNAVAILABLE,
                      contact_->stream->error());
      case wire::Progress::kDone:
        if (message.has_verdict() && message.verdict().answer() == wire::OK) NoteDelivery();
        if (message.has_verdict()) return Finish(message.verdict().answer(), message.verdict().reason());
        contact_.Heard(loop_.Now());
        if (window_)
          window_->Received(message.receipt().bytes(),
                            wire::FromMicros(message.receipt().held_us()) + contact_->stream->since_arrival(),
                            contact_.last_heard());
        if (contact_->reader.has_buffered()) continue;
        contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
        if (window_) Send();
        return;
    }
  }
}

void Upload::NoteDelivery() {
  if (window_) return window_->Received(request_.size, 0s, loop_.Now());
  if (crosses_link_) request_.gauge->Saw(request_.size, loop_.Now() - announced_at_);
}

void Upload::WatchForSilence() {
  timer_->Set(contact_.last_heard() + request_.patience, [this] {
    contact_.CatchUp();
    auto silent = [this] { return loop_.Now() - contact_.last_heard() >= request_.patience; };
    // The silence may be ours: this thread could have been too busy to look.
    auto alive = lifetime_.Watch();
    if (contact_.open() && silent()) Receive();
    if (alive.expired()) return;
    if (!silent()) return WatchForSilence();
    contact_.CloseIdle();
    Finish(wire::UNAVAILABLE, "it stopped answering");
  });
}

void Upload::Finish(wire::Answer answer, const std::string& reason) {
  lifetime_.Renew();
  timer_->Cancel();
  window_.reset();
  if (answer != wire::OK) contact_.Close();
  std::exchange(done_, nullptr)(answer, reason);
}

void Upload::Release() {
  if (contact_.open() && !done_) contact_.GiveBack();
}

}  // namespace rangewell::transfer
