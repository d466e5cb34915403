// Tells a client on this host where an object's bytes lie, and keeps them there until it says that it is
// done.
#pragma once

#include "node/serve/answer_handler.h"

namespace rangewell::node {

class ViewHandler final : public AnswerHandler {
 public:
  using AnswerHandler::AnswerHandler;

  void Start(const wire::Read& read);

  void OnConnectionEnded() override;
  void OnPreemption() override {}  // A device may be copying, and cannot be called back.
  void OnEnd(bool closing) override;

 private:
  void OnSent() override;
  void OnAcknowledged(const wire::Ack& ack) override;
  void AwaitEndAfterRevocation();

  std::shared_ptr<void> view_;  // From Sharing::AdmitView. The answer refers to its object.
};

}  // namespace rangewell::node
