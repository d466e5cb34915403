// Answers reads, from a replica or a relay, if the node's link has room for them.
#pragma once

#include "node/serve/answer_handler.h"
#include "node/serve/egress_tracker.h"

namespace rangewell::node {

class ReadHandler final : public AnswerHandler {
 public:
  using AnswerHandler::AnswerHandler;

  void Start(const wire::Read& read);

  void OnPreemption() override;
  void OnEnd(bool closing) override;

 private:
  std::unique_ptr<SpanSource> SupplyFrom(std::shared_ptr<Relay> relay, const wire::Read& read,
                                         std::span<const Extent> extents, wire::ReadHeader& header);
  void Decline(wire::Answer answer);
  void OnSending() override;
  void OnSent() override;
  void OnAcknowledged(const wire::Ack& ack) override;

  const StoredObject* sending_ = nullptr;  // The replica that the answer refers to.
  uint32_t preemptions_before_ = 0;        // Of `sending_`.
  std::optional<EgressTracker::Transfer> transfer_;
};

}  // namespace rangewell::node
