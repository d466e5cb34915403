#include "node/serve/write_handler.h"

#include "node/serve/session.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kAckInterval = 50ms;
constexpr Duration kProbeWriterAfter = 4s;
constexpr uint64_t kLargestPacket = 64 * kKiB;  // As the kernel joins them.
constexpr char kNoRoom[] = "its memory is taken by transfers under way, or has just been made smaller";

}  // namespace

WriteHandler::~WriteHandler() {
  for (const auto& [version, object] : written_) worker_.store().Withdraw(version, object);
}

std::optional<WriteHandler::Refusal> WriteHandler::BeginReplica(const std::string& key,
                                                                const Version& version, uint64_t size,
                                                                Time deadline) {
  Store& store = worker_.store();
  if (!IsQualifiedKey(key) || size > std::min(store.capacity(), kMaxObjectBytes))
    return Refusal{wire::INVALID, "the key is malformed, or the object is larger than the node"};
  if (store.draining()) return Refusal{wire::BUSY, "it is being drained"};
  if (!worker_.sharing().ViewsLeaveRoomFor(size))
    return Refusal{wire::BUSY, "views hold too much of its memory for an object of this size"};
  ObjectRef object = store.Begin(key, version, size);
  if (!object) return Refusal{wire::BUSY, kNoRoom};
  written_.push_back({version, object});
  worker_.WithdrawAt(deadline, version, object);
  write_ = std::make_unique<IncomingWrite>(store, version, std::move(object), worker_.loop().Now(), deadline);
  return std::nullopt;
}

std::optional<WriteHandler::Refusal> WriteHandler::SealReplica(std::string manifest_bytes) {
  Manifest::Ptr manifest = Manifest::Parse(std::move(manifest_bytes));
  if (!manifest || !write_->Matches(*manifest)) {
    ++worker_.traffic().corrupt_writes;
    return Refusal{wire::CORRUPT, "the bytes it received do not match their checksums"};
  }
  if (!worker_.store().Seal(written_.back().version, write_->object(), std::move(manifest)))
    return Refusal{wire::BUSY, "it had no room to keep the replica until its commit"};
  worker_.traffic().bytes_written += write_->object().size();
  worker_.traffic().write_waits.Add(worker_.loop().Now() - began_);
  write_.reset();
  return std::nullopt;
}

void WriteHandler::DropReplica() {
  if (std::exchange(write_, nullptr))
    worker_.store().Withdraw(written_.back().version, written_.back().object);
}

// A writer that heard nothing meanwhile would take the node for dead.
void WriteHandler::AwaitRoom(void (WriteHandler::*step)()) {
  if (worker_.loop().Now() - last_ack_ >= kAckInterval) Acknowledge();
  if (!wait_for_room_) wait_for_room_ = worker_.loop().NewTimer();
  wait_for_room_->Set(worker_.loop().Now() + IncomingWrite::kWait,
                      session_.InTurn([this, step] { (this->*step)(); }));
}

// It does not take charge of the session, since it expects no further message, and each wait for room has a
// limit of its own.
void WriteHandler::Start(wire::SmallWrites& writes) {
  if (!session_.Charge(writes.ByteSizeLong()))
    return Refuse(wire::BUSY, "too many large requests with this token are under way");
  session_.CancelDeadline();
  session_.reader().FreeBufferOver(kMaxSmallObjectBytes);
  last_ack_ = began_ = worker_.loop().Now();
  batch_ = std::make_unique<Batch>(Batch{std::move(writes)});
  ContinueBatch();
}

void WriteHandler::ContinueBatch() {
  while (batch_->next < batch_->writes.items_size()) {
    wire::SmallWrites::Item& item = *batch_->writes.mutable_items(batch_->next);
    if (const auto refusal = write_ ? std::nullopt : BeginItem(item)) {
      EndItem(refusal);
    } else if (write_->Fill(std::as_bytes(std::span(item.data())))) {
      EndItem(SealReplica(std::move(*item.mutable_manifest())));
    } else if (write_->AwaitsRoom()) {
      return AwaitRoom(&WriteHandler::ContinueBatch);
    } else {
      // If each of the rest waited in its turn, the writer would take the node for silent.
      while (batch_->next < batch_->writes.items_size()) EndItem(Refusal{wire::BUSY, kNoRoom});
    }
  }
  const auto batch = std::move(batch_);
  batch->response.mutable_response()->set_answer(wire::OK);
  session_.CloseAt(worker_.loop().Now() + kLongestRequest);
  AddAck(0);
  session_.Reply(batch->response);
}

std::optional<WriteHandler::Refusal> WriteHandler::BeginItem(const wire::SmallWrites::Item& item) {
  const Version version = wire::VersionOf(item.version());
  const auto begin = [&] {
    return BeginReplica(item.key(), version, item.data().size(),
                        began_ + wire::FromMicros(item.time_left_us()));
  };
  const std::optional<Refusal> refusal = begin();
  // A put that returns to this node may find its earlier replica, whose batch is kept open by other puts.
  Store& store = worker_.store();
  return refusal && store.KeyOf(version) == item.key() && store.WithdrawSealed(version) ? begin() : refusal;
}

