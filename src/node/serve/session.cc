#include "node/serve/session.h"

#include "node/serve/short_requests.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kFirstRequestWithin = 10s;
constexpr Duration kMaxIdleTime = 120s;  // Longer than clients keep a connection idle.
constexpr Duration kAckInterval = 50ms;
constexpr uint64_t kLargestPacket = 64 * kKiB;  // As the kernel joins them.
// An acknowledgement that travels alone costs about as much as sending 100 KB, which matters only beside a
// short answer.
constexpr uint64_t kPromptAckFrom = 1 * kMiB;
// What an answer keeps in the socket and in TLS, more or less, if its reader stalls.
constexpr size_t kMaxUnsent = 64 * kKiB;
constexpr size_t kStalledAnswerBytes = 2 * kMaxUnsent;
constexpr size_t kMaxKeptIdle = 2 * kKiB;  // For each direction. Node::Start counts on it.
constexpr char kNoRoom[] = "its memory is taken by transfers under way";

}  // namespace

Session::Session(Worker& worker, uint64_t id, wire::Acceptor::Entrant entrant, std::optional<Local> local)
    : worker_(worker),
      loop_(worker.loop()),
      id_(id),
      stream_(std::move(entrant.stream)),
      peer_(*entrant.principal),
      local_(local),
      deadline_(loop_.NewTimer()) {
  CloseAt(loop_.Now() + kFirstRequestWithin);
  AwaitMessage();
}

Session::~Session() {
  if (!written_.expired()) worker_.store().Withdraw(written_version_, written_);
}

io::Callback Session::InTurn(void (Session::*step)()) {
  return lifetime_.Guard([this, step] {
    worker_.turns().Run(peer_.tenant, lifetime_.Guard([this, step] { (this->*step)(); }));
  });
}

void Session::AwaitMessage() {
  io::Callback receive = InTurn(&Session::ReceiveMessage);
  reader_.has_buffered() ? loop_.Post(std::move(receive)) : stream_->WhenReadable(std::move(receive));
}

void Session::ReceiveMessage() {
  wire::Request request;
  switch (reader_.Next(*stream_, peer_, request)) {
    case wire::Progress::kWait:
      return stream_->WhenReadable(InTurn(&Session::ReceiveMessage));
    case wire::Progress::kFailed:
      return view_ && stream_->denied() ? AwaitEndOfView() : Close();
    case wire::Progress::kDone:
      return request.refused() ? RefuseRequest(request) : Handle(request.message);
  }
}

void Session::Handle(wire::Message& message) {
  if (write_) return message.has_seal() ? Seal(*message.mutable_seal()) : Close();
  if (answer_) return message.has_ack() ? Received(message.ack()) : Close();
  written_.reset();
  if (peer_.is_tenant() && !std::exchange(limited_unsent_, true)) stream_->LimitUnsent(kMaxUnsent);
  const wire::VersionId& asked_about = message.has_withdraw()  ? message.withdraw().version()
                                       : message.has_recheck() ? message.recheck().version()
                                                               : message.get_manifest();
  if (!message.has_read() && !message.has_write() &&
      IsOfAnotherNamespace(worker_.store(), wire::VersionOf(asked_about), peer_.grant))
    return Reply(wire::ResponseMessage(wire::MISS));
  switch (message.body_case()) {
    case wire::Message::kRead:
      return StartRead(message.read());
    case wire::Message::kWrite:
      return StartWrite(message.write());
    case wire::Message::kGetManifest:
      return Reply(AnswerGetManifest(worker_.store(), worker_.traffic(),
                                     wire::VersionOf(message.get_manifest()), loop_.Now()));
    case wire::Message::kWithdraw:
      return Reply(AnswerWithdraw(worker_.store(), wire::VersionOf(message.withdraw().version())));
    case wire::Message::kRecheck:
      return Reply(AnswerRecheck(worker_.store(), worker_.traffic(), message.recheck()));
    case wire::Message::kWillKeep:
      return Reply(AnswerWillKeep(worker_.store(), message.will_keep()));
    case wire::Message::kIdentify:
      return Reply(AnswerIdentify(worker_.traffic().incarnation));
    case wire::Message::kListSlabs:
      return Reply(local_ ? worker_.sharing().ListSlabs(peer_.grant)
                          : wire::ResponseMessage(wire::UNAVAILABLE));
    default:
      return Reply(
          wire::ResponseMessage(wire::INVALID, "this is a node: a pool's address names meta servers"));
  }
}

