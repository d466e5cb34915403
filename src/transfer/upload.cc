#include "transfer/upload.h"

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

// Checksummed and then sent while still in the processor's cache. Other transfers get a turn in between.
constexpr size_t kBatchBytes = 256 * kKiB;

}  // namespace

Upload::Upload(ConnectionPool& pool, UploadRequest request, Done done)
    : pool_(pool),
      loop_(pool.loop()),
      request_(std::move(request)),
      done_(std::move(done)),
      last_progress_(loop_.Now()),
      timer_(loop_.NewTimer()) {
  if (pool_.MustWait(request_.node)) {
    wait_.emplace(pool_, request_.node, [this](std::unique_ptr<Connection> connection) {
      last_progress_ =
          connection->stream->opening() ? std::max(last_progress_, wait_->last_heard()) : loop_.Now();
      Begin(std::move(connection));
    });
  } else {
    Begin(pool_.Take(request_.node));
  }
  WatchForSilence();
}

void Upload::Begin(std::unique_ptr<Connection> connection) {
  connection_ = std::move(connection);
  buffers_ = {};
  queued_ = next_buffer_ = next_offset_ = 0;
  sealed_ = announced_ = false;
  window_.reset();
  connection_->stream->WhenWritable(lifetime_.Guard([this] { Send(); }));
  connection_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
  connection_->CheckOpened();
}

void Upload::Announce() {
  announced_at_ = loop_.Now();
  crosses_link_ = connection_->stream->crosses_link();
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
  connection_->writer.Add(message);
}

// A stream that failed is readable, so Receive deals with that.
void Upload::Send() {
  io::Stream& stream = *connection_->stream;
  connection_->CheckOpened();
  if (!std::exchange(announced_, true)) Announce();
  wire::Progress progress = wire::Progress::kDone;
  if (sent() < request_.size) {
    size_t room = window_ ? window_->Room() : SIZE_MAX;
    if (room == 0) return;  // The next receipt brings it back here.
    if (buffers_.empty()) QueueMore();
    Time now = loop_.Now();
    io::Moved moved = connection_->writer.FlushBefore(stream, buffers_.next(room));
    if (moved.closed) return;
    if (window_) window_->Sent(moved.bytes, now);
    if (moved.bytes > 0) {
      buffers_.Consume(moved.bytes);
      last_progress_ = loop_.Now();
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
      connection_->writer.Add(seal);
    }
    progress = connection_->writer.Flush(stream);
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
    switch (connection_->reader.Next(*connection_->stream, message)) {
      case wire::Progress::kWait:
        if (window_) Send();
        return connection_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
      case wire::Progress::kFailed:
        if (connection_->reused) return Begin(pool_.TakeNew(request_.node));
        return Finish(connection_->stream->denied() ? wire::DENIED : wire::UNAVAILABLE,
                      connection_->stream->error());
      case wire::Progress::kDone:
        if (message.has_verdict() && message.verdict().answer() == wire::OK) NoteDelivery();
        if (message.has_verdict()) return Finish(message.verdict().answer(), message.verdict().reason());
        last_progress_ = loop_.Now();
        if (window_)
          window_->Received(
              message.receipt().bytes(),
              wire::FromMicros(message.receipt().held_us()) + connection_->stream->since_arrival(),
              last_progress_);
        if (connection_->reader.has_buffered()) continue;
        connection_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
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
  timer_->Set(last_progress_ + request_.patience, [this] {
    const Duration held_up = connection_ ? connection_->NewlyHeldUp() : wait_->NewlyHeldUp();
    last_progress_ = std::min(last_progress_ + held_up, loop_.Now());
    if (!connection_) last_progress_ = std::max(last_progress_, wait_->last_heard());
    auto silent = [this] { return loop_.Now() - last_progress_ >= request_.patience; };
    // The silence may be ours: this thread could have been too busy to look.
    auto alive = lifetime_.Watch();
    if (connection_ && silent()) Receive();
    if (alive.expired()) return;
    if (!silent()) return WatchForSilence();
    // If the node's machine lost power, its other idle connections are just as dead.
    pool_.CloseIdle(request_.node);
    Finish(wire::UNAVAILABLE, "it stopped answering");
  });
}

void Upload::Finish(wire::Answer answer, const std::string& reason) {
  lifetime_.Renew();
  timer_->Cancel();
  window_.reset();
  wait_.reset();
  if (answer != wire::OK) connection_.reset();
  std::exchange(done_, nullptr)(answer, reason);
}

void Upload::Release() {
  if (connection_ && !done_) pool_.GiveBack(std::move(connection_));
}

}  // namespace rangewell::transfer