void WriteHandler::EndItem(const std::optional<Refusal>& refusal) {
  const int item = batch_->next++;
  if (!refusal) return;
  DropReplica();
  ++worker_.traffic().refusals[refusal->answer];
  wire::Response::Refusal& told = *batch_->response.mutable_response()->add_refusals();
  told.set_item(item);
  told.set_answer(refusal->answer);
  told.set_reason(refusal->reason);
}

void WriteHandler::Start(const wire::Write& write) {
  const Time deadline = worker_.loop().Now() + wire::FromMicros(write.time_left_us());
  session_.CloseAt(deadline);
  if (const auto refusal =
          BeginReplica(write.key(), wire::VersionOf(write.version()), write.size(), deadline))
    return Refuse(refusal->answer, refusal->reason);
  // Even a writer with no window needs signs of life, since its kernel may take the bytes long before we do.
  ack_interval_ = write.windowed() ? 0s : kAckInterval;
  timed_ = write.timed();
  step_ = std::clamp<uint64_t>(write.step(), 1, kMaxWriteStep);
  last_ack_ = began_ = worker_.loop().Now();
  session_.Begin(this);
  if (session_.local_socket() == nullptr) WatchWriter();
  Receive();
}

// A writer may rightly pause for long, while it gives way to reads. But its kernel takes an acknowledgement
// even then, unless its host has vanished.
void WriteHandler::WatchWriter() {
  if (!watch_) watch_ = worker_.loop().NewTimer();
  watch_->Set(worker_.loop().Now() + kProbeWriterAfter, [this] {
    if (!write_ || batch_) return;
    if (worker_.loop().Now() - last_ack_ >= kProbeWriterAfter) {
      if (session_.stream().socket().has_undelivered()) return session_.Reset();
      Acknowledge();
    }
    WatchWriter();
  });
}

void WriteHandler::Receive() {
  io::Stream& stream = session_.stream();
  const uint64_t before = write_->received();
  const wire::Progress progress = write_->Receive(session_.reader(), stream);
  stream.WakeOnlyFor(progress == wire::Progress::kWait ? BytesToNextStep() : 1);
  const Time now = worker_.loop().Now();
  if (progress == wire::Progress::kFailed) {
    if (!write_->out_of_room()) return session_.Close();
    if (!write_->AwaitsRoom()) return Refuse(wire::BUSY, kNoRoom);
  }
  if (progress == wire::Progress::kDone) return session_.AwaitMessage();
  if (write_->received() / step_ != before / step_ && now - last_ack_ >= ack_interval_) Acknowledge();
  if (write_->out_of_room()) return AwaitRoom(&WriteHandler::Receive);
  stream.WhenReadable(session_.InTurn([this] { Receive(); }));
}

// What the writer will surely send before it waits for an acknowledgement.
size_t WriteHandler::BytesToNextStep() const {
  if (step_ <= kLargestPacket) return 1;  // Asking for more would spare no waking.
  const uint64_t received = write_->received();
  return std::min(step_ - received % step_, write_->object().size() - received);
}

// A writer that reads no acknowledgements gets no more of them.
void WriteHandler::Acknowledge() {
  if (session_.writer().queued() >= 4 * kKiB) return;
  last_ack_ = worker_.loop().Now();
  AddAck(write_->received());
  session_.SendWhileReading();
}

void WriteHandler::AddAck(uint64_t bytes) {
  session_.writer().Add(wire::AckMessage(bytes, session_.stream().socket().since_arrival()));
}

void WriteHandler::OnMessage(wire::Message& message) {
  message.has_seal() ? Seal(*message.mutable_seal()) : session_.Close();
}

void WriteHandler::OnConnectionEnded() { session_.Close(); }

void WriteHandler::Seal(wire::Seal& seal) {
  session_.Begin(nullptr);
  if (timed_) AddAck(write_->received());
  const std::optional<Refusal> refusal = SealReplica(std::move(*seal.mutable_manifest()));
  DropReplica();
  session_.Reply(refusal ? wire::ResponseMessage(refusal->answer, refusal->reason)
                         : wire::ResponseMessage(wire::OK));
}

void WriteHandler::Refuse(wire::Answer answer, std::string reason) {
  DropReplica();
  session_.Begin(nullptr);
  session_.Refuse(answer, std::move(reason));
}

// A reset would tell the writer that this node had failed.
void WriteHandler::OnPreemption() {
  if (write_->object().preemptions() == 0) return;
  session_.CancelSteps();
  wait_for_room_.reset();
  session_.stream().WakeOnlyFor(1);
  Refuse(wire::BUSY, "another namespace needed the memory");
}

}  // namespace rangewell::node
