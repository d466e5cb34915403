#include "wire/channel.h"

#include "base/limits.h"
#include "wire/message_counts.h"

namespace rangewell::wire {
namespace {

constexpr size_t kMaxQueuedBytes = 128 * kMiB;
constexpr int kMessagesPerTurn = 64;

}  // namespace

Channel::Channel(io::Loop& loop, std::unique_ptr<io::Stream> stream, OnMessage on_message, OnClosed on_closed)
    : loop_(loop),
      stream_(std::move(stream)),
      on_request_(std::make_shared<OnRequest>(
          [on_message = std::move(on_message)](Request& request) { on_message(request.message); })),
      on_closed_(std::move(on_closed)),
      reader_(kLargeFrameBytes),
      last_heard_(loop.Now()),
      flush_timer_(loop.NewTimer()),
      silence_timer_(loop.NewTimer()) {
  stream_->WhenReadable([this] { Receive(); });
}

Channel::Channel(io::Loop& loop, Acceptor::Entrant entrant, FairQueue& clients, OnRequest on_request,
                 OnClosed on_closed)
    : Channel(loop, std::move(entrant.stream), nullptr, std::move(on_closed)) {
  peer_ = entrant.principal;
  clients_ = &clients;
  *on_request_ = std::move(on_request);
}

bool Channel::ReserveForAnswer(size_t bytes) {
  if (answers_.amount() == 0) answers_ = peer_->Buffers();
  return answers_.Grow(bytes);
}

void Channel::Send(const Message& message) {
  QueueDraft();
  Queue(message);
}

Message& Channel::Draft() {
  FlushSoon();
  return draft_;
}

void Channel::QueueDraft() {
  if (draft_.body_case() == Message::BODY_NOT_SET) return;
  Queue(draft_);
  draft_.Clear();
}

void Channel::Queue(const Message& message) {
  if (writer_.queued() > kMaxQueuedBytes) {
    flush_timer_->Set(loop_.Now(), [this] { Close("the peer does not read what it is sent"); });
    return;
  }
  const size_t queued = writer_.queued();
  writer_.Add(message);
  CountMessage(Direction::kSent, message.body_case(), writer_.queued() - queued);
  FlushSoon();
}

void Channel::FlushSoon() {
  if (!std::exchange(flushing_, true))
    flush_timer_->Set(loop_.Now(), [this] { InTurn(turns_, turns_as_, &Channel::Flush); });
}

void Channel::FlushLast() {
  QueueDraft();
  writer_.Flush(*stream_);
}

void Channel::Flush() {
  QueueDraft();
  if (writer_.queued() > kMaxQueuedBytes) return Close("the peer does not read what it is sent");
  switch (writer_.Flush(*stream_)) {
    case Progress::kDone:
      flushing_ = false;
      if (answers_.amount() > 0) writer_.FreeBufferOver(0);
      answers_.Release();
      if (std::exchange(paused_, false)) loop_.Post(lifetime_.Guard([this] { Receive(); }));
      return;
    case Progress::kWait:
      return stream_->WhenWritable(lifetime_.Guard([this] { Flush(); }));
    case Progress::kFailed:
      return Close(stream_->error());
  }
}

void Channel::InTurn(FairQueue* queue, uint64_t tenant, void (Channel::*step)()) {
  const auto work = [this, step] { (this->*step)(); };
  if (queue == nullptr) return work();
  if (!queue->RunNow(tenant, std::cref(work))) queue->Run(tenant, lifetime_.Guard(work));
}

void Channel::Receive() {
  if (closed_) return;
  from_client() ? InTurn(clients_, peer_->tenant, &Channel::ReceiveNow)
                : InTurn(turns_, turns_as_, &Channel::ReceiveNow);
}

void Channel::ReceiveNow() {
  auto alive = lifetime_.Watch();
  const auto on_request = on_request_;  // It may destroy the channel.
  Request request;
  const Time turn_ends =
      peer_ != nullptr ? loop_.Now() + (turns_ != nullptr ? turns_ : clients_)->slice() : kNever;
  for (int handled = 0; handled < kMessagesPerTurn && last_heard_ < turn_ends; ++handled) {
    paused_ = from_client() && writer_.queued() > kLargeFrameBytes;
    if (paused_) return;
    Progress progress =
        peer_ != nullptr ? reader_.Next(*stream_, *peer_, request) : reader_.Next(*stream_, request.message);
    if (progress == Progress::kFailed) {
      std::string error = stream_->error();
      return Close(error.empty() ? "a message from the peer was damaged or malformed" : error);
    }
    if (progress == Progress::kDone) {
      last_heard_ = loop_.Now();
      if (!request.refused())
        CountMessage(Direction::kReceived, request.message.body_case(), reader_.last_frame_bytes());
      (*on_request)(request);
      if (alive.expired()) return;
    }
    if (progress == Progress::kWait || !reader_.has_buffered()) {
      stream_->WhenReadable([this] { Receive(); });
      if (peer_ == nullptr || turns_ != nullptr || !flush_timer_->pending()) return;
      flush_timer_->Cancel();
      return Flush();
    }
  }
  loop_.Post(lifetime_.Guard([this] { Receive(); }));
}

void Channel::LimitSilence(Duration limit) {
  silence_limit_ = limit;
  silence_timer_->Set(last_heard_ + limit, [this] { CheckSilence(); });
}

void Channel::CheckSilence() {
  auto silent = [this] { return loop_.Now() - last_heard_ >= silence_limit_; };
  // The silence may be ours: this thread could have been too busy to look.
  auto alive = lifetime_.Watch();
  if (silent()) ReceiveNow();
  if (alive.expired()) return;
  if (silent()) return Close("the peer has been silent");
  LimitSilence(silence_limit_);
}

void Channel::Close(const std::string& why) {
  if (!on_closed_) return;
  lifetime_.Renew();
  closed_ = flushing_ = true;
  flush_timer_->Cancel();
  silence_timer_->Cancel();
  stream_->socket().DiscardOnClose();
  std::exchange(on_closed_, nullptr)(why);
}

}  // namespace rangewell::wire
