#include "transfer/jobs/upload.h"

#include <bit>

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

// Chunks end on multiples of a step that takes about this long to send. On a fast link the node then wakes,
// and sends an acknowledgement, once for each step instead of for each packet.
constexpr Duration kStepTime = 200us;
constexpr uint64_t kMinStep = 1 * kKiB;
// A put ends with its slowest upload, so the others lose nothing by keeping to its pace. But they must not
// pass for slow themselves. So one waits only this long in all, and a third of its time, and then copies for
// itself.
constexpr Duration kPatienceWithSiblings = 20ms;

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
  object_.emplace(transport::CallerMemory(loop_, request_.data_access, request_.deadline), request_.data,
                  request_.manifest);
  granted_ = acknowledged_ = 0;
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
  uint64_t step =
      framed() ? request_.size
               : std::clamp(std::bit_floor(dispatcher_.UploadedIn(kStepTime)), kMinStep, kMaxWriteStep);
  announced_at_ = loop_.Now();
  const bool remote = contact_->stream->socket().crosses_link();
  if (auto ring = std::move(request_.ring);
      ring && contact_->stream->HowToLend(request_.size, 1) == io::Lending::kToKernel) {
    step = std::min<uint64_t>(remote ? step : kMaxWriteStep, ring->max_step());
    object_->UseRing(std::move(ring),
                     [&loop = loop_, send = lifetime_.Guard([this] { Send(); })] { loop.Post(send); });
  }
  if (request_.size > 0 && remote) {
    contact_->stream->socket().MarkAsBackground(true);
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
  write.set_windowed(granted_ < request_.size || object_->in_ring());
  write.set_timed(job_.has_value());
  if (job_ || object_->in_ring()) write.set_step(static_cast<uint32_t>(step));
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
  contact_->CheckOpened();
  if (!std::exchange(announced_, true)) Announce();
  if (sent() < request_.size && !SendData()) return;
  if (!std::exchange(sealed_, true) && !framed()) {
    const Manifest* manifest = object_->FinishManifest();
    if (manifest == nullptr) return;
    wire::Message seal;
    seal.mutable_seal()->set_manifest(manifest->bytes());
    contact_->writer.Add(seal);
  }
  if (contact_->writer.Flush(*contact_->stream) == wire::Progress::kWait) SendWhenWritable();
}

void Upload::SendWhenWritable() {
  contact_->stream->WhenWritable(lifetime_.Guard([this] { Send(); }));
}

// Takes one step, and says whether all the bytes have gone. If not, something will bring it back to Send.
bool Upload::SendData() {
  using Step = transport::OutgoingObject::Step;
  const uint64_t before = sent();
  if (before == granted_) {  // The header goes now, or the node would hang up.
    if (request_.waits_for_credit && contact_->writer.Flush(*contact_->stream) == wire::Progress::kWait)
      SendWhenWritable();
    return false;
  }
  if (held_up_since_ != kNever) {
    held_up_ += loop_.Now() - std::exchange(held_up_since_, kNever);
    patience_->Cancel();
  }
  const Step step = contact_->transport->Send(*object_, granted_ - before);
  if (step == Step::kBroken || step == Step::kRevoked) return false;
  if (sent() > before) {
    contact_.Heard(loop_.Now());
    // A chunk is timed from its last byte, so that this thread's copying does not pass for a queue.
    for (Unacknowledged& chunk : chunks_) {
      if (chunk.permit.chunk.end <= sent() && !std::exchange(chunk.sent, true))
        chunk.timing.sent = loop_.Now();
    }
    if (request_.on_progress) request_.on_progress();
  }
  if (step == Step::kWaitForSibling) AwaitSibling();
  if (step == Step::kWait && sent() < granted_) SendWhenWritable();
  return sent() == request_.size;
}

void Upload::AwaitSibling() {
  held_up_since_ = loop_.Now();
  if (!patience_) patience_ = loop_.NewTimer();
  const Duration left = kPatienceWithSiblings + (held_up_since_ - announced_at_) / 3 - held_up_;
  patience_->Set(held_up_since_ + left, lifetime_.Guard([this] {
    if (getenv("RW_TELL")) fprintf(stderr, "LEFT at %.2f\n", 1.0 * sent() / request_.size);
    object_->LeaveRing();
    Send();
  }));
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
  object_->Acknowledged(acknowledged_);
  while (!chunks_.empty() && chunks_.front().permit.chunk.end <= acknowledged_) {
    auto [permit, reply, sent] = std::move(chunks_.front());
    chunks_.pop_front();
    reply.outcome = Reply::kDelivered;
    reply.bytes = permit.chunk.bytes;
    reply.first_byte = reply.last_byte = now;
    reply.first_held = reply.last_held =
        wire::FromMicros(ack.held_us()) + contact_->stream->socket().since_arrival();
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
  contact_->stream->socket().MarkAsBackground(false);
  contact_.GiveBack();
}

}  // namespace rangewell::transfer
