#include "node/serve/read_handler.h"

#include "node/serve/session.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

// An acknowledgement that travels alone costs about as much as sending 100 KB, which matters only beside a
// short answer.
constexpr uint64_t kPromptAckFrom = 1 * kMiB;

}  // namespace

void ReadHandler::Start(const wire::Read& read) {
  Found found = Find(read);
  if (found.answer != wire::OK) return Refuse(found.answer);
  const uint64_t bytes = BytesIn(found.extents);
  wire::ReadHeader header{.answer = wire::OK};
  if (session().remote()) {
    transfer_.emplace(session().worker().egress(), read, bytes);
    if (transfer_->answer() != wire::OK) return Decline(transfer_->answer());
    if (transfer_->hot()) header.flags |= wire::ReadHeader::kHot;
  } else {
    session().worker().egress().reads().Add(read.read_id());
  }
  sending_ = found.replica.get();
  if (sending_ != nullptr) preemptions_before_ = sending_->preemptions();
  if (found.on_disk) {
    header.flags |= wire::ReadHeader::kFilling;
    ++session().worker().traffic().disk_reads;
  }
  std::unique_ptr<SpanSource> source = found.relay
                                           ? SupplyFrom(std::move(found.relay), read, found.extents, header)
                                       : found.on_disk ? SpanSource::Of(found.on_disk, found.extents)
                                                       : SpanSource::Of(std::move(found.replica));
  if (!source) return Decline(read.insist() ? wire::MISS : wire::LOADED);
  const io::Lending lending = session().stream().HowToLend(bytes, found.extents.size());
  if (lending == io::Lending::kSharedMemory && !header.filling() && source->MayLend())
    header.flags |= wire::ReadHeader::kLent;
  if (lending == io::Lending::kToKernel && read.will_confirm() && sending_ != nullptr &&
      sending_->BeginLoanToKernel()) {
    header.flags |= wire::ReadHeader::kToBeConfirmed | wire::ReadHeader::kWantsAck;
    session().worker().traffic().bytes_lent_to_kernel += bytes;
  }
  if (header.lent() || (transfer_ && transfer_->wants_ack())) header.flags |= wire::ReadHeader::kWantsAck;
  if (header.lent() && !transfer_ && bytes < kPromptAckFrom) header.flags |= wire::ReadHeader::kAckMayWait;
  Answer(header, std::move(source), std::move(found.extents));
}

// Null if the relay has no room for what it lacks, or the reader is sooner served elsewhere.
std::unique_ptr<SpanSource> ReadHandler::SupplyFrom(std::shared_ptr<Relay> relay, const wire::Read& read,
                                                    std::span<const Extent> extents,
                                                    wire::ReadHeader& header) {
  const Time now = session().loop().Now();
  std::optional<Relay::Supply> supply =
      relay->Want(extents, read.insist() ? kNever : now - RelayCache::kIdleAfter);
  if (!supply) return nullptr;
  if (supply->bytes_to_come > 0) {
    // A pull gives way to reads, so it is worth waiting only for the last of one, and only on this host.
    if (!read.insist() && (session().remote() || supply->bytes_to_come > BytesIn(extents) / 4))
      return nullptr;
    header.flags |= wire::ReadHeader::kFilling;
  }
  session().worker().store().relays().NoteUse(relay->options().version, now);
  ++session().worker().traffic().relay_reads;
  return SpanSource::Of(std::move(relay), std::move(*supply));
}

void ReadHandler::Decline(wire::Answer answer) {
  transfer_.reset();
  Refuse(answer);
}

void ReadHandler::OnSending() {
  if (transfer_) transfer_->Sent(session().loop().Now());
}

void ReadHandler::OnSent() {
  if (answer().header().ack_may_wait()) CountWait();
}

void ReadHandler::OnAcknowledged(const wire::Ack& ack) {
  // It cannot have taken them all, and the socket would keep the pages after the answer had gone.
  if (answer().header().to_be_confirmed() && session().stream().socket().has_undelivered())
    return session().Reset();
  if (transfer_ && !answer().header().filling()) transfer_->Delivered(wire::FromMicros(ack.held_us()));
  answer().header().to_be_confirmed() ? session().Reply(wire::ResponseMessage(wire::OK))
                                      : session().BecomeIdle();
}

void ReadHandler::OnPreemption() {
  if (refusing()) return;
  if (answer().source().ended() || (sending_ != nullptr && sending_->preemptions() != preemptions_before_))
    session().Reset();
}

void ReadHandler::OnEnd(bool closing) {
  // Otherwise the kernel would keep the pages, and go on sending them, for minutes.
  if (closing && answer().header().to_be_confirmed()) session().stream().socket().DiscardOnClose();
  sending_ = nullptr;
  AnswerHandler::OnEnd(closing);
  transfer_.reset();
}

}  // namespace rangewell::node
