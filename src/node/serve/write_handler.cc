#include "node/serve/write_handler.h"

#include "node/serve/session.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kAckInterval = 50ms;
constexpr uint64_t kLargestPacket = 64 * kKiB;  // As the kernel joins them.
constexpr char kNoRoom[] = "its memory is taken by transfers under way";

}  // namespace

WriteHandler::~WriteHandler() {
  if (!written_.expired()) worker_.store().Withdraw(written_version_, written_);
}

void WriteHandler::Start(const wire::Write& write) {
  const Time deadline = worker_.loop().Now() + wire::FromMicros(write.time_left_us());
  session_.CloseAt(deadline);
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
  timed_ = write.timed();
  step_ = std::clamp<uint64_t>(write.step(), 1, kMaxWriteStep);
  last_ack_ = began_ = worker_.loop().Now();
  session_.Begin(this);
  Receive();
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
    if (!wait_for_room_) wait_for_room_ = worker_.loop().NewTimer();
    return wait_for_room_->Set(now + IncomingWrite::kWait, session_.InTurn([this] { Receive(); }));
  }
  if (progress == wire::Progress::kDone) return session_.AwaitMessage();
  // A writer that reads no acknowledgements gets no more of them.
  if (write_->received() / step_ != before / step_ && session_.writer().queued() < 4 * kKiB &&
      now - last_ack_ >= ack_interval_) {
    last_ack_ = now;
    AddAck(write_->received());
    session_.SendWhileReading();
  }
  stream.WhenReadable(session_.InTurn([this] { Receive(); }));
}

// What the writer will surely send before it waits for an acknowledgement.
size_t WriteHandler::BytesToNextStep() const {
  if (step_ <= kLargestPacket) return 1;  // Asking for more would spare no waking.
  const uint64_t received = write_->received();
  return std::min(step_ - received % step_, write_->object().size() - received);
}

void WriteHandler::AddAck(uint64_t bytes) {
  session_.writer().Add(wire::AckMessage(bytes, session_.stream().socket().since_arrival()));
}

void WriteHandler::OnMessage(wire::Message& message) {
  message.has_seal() ? Seal(*message.mutable_seal()) : session_.Close();
}

void WriteHandler::OnConnectionEnded() { session_.Close(); }

void WriteHandler::Seal(wire::Seal& seal) {
  const auto write = std::move(write_);
  session_.Begin(nullptr);
  if (timed_) AddAck(write->received());
  Manifest::Ptr manifest = Manifest::Parse(std::move(*seal.mutable_manifest()));
  if (!manifest || !write->Matches(*manifest)) {
    ++worker_.traffic().corrupt_writes;
    worker_.store().Withdraw(written_version_, written_);
    return session_.Reply(
        wire::ResponseMessage(wire::CORRUPT, "the bytes it received do not match their checksums"));
  }
  if (!worker_.store().Seal(written_version_, write->object(), std::move(manifest))) {
    worker_.store().Withdraw(written_version_, written_);
    return session_.Reply(
        wire::ResponseMessage(wire::BUSY, "it had no room to keep the replica until its commit"));
  }
  worker_.traffic().bytes_written += write->object().size();
  worker_.traffic().write_waits.Add(worker_.loop().Now() - began_);
  session_.Reply(wire::ResponseMessage(wire::OK));
}

void WriteHandler::Refuse(wire::Answer answer, std::string reason) {
  if (std::exchange(write_, nullptr)) worker_.store().Withdraw(written_version_, written_);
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