void Session::RefuseRequest(const wire::Request& request) {
  if (answer_) return Close();
  if (request.type == wire::Message::kRead && !write_) return RefuseRead(request.refusal);
  Refuse(request.refusal, request.reason);
}

void Session::StartRead(const wire::Read& read) {
  Time now = loop_.Now();
  const Duration time_left = wire::FromMicros(read.time_left_us());
  CloseAt(now + time_left);
  // The reader has already given up on a request that waited this long for a processor.
  if (stream_->since_arrival() >= time_left) return RefuseRead(wire::BUSY);
  Version version = wire::VersionOf(read.version());
  // A node that makes a copy needs a lease of its own to serve that.
  const wire::Answer lease =
      read.copy() || read.accept_expired() ? wire::OK : CheckLease(worker_.store(), version, now);
  if (lease != wire::OK)
    return RefuseRead(IsOfAnotherNamespace(worker_.store(), version, peer_.grant) ? wire::MISS : lease);
  // A read counts once, however many requests it makes. A repair is no use of the object, since it copies
  // that whether or not anybody wants it.
  RecentReads& recent_reads = worker_.egress().reads();
  const bool for_repair = read.copy() && read.relay_depth() == 0;
  stream_->MarkAsBackground(for_repair);
  Pin replica = for_repair ? worker_.store().Peek(version)
                           : worker_.store().Use(version, !recent_reads.Contains(read.read_id()));
  auto relay = replica ? nullptr : worker_.store().relays().Peek(version);
  if (relay && read.relay_depth() != 0 && read.relay_depth() <= relay->options().depth) relay.reset();
  if (!replica && !relay) return RefuseRead(wire::MISS);
  if (!peer_.grant.AllowsReadingIn(replica ? replica->name_space() : NamespaceOf(relay->options().key)))
    return RefuseRead(wire::MISS);
  auto extents = wire::DecodeExtents(read, replica ? replica->size() : relay->parts().object_size());
  if (!extents) return RefuseRead(wire::INVALID);
  const uint64_t bytes = BytesIn(*extents);
  const size_t if_stalled = bytes > kMaxUnsent && !local_ ? kStalledAnswerBytes : 0;
  if (!Charge(extents->capacity() * sizeof(Extent) + if_stalled)) return RefuseRead(wire::BUSY);
  if (read.viewer() != 0) {
    if (auto refusal = OpenView(read.viewer(), replica.get())) return RefuseRead(*refusal);
  }

  wire::ReadHeader header{.answer = wire::OK};
  if (remote()) {
    transfer_.emplace(worker_.egress(), read, bytes);
    if (transfer_->answer() != wire::OK) return RefuseRead(transfer_->answer());
    if (transfer_->hot()) header.flags |= wire::ReadHeader::kHot;
  } else {
    recent_reads.Add(read.read_id());
  }
  sending_ = replica.get();
  if (replica) preemptions_before_ = replica->preemptions();
  std::unique_ptr<SpanSource> source =
      relay ? SupplyFrom(std::move(relay), read, *extents, header) : SpanSource::Of(std::move(replica));
  if (!source) return RefuseRead(read.insist() ? wire::MISS : wire::LOADED);
  if ((view_ || WorthLending(*extents, *stream_)) && !header.filling() && source->MayLend())
    header.flags |= wire::ReadHeader::kLent;
  if (header.lent() || (transfer_ && transfer_->wants_ack())) header.flags |= wire::ReadHeader::kWantsAck;
  if (header.lent() && !transfer_ && !view_ && bytes < kPromptAckFrom)
    header.flags |= wire::ReadHeader::kAckMayWait;
  ++worker_.traffic().reads;
  began_ = now;
  worker_.traffic().bytes_read += bytes;
  answer_ = std::make_unique<ReadAnswer>(header, std::move(source), std::move(*extents));
  SendAnswer();
}

// Null if the relay has no room for what it lacks, or the reader is sooner served elsewhere.
std::unique_ptr<SpanSource> Session::SupplyFrom(std::shared_ptr<Relay> relay, const wire::Read& read,
                                                std::span<const Extent> extents, wire::ReadHeader& header) {
  const Time now = loop_.Now();
  std::optional<Relay::Supply> supply =
      relay->Want(extents, read.insist() ? kNever : now - RelayCache::kIdleAfter);
  if (!supply) return nullptr;
  if (supply->bytes_to_come > 0) {
    // A pull gives way to reads, so it is worth waiting only for the last of one, and only on this host.
    if (!read.insist() && (remote() || supply->bytes_to_come > BytesIn(extents) / 4)) return nullptr;
    header.flags |= wire::ReadHeader::kFilling;
  }
  worker_.store().relays().NoteUse(relay->options().version, now);
  ++worker_.traffic().relay_reads;
  return SpanSource::Of(std::move(relay), std::move(*supply));
}

