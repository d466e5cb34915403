// What reads and views share: finding the bytes that a wire::Read names, and sending them or a refusal.
#pragma once

#include <memory>
#include <optional>

#include "node/serve/read_answer.h"
#include "node/serve/request_handler.h"

namespace rangewell::node {

class Session;

class AnswerHandler : public RequestHandler {
 public:
  explicit AnswerHandler(Session& session) : session_(session) {}

  void Refuse(wire::Answer answer);

  void OnMessage(wire::Message& message) final;
  void OnForbiddenMessage(const wire::Request& request) final;
  void OnConnectionEnded() override;
  void OnEnd(bool closing) override;

 protected:
  struct Found {
    wire::Answer answer = wire::OK;  // Otherwise the rest is empty.
    ObjectRef replica;
    storage::DiskRef on_disk;      // If the replica is not in memory.
    std::shared_ptr<Relay> relay;  // If there is no replica.
    wire::Extents extents;
  };

  // Also sets the deadline, and charges the token for the answer.
  Found Find(const wire::Read& read);
  void Answer(wire::ReadHeader header, std::unique_ptr<SpanSource> source, wire::Extents extents);
  void CountWait();  // It counts once for each answer.

  // For an answer that is not a refusal: before each turn at sending, after the last, and when the reader has
  // acknowledged it. That last one ends a step.
  virtual void OnSending() {}
  virtual void OnSent() = 0;
  virtual void OnAcknowledged(const wire::Ack& ack) = 0;

  Session& session() const { return session_; }
  const ReadAnswer& answer() const { return *answer_; }
  bool refusing() const { return answer_->header().answer != wire::OK; }

 private:
  void Send();

  Session& session_;
  std::unique_ptr<ReadAnswer> answer_;
  bool long_read_ = false;
  bool from_disk_ = false;
  Time began_ = kNever;
  Time deadline_ =
      kNever;  // Until the first turn at sending. Only an answer that outlasts that needs a timer.
};

}  // namespace rangewell::node
