#include "node/serve/answer_handler.h"

#include "node/serve/session.h"
#include "node/serve/short_requests.h"
#include "storage/disk/disk_read.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

// What an answer keeps in the socket and in TLS, more or less, if its reader stalls.
constexpr size_t kStalledAnswerBytes = 2 * Session::kMaxUnsent;

// A read counts once, however many requests it makes. A repair is no use of the object, since it copies that
// whether or not anybody wants it.
Store::Purpose PurposeOf(const wire::Read& read, const RecentReads& recent) {
  if (read.copy() && read.relay_depth() == 0) return Store::kNoUse;
  const bool counted = read.counted() || (!read.long_read() && recent.Contains(read.read_id()));
  return counted ? Store::kFurtherRequest : Store::kRead;
}

// Its patterns have yet to be checked, so this is only for figures. A relay's readers count for it.
uint64_t BytesAskedBy(const wire::Read& read) {
  uint64_t bytes = 0;
  for (int i = 3; i < read.patterns_size() && !read.copy(); i += 4)
    bytes += read.patterns(i - 2) * read.patterns(i);
  return bytes;
}

}  // namespace

AnswerHandler::Found AnswerHandler::Find(const wire::Read& read) {
  Store& store = session_.worker().store();
  const access::Grant& grant = session_.peer().grant;
  const Time now = session_.loop().Now();
  const Duration time_left = wire::FromMicros(read.time_left_us());
  deadline_ = now + time_left;
  // The reader has already given up on a request that waited this long for a processor.
  if (session_.stream().socket().since_arrival() >= time_left) return {wire::BUSY};
  const Version version = wire::VersionOf(read.version());
  // A node that makes a copy needs a lease of its own to serve that.
  const wire::Answer lease =
      read.copy() || read.accept_expired() ? wire::OK : CheckLease(store, version, now);
  if (lease != wire::OK) return {IsOfAnotherNamespace(store, version, grant) ? wire::MISS : lease};
  const Store::Purpose purpose = PurposeOf(read, session_.worker().egress().reads());
  long_read_ = read.long_read();
  session_.stream().socket().MarkAsBackground(purpose == Store::kNoUse);
  auto [replica, on_disk] =
      store.Open(version, purpose, read.long_read() ? read.read_id() : 0, deadline_, BytesAskedBy(read));
  auto relay = replica || on_disk ? nullptr : store.relays().Peek(version);
  if (relay && read.relay_depth() != 0 && read.relay_depth() <= relay->options().depth) relay.reset();
  if (!replica && !on_disk && !relay) return {wire::MISS};
  const std::string_view name_space = replica   ? replica->name_space()
                                      : on_disk ? on_disk->name_space
                                                : NamespaceOf(relay->options().key);
  if (!grant.AllowsReadingIn(name_space)) return {wire::MISS};
  if (on_disk && !on_disk->log.Serves(now)) return {wire::NO_LEASE};
  const Parts& parts = replica ? replica->parts() : on_disk ? on_disk->manifest->parts() : relay->parts();
  auto extents = wire::DecodeExtents(read, parts.object_size());
  if (!extents) return {wire::INVALID};
  const bool may_stall = BytesIn(*extents) > Session::kMaxUnsent && session_.local_socket() == nullptr;
  const size_t buffers =
      (may_stall ? kStalledAnswerBytes : 0) + (on_disk ? storage::DiskRead::MemoryFor(*extents) : 0);
  if (!session_.Charge(extents->capacity() * sizeof(Extent) + buffers) ||
      (on_disk && on_disk->log.overloaded(purpose != Store::kNoUse &&
                                          session_.worker().egress().reads().Contains(read.read_id()))))
    return {wire::BUSY};
  from_disk_ = on_disk != nullptr;
  return {wire::OK, std::move(replica), std::move(on_disk), std::move(relay), std::move(*extents)};
}

void AnswerHandler::Answer(wire::ReadHeader header, std::unique_ptr<SpanSource> source,
                           wire::Extents extents) {
  Traffic& traffic = session_.worker().traffic();
  ++traffic.reads;
  traffic.bytes_read += BytesIn(extents);
  began_ = session_.loop().Now();
  if (long_read_) header.flags |= wire::ReadHeader::kAwaitsEnd;
  answer_ = std::make_unique<ReadAnswer>(header, std::move(source), std::move(extents));
  session_.Begin(this);
  Send();
}

void AnswerHandler::Refuse(wire::Answer answer) {
  ++session_.worker().traffic().refusals[answer];
  wire::ReadHeader header{.answer = static_cast<uint8_t>(answer)};
  if (long_read_) header.flags |= wire::ReadHeader::kAwaitsEnd;
  answer_ = std::make_unique<ReadAnswer>(header);
  session_.Begin(this);
  Send();
}

void AnswerHandler::Send() {
  if (!refusing()) OnSending();
  const wire::Progress progress = answer_->Send(session_.stream());
  const Time deadline = std::exchange(deadline_, kNever);
  if (deadline != kNever && (progress == wire::Progress::kWait || answer_->header().wants_ack()))
    session_.CloseAt(deadline);
  switch (progress) {
    case wire::Progress::kWait:
      return answer_->WhenSendable(session_.loop(), session_.stream(), session_.InTurn([this] { Send(); }));
    case wire::Progress::kFailed:
      return session_.Close();
    case wire::Progress::kDone:
      if (!refusing()) OnSent();
      return answer_->header().wants_ack() ? session_.AwaitMessage() : session_.BecomeIdle();
  }
}

void AnswerHandler::OnMessage(wire::Message& message) {
  message.has_ack() ? OnAcknowledged(message.ack()) : session_.Close();
}

void AnswerHandler::OnForbiddenMessage(const wire::Request& /*request*/) { session_.Close(); }

void AnswerHandler::OnConnectionEnded() { session_.Close(); }

void AnswerHandler::CountWait() {
  if (began_ == kNever) return;
  Traffic& traffic = session_.worker().traffic();
  (from_disk_ ? traffic.disk_read_waits : traffic.read_waits)
      .Add(session_.loop().Now() - std::exchange(began_, kNever));
}

void AnswerHandler::OnEnd(bool closing) {
  CountWait();  // Answers that are given up count too, or the slowest reads would be missing from the waits.
  if (!closing) answer_.reset();  // Otherwise its pages stay in use until the connection has closed.
}

}  // namespace rangewell::node