// Gives a reason if it cannot.
std::optional<wire::Answer> Session::OpenView(uint64_t viewer, const StoredObject* replica) {
  if (!local_ || replica == nullptr || !replica->MayLend()) return wire::UNAVAILABLE;
  view_ = worker_.sharing().AdmitView(peer_.tenant, viewer, *replica);
  return view_ ? std::nullopt : std::optional(wire::BUSY);
}

// The token has been revoked, but a device may still be copying. A client with a view sends nothing until it
// has finished.
void Session::AwaitEndOfView() {
  char byte = 0;
  iovec buffer{&byte, 1};
  const io::Moved moved = local_->socket->Read({&buffer, 1});
  if (moved.bytes > 0 || moved.closed) return Close();
  local_->socket->WhenReadable([this] { AwaitEndOfView(); });
}

void Session::RefuseRead(wire::Answer answer) {
  transfer_.reset();
  view_.reset();
  sending_ = nullptr;
  ++worker_.traffic().refusals[answer];
  answer_ = std::make_unique<ReadAnswer>(wire::ReadHeader{.answer = static_cast<uint8_t>(answer)});
  SendAnswer();
}

void Session::Received(const wire::Ack& ack) {
  if (!answer_->sent()) return Close();
  if (transfer_ && !answer_->header().filling()) transfer_->Delivered(wire::FromMicros(ack.held_us()));
  BecomeIdle();
}

// Whether its bytes use this host's link.
bool Session::remote() {
  if (!remote_) remote_ = stream_->crosses_link();
  return *remote_;
}

void Session::SendAnswer() {
  if (transfer_) transfer_->Sent(loop_.Now());
  switch (answer_->Send(*stream_)) {
    case wire::Progress::kWait:
      return answer_->WhenSendable(loop_, *stream_, InTurn(&Session::SendAnswer));
    case wire::Progress::kFailed:
      return Close();
    case wire::Progress::kDone:
      if (view_) deadline_->Cancel();
      if (view_ || answer_->header().ack_may_wait()) CountWait();
      return answer_->header().wants_ack() ? AwaitMessage() : BecomeIdle();
  }
}

void Session::StartWrite(const wire::Write& write) {
  Time deadline = loop_.Now() + wire::FromMicros(write.time_left_us());
  CloseAt(deadline);
  Store& store = worker_.store();
  if (!IsQualifiedKey(write.key()) || write.size() > std::min(store.capacity(), kMaxObjectBytes)) {
    return Refuse(wire::INVALID, "the key is malformed, or the object is larger than the node");
  }
  written_version_ = wire::VersionOf(write.version());
  if (store.draining()) return Refuse(wire::BUSY, "it is being drained");
  if (!worker_.sharing().ViewsLeaveRoomFor(write.size()))
    return Refuse(wire::BUSY, "views hold too much of its memory for an object of this size");
  Pin object = store.Begin(write.key(), written_version_, write.size());
  if (!object) return Refuse(wire::BUSY, kNoRoom);
  written_ = object;
  worker_.WithdrawAt(deadline, written_version_, written_);
  write_ = std::make_unique<IncomingWrite>(store, written_version_, std::move(object));
  // Even a writer with no window needs signs of life, since its kernel may take the bytes long before we do.
  ack_interval_ = write.windowed() ? 0s : kAckInterval;
  timed_write_ = write.timed();
  write_step_ = std::clamp<uint64_t>(write.step(), 1, kMaxWriteStep);
  last_ack_ = began_ = loop_.Now();
  ReceiveWrite();
}

void Session::ReceiveWrite() {
  uint64_t before = write_->received();
  wire::Progress progress = write_->Receive(reader_, *stream_);
  stream_->WakeOnlyFor(progress == wire::Progress::kWait ? BytesToNextStep() : 1);
  if (progress == wire::Progress::kFailed) {
    if (!write_->out_of_room()) return Close();
    if (!write_->AwaitsRoom()) return Refuse(wire::BUSY, kNoRoom);
    if (!wait_for_room_) wait_for_room_ = loop_.NewTimer();
    return wait_for_room_->Set(loop_.Now() + IncomingWrite::kWait, InTurn(&Session::ReceiveWrite));
  }
  if (progress == wire::Progress::kDone) return AwaitMessage();
  // A writer that reads no acknowledgements gets no more of them.
  if (write_->received() / write_step_ != before / write_step_ && writer_.queued() < 4 * kKiB &&
      loop_.Now() - last_ack_ >= ack_interval_) {
    last_ack_ = loop_.Now();
    AddAck(write_->received());
    SendWhileReading();
  }
  stream_->WhenReadable(InTurn(&Session::ReceiveWrite));
}

