// One connection from a client or another node. It carries one request at a time.
#pragma once

#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "node/serve/incoming_write.h"
#include "node/serve/read_answer.h"
#include "node/worker.h"

namespace rangewell::node {

class Session {
 public:
  // What a connection that shares memory has besides.
  struct Local {
    io::Stream* socket;  // The bottom of the entrant's stream.
  };

  Session(Worker& worker, uint64_t id, wire::Acceptor::Entrant entrant, std::optional<Local> local = {});
  ~Session();

  uint64_t id() const { return id_; }
  void CloseIfPreempted();

 private:
  // A callback that takes that step when the token's turn comes.
  io::Callback InTurn(void (Session::*step)());

  // Each of these ends by waiting for the stream, or by closing the session.
  void AwaitMessage();
  void ReceiveMessage();
  void Handle(wire::Message& message);
  void RefuseRequest(const wire::Request& request);
  void StartRead(const wire::Read& read);
  std::unique_ptr<SpanSource> SupplyFrom(std::shared_ptr<Relay> relay, const wire::Read& read,
                                         std::span<const Extent> extents, wire::ReadHeader& header);
  std::optional<wire::Answer> OpenView(uint64_t viewer, const StoredObject* replica);
  void AwaitEndOfView();
  void RefuseRead(wire::Answer answer);
  void SendAnswer();
  void Received(const wire::Ack& ack);
  void StartWrite(const wire::Write& write);
  void ReceiveWrite();
  size_t BytesToNextStep() const;
  void Seal(wire::Seal& seal);
  void Refuse(wire::Answer answer, std::string reason);
  void DiscardInput();
  void Reply(const wire::Message& message);
  void FinishReply();
  void Close();

  bool Charge(size_t bytes);
  void AddAck(uint64_t bytes);
  void SendWhileReading();
  void CloseAt(Time deadline);
  void CountWait();  // Once for each read.
  void EndAnswer();
  void BecomeIdle();
  bool remote();

  Worker& worker_;
  io::Loop& loop_;
  const uint64_t id_;
  // It outlives `stream_`, since a reader trusts what it copies from lent pages for as long as that is open.
  std::unique_ptr<ReadAnswer> answer_;
  std::unique_ptr<io::Stream> stream_;
  const wire::Principal& peer_;
  const std::optional<Local> local_;
  wire::FrameReader reader_;
  wire::FrameWriter writer_;
  Budget::Reservation charge_;  // For what the answer under way keeps outside the arena, if that is much.
  std::unique_ptr<io::Timer> deadline_;

  std::optional<bool> remote_;

  const StoredObject* sending_ = nullptr;  // The replica that `answer_` pins.
  uint32_t preemptions_before_ = 0;        // Of `sending_`.
  bool limited_unsent_ = false;
  std::shared_ptr<void> view_;  // Set if `answer_` is for a view, and so must last until the client says.
  std::optional<EgressTracker::Transfer> transfer_;
  std::unique_ptr<IncomingWrite> write_;
  std::unique_ptr<io::Timer> wait_for_room_;
  Time began_;               // Of the read or write.
  uint64_t write_step_ = 1;  // As in wire::Write.
  Duration ack_interval_{};
  Time last_ack_;
  bool timed_write_ = false;
  // The latest write, which is withdrawn if the writer goes away before it is published.
  Version written_version_;
  std::weak_ptr<StoredObject> written_;
  Lifetime lifetime_;
};

}  // namespace rangewell::node
