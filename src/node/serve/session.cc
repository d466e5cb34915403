#include "node/serve/session.h"

#include "node/serve/resize_request.h"
#include "node/serve/short_requests.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kFirstRequestWithin = 10s;
constexpr Duration kMaxIdleTime = 120s;    // Longer than clients keep a connection idle.
constexpr size_t kMaxKeptIdle = 2 * kKiB;  // For each direction. Node::Start counts on it.

}  // namespace

Session::Session(Worker& worker, uint64_t id, wire::Acceptor::Entrant entrant, io::Stream* local_socket)
    : worker_(worker),
      id_(id),
      stream_(std::move(entrant.stream)),
      peer_(*entrant.principal),
      local_socket_(local_socket),
      deadline_(loop().NewTimer()) {
  CloseAt(loop().Now() + kFirstRequestWithin);
  AwaitMessage();
}

void Session::AwaitMessage() {
  reader_.has_buffered() ? loop().Post(InTurn([this] { ReceiveMessage(); })) : AwaitInput();
}

// As InTurn would have it, but with nothing allocated unless the token must wait.
void Session::AwaitInput() {
  stream_->WhenReadable([this, cancellations = cancellations_] {
    if (cancellations != cancellations_) return;
    const auto receive = [this] { ReceiveMessage(); };
    if (!worker_.turns().RunNow(peer_.tenant, receive)) InTurn(receive)();
  });
}

void Session::ReceiveMessage() {
  wire::Request request;
  switch (reader_.Next(*stream_, peer_, request)) {
    case wire::Progress::kWait:
      return AwaitInput();
    case wire::Progress::kFailed:
      return handler_ != nullptr ? handler_->OnConnectionEnded() : Close();
    case wire::Progress::kDone:
      break;
  }
  if (handler_ != nullptr)
    return request.refused() ? handler_->OnForbiddenMessage(request) : handler_->OnMessage(request.message);
  if (!request.refused()) return Dispatch(request.message);
  if (request.type == wire::Message::kRead) return reads_.Refuse(request.refusal);
  Refuse(request.refusal, request.reason);
}

void Session::Dispatch(wire::Message& message) {
  writes_.ForgetLastWrite();
  if (peer_.is_tenant() && !std::exchange(limited_unsent_, true)) stream_->socket().LimitUnsent(kMaxUnsent);
  switch (message.body_case()) {
    case wire::Message::kRead:
      return message.read().viewer() != 0 ? views_.Start(message.read()) : reads_.Start(message.read());
    case wire::Message::kEndRead:
      worker_.store().EndLongRead(wire::VersionOf(message.end_read().version()),
                                  message.end_read().read_id());
      return BecomeIdle();
    case wire::Message::kWrite:
      return writes_.Start(message.write());
    case wire::Message::kSmallWrites:
      return writes_.Start(*message.mutable_small_writes());
    default:
      return Reply(AnswerShortRequest(message));
  }
}

wire::Message Session::AnswerShortRequest(const wire::Message& message) {
  Store& store = worker_.store();
  const wire::VersionId& asked_about = message.has_withdraw()  ? message.withdraw().version()
                                       : message.has_recheck() ? message.recheck().version()
                                                               : message.get_manifest();
  if (IsOfAnotherNamespace(store, wire::VersionOf(asked_about), peer_.grant))
    return wire::ResponseMessage(wire::MISS);
  switch (message.body_case()) {
    case wire::Message::kGetManifest:
      return AnswerGetManifest(store, worker_.traffic(), wire::VersionOf(asked_about), loop().Now());
    case wire::Message::kWithdraw:
      return AnswerWithdraw(store, wire::VersionOf(asked_about));
    case wire::Message::kRecheck:
      return AnswerRecheck(store, worker_.traffic(), message.recheck());
    case wire::Message::kWillKeep:
      return AnswerWillKeep(store, message.will_keep());
    case wire::Message::kResize:
      return AnswerResize(store, worker_.traffic().incarnation, message.resize());
    case wire::Message::kIdentify:
      return AnswerIdentify(worker_.traffic().incarnation);
    case wire::Message::kListSlabs:
      return local_socket_ != nullptr ? worker_.sharing().ListSlabs(peer_.grant)
                                      : wire::ResponseMessage(wire::UNAVAILABLE);
    default:
      return wire::ResponseMessage(wire::INVALID, "this is a node: a pool's address names meta servers");
  }
}

bool Session::remote() {
  if (!remote_) remote_ = stream_->socket().crosses_link();
  return *remote_;
}

// A stream that failed is readable, so whoever is reading it deals with that.
void Session::SendWhileReading() {
  if (writer_.Flush(*stream_) == wire::Progress::kWait) stream_->WhenWritable([this] { SendWhileReading(); });
}

// Closing now would reset the connection before the peer could read the reason.
void Session::Refuse(wire::Answer answer, std::string reason) {
  ++worker_.traffic().refusals[answer];
  writer_.Add(wire::ResponseMessage(answer, std::move(reason)));
  SendWhileReading();
  DiscardInput();
}

void Session::DiscardInput() {
  std::array<char, 16 * kKiB> scratch;
  iovec buffer{scratch.data(), scratch.size()};
  if (stream_->Read({&buffer, 1}).closed) return Close();
  stream_->WhenReadable(InTurn([this] { DiscardInput(); }));
}

// A peer that stops reading makes the node keep this memory until the deadline.
bool Session::Charge(size_t bytes) {
  if (bytes <= wire::kLargeFrameBytes) return true;
  charge_ = peer_.Buffers();
  return charge_.Grow(bytes);
}

void Session::Reply(const wire::Message& message) {
  if (!Charge(message.ByteSizeLong()))
    return Reply(wire::ResponseMessage(wire::BUSY, "too many large answers for this token are under way"));
  writer_.Add(message);
  FinishReply();
}

void Session::FinishReply() {
  switch (writer_.Flush(*stream_)) {
    case wire::Progress::kWait:
      return stream_->WhenWritable([this] { FinishReply(); });
    case wire::Progress::kFailed:
      return Close();
    case wire::Progress::kDone:
      return BecomeIdle();
  }
}

void Session::BecomeIdle() {
  if (handler_ != nullptr) std::exchange(handler_, nullptr)->OnEnd(/*closing=*/false);
  if (peer_.is_tenant()) {
    reader_.FreeBufferOver(kMaxKeptIdle);
    writer_.FreeBufferOver(kMaxKeptIdle);
  } else if (charge_.amount() > 0) {
    writer_.FreeBufferOver(0);
  }
  charge_.Release();
  idle_since_ = loop().Now();
  if (!std::exchange(timing_idleness_, true)) CloseOnceUnused();
  AwaitMessage();
}

// A request that is answered at once leaves the timer as it is.
void Session::CloseOnceUnused() {
  const Time unused = idle_since_ + kMaxIdleTime;
  loop().Now() >= unused ? Reset() : deadline_->Set(unused, [this] { CloseOnceUnused(); });
}

void Session::CancelDeadline() {
  timing_idleness_ = false;
  deadline_->Cancel();
}

void Session::CloseAt(Time deadline) {
  timing_idleness_ = false;
  deadline_->Set(deadline, [this] {
    if (handler_ != nullptr) ++worker_.traffic().overdue;
    Reset();
  });
}

void Session::CloseIfPreempted() {
  if (handler_ != nullptr) handler_->OnPreemption();
}

void Session::Reset() {
  stream_->socket().DiscardOnClose();
  Close();
}

void Session::Close() {
  if (handler_ != nullptr) handler_->OnEnd(/*closing=*/true);
  worker_.Close(*this);
}

}  // namespace rangewell::node