// What the writer will surely send before it waits for an acknowledgement.
size_t Session::BytesToNextStep() const {
  if (write_step_ <= kLargestPacket) return 1;  // Asking for more would spare no waking.
  const uint64_t received = write_->received();
  return std::min(write_step_ - received % write_step_, write_->object().size() - received);
}

void Session::AddAck(uint64_t bytes) {
  wire::Message message = wire::AckMessage(bytes, stream_->since_arrival());
  writer_.Add(message);
}

// A stream that failed is readable, so whoever is reading it deals with that.
void Session::SendWhileReading() {
  if (writer_.Flush(*stream_) == wire::Progress::kWait) stream_->WhenWritable([this] { SendWhileReading(); });
}

void Session::Seal(wire::Seal& seal) {
  auto write = std::move(write_);
  if (timed_write_) AddAck(write->received());
  Manifest::Ptr manifest = Manifest::Parse(std::move(*seal.mutable_manifest()));
  if (!manifest || !write->Matches(*manifest)) {
    ++worker_.traffic().corrupt_writes;
    worker_.store().Withdraw(written_version_, written_);
    return Reply(wire::ResponseMessage(wire::CORRUPT, "the bytes it received do not match their checksums"));
  }
  if (!worker_.store().Seal(written_version_, write->object(), std::move(manifest))) {
    worker_.store().Withdraw(written_version_, written_);
    return Reply(wire::ResponseMessage(wire::BUSY, "it had no room to keep the replica until its commit"));
  }
  worker_.traffic().bytes_written += write->object().size();
  worker_.traffic().write_waits.Add(loop_.Now() - began_);
  Reply(wire::ResponseMessage(wire::OK));
}

// The writer is already sending. Closing now would reset the connection before it could read the reason.
void Session::Refuse(wire::Answer answer, std::string reason) {
  if (std::exchange(write_, nullptr)) worker_.store().Withdraw(written_version_, written_);
  ++worker_.traffic().refusals[answer];
  writer_.Add(wire::ResponseMessage(answer, std::move(reason)));
  SendWhileReading();
  DiscardInput();
}

void Session::DiscardInput() {
  std::array<char, 16 * kKiB> scratch;
  iovec buffer{scratch.data(), scratch.size()};
  if (stream_->Read({&buffer, 1}).closed) return Close();
  stream_->WhenReadable(InTurn(&Session::DiscardInput));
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

void Session::CountWait() {
  if (began_ != kNever) worker_.traffic().read_waits.Add(loop_.Now() - std::exchange(began_, kNever));
}

// Answers that are given up count too, or the slowest reads would be missing from the waits.
void Session::EndAnswer() {
  if (answer_ && answer_->header().answer == wire::OK) CountWait();
  view_.reset();
  sending_ = nullptr;
}

void Session::BecomeIdle() {
  EndAnswer();
  answer_.reset();
  transfer_.reset();
  if (peer_.is_tenant()) {
    reader_.FreeBufferOver(kMaxKeptIdle);
    writer_.FreeBufferOver(kMaxKeptIdle);
  } else if (charge_.amount() > 0) {
    writer_.FreeBufferOver(0);
  }
  charge_.Release();
  CloseAt(loop_.Now() + kMaxIdleTime);
  AwaitMessage();
}

// This is what stops a stalled peer from holding a pin.
void Session::CloseAt(Time deadline) {
  deadline_->Set(deadline, [this] {
    if (answer_ || write_) ++worker_.traffic().overdue;
    stream_->DiscardOnClose();
    Close();
  });
}

void Session::CloseIfPreempted() {
  const bool of_lost_relay = answer_ && answer_->header().answer == wire::OK && answer_->source().ended();
  const bool preempted = write_ ? write_->object().preemptions() > 0
                                : sending_ != nullptr && sending_->preemptions() != preemptions_before_;
  if (!(preempted || of_lost_relay) || view_) return;
  if (write_) {  // A reset would tell the writer that this node had failed.
    lifetime_.Renew();
    wait_for_room_.reset();
    stream_->WakeOnlyFor(1);
    return Refuse(wire::BUSY, "another namespace needed the memory");
  }
  stream_->DiscardOnClose();
  Close();
}

void Session::Close() {
  EndAnswer();
  worker_.Close(*this);
}

}  // namespace rangewell::node
