// Takes new replicas. A large one is its bytes, which are acknowledged as they come, and then its manifest.
// Small ones come whole, many in a message.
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
  void Start(wire::SmallWrites& writes);
  // The latest request's replicas are withdrawn if their writer goes away before they are prepared, unless
  // this comes first.
  void ForgetLastWrite() { written_.clear(); }

  void OnMessage(wire::Message& message) override;
  void OnForbiddenMessage(const wire::Request& request) override { Refuse(request.refusal, request.reason); }
  void OnConnectionEnded() override;
  void OnPreemption() override;
  void OnEnd(bool /*closing*/) override {}

 private:
  struct Refusal {
    wire::Answer answer;
    const char* reason;
  };
  struct Batch {
    wire::SmallWrites writes;
    int next = 0;
    wire::Message response = {};
  };
  struct Written {
    Version version;
    std::weak_ptr<StoredObject> object;
  };

  // The first and last steps of every replica.
  std::optional<Refusal> BeginReplica(const std::string& key, const Version& version, uint64_t size,
                                      Time deadline);
  std::optional<Refusal> SealReplica(std::string manifest_bytes);
  void DropReplica();
  void AwaitRoom(void (WriteHandler::*step)());

  std::optional<Refusal> BeginItem(const wire::SmallWrites::Item& item);
  void ContinueBatch();
  void EndItem(const std::optional<Refusal>& refusal);

  void Receive();
  void WatchWriter();
  size_t BytesToNextStep() const;
  void Acknowledge();
  void AddAck(uint64_t bytes);
  void Seal(wire::Seal& seal);
  void Refuse(wire::Answer answer, std::string reason);

  Session& session_;
  Worker& worker_;
  std::unique_ptr<IncomingWrite> write_;  // Of the last in `written_`, until that is sealed.
  std::unique_ptr<Batch> batch_;
  std::unique_ptr<io::Timer> wait_for_room_;
  std::unique_ptr<io::Timer> watch_;
  Time began_;
  uint64_t step_ = 1;  // As in wire::Write.
  bool timed_ = false;
  Duration ack_interval_{};
  Time last_ack_;
  std::vector<Written> written_;
};

}  // namespace rangewell::node
