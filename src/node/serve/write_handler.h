// Takes a new replica: its bytes, which it acknowledges as they come, and then its manifest.
#pragma once

#include <memory>

#include "node/serve/incoming_write.h"
#include "node/serve/request_handler.h"

namespace rangewell::node {

class Session;
class Worker;

class WriteHandler final : public RequestHandler {
 public:
  WriteHandler(Session& session, Worker& worker) : session_(session), worker_(worker) {}
  ~WriteHandler() override;

  void Start(const wire::Write& write);
  // The latest write is withdrawn if its writer goes away before it is published, unless this comes first.
  void ForgetLastWrite() { written_.reset(); }

  void OnMessage(wire::Message& message) override;
  void OnForbiddenMessage(const wire::Request& request) override { Refuse(request.refusal, request.reason); }
  void OnConnectionEnded() override;
  void OnPreemption() override;
  void OnEnd(bool /*closing*/) override {}

 private:
  void Receive();
  size_t BytesToNextStep() const;
  void AddAck(uint64_t bytes);
  void Seal(wire::Seal& seal);
  void Refuse(wire::Answer answer, std::string reason);

  Session& session_;
  Worker& worker_;
  std::unique_ptr<IncomingWrite> write_;  // Set while this is in charge of the session.
  std::unique_ptr<io::Timer> wait_for_room_;
  Time began_;
  uint64_t step_ = 1;  // As in wire::Write.
  bool timed_ = false;
  Duration ack_interval_{};
  Time last_ack_;
  Version written_version_;
  std::weak_ptr<StoredObject> written_;
};

}  // namespace rangewell::node
