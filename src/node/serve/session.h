// One connection from a client or another node. It carries one request at a time. It answers short requests
// itself, and passes reads, views and writes to a handler each.
#pragma once

#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "node/serve/read_handler.h"
#include "node/serve/view_handler.h"
#include "node/serve/write_handler.h"
#include "node/worker.h"

namespace rangewell::node {

class Session {
 public:
  // What a tenant's socket takes beyond what it can send.
  static constexpr size_t kMaxUnsent = 64 * kKiB;

  // A connection that shares memory has a `local_socket`: the bottom of the entrant's stream.
  Session(Worker& worker, uint64_t id, wire::Acceptor::Entrant entrant, io::Stream* local_socket = nullptr);

  uint64_t id() const { return id_; }
  void CloseIfPreempted();
  // kNever unless it is between requests.
  Time idle_since() const { return timing_idleness_ && handler_ == nullptr ? idle_since_ : kNever; }

  // The rest is for handlers.
  Worker& worker() const { return worker_; }
  io::Loop& loop() const { return worker_.loop(); }
  io::Stream& stream() const { return *stream_; }
  io::Stream* local_socket() const { return local_socket_; }
  const wire::Principal& peer() const { return peer_; }
  wire::FrameReader& reader() { return reader_; }
  wire::FrameWriter& writer() { return writer_; }
  bool remote();  // Whether its bytes use this host's link.

  // Puts the handler in charge, or with null takes it out without calling OnEnd.
  void Begin(RequestHandler* handler) { handler_ = handler; }
  // A callback that takes that step when the token's turn comes, unless CancelSteps comes first.
  template <typename Step>
  io::Callback InTurn(Step step) {
    return lifetime_.Guard([this, step] { worker_.turns().Run(peer_.tenant, lifetime_.Guard(step)); });
  }
  void CancelSteps() { lifetime_.Renew(), ++cancellations_; }
  // This is what stops a stalled peer from keeping a reference.
  void CloseAt(Time deadline);
  void CancelDeadline();
  // For memory that a request keeps outside the arena until the session is idle. False if the token has too
  // much.
  bool Charge(size_t bytes);
  // Sends what is in the writer, while the peer goes on sending.
  void SendWhileReading();

  // Each of these ends a step.
  void AwaitMessage();
  void Reply(const wire::Message& message);  // And then becomes idle.
  void BecomeIdle();
  // Replies to a peer that may still be sending, and ignores all that follows.
  void Refuse(wire::Answer answer, std::string reason);
  void Close();
  void Reset();  // Closes, and discards what has not been delivered.

 private:
  void AwaitInput();
  void ReceiveMessage();
  void Dispatch(wire::Message& message);
  wire::Message AnswerShortRequest(const wire::Message& message);
  void DiscardInput();
  void FinishReply();
  void CloseOnceUnused();

  Worker& worker_;
  const uint64_t id_;
  // These two outlive `stream_`, since a reader trusts lent pages for as long as that is open.
  ReadHandler reads_{*this};
  ViewHandler views_{*this};
  std::unique_ptr<io::Stream> stream_;
  const wire::Principal& peer_;
  io::Stream* const local_socket_;
  wire::FrameReader reader_;
  wire::FrameWriter writer_;
  Budget::Reservation charge_;
  std::unique_ptr<io::Timer> deadline_;
  Time idle_since_;
  bool timing_idleness_ = false;  // That is what `deadline_` is set for.
  uint32_t cancellations_ = 0;
  std::optional<bool> remote_;
  bool limited_unsent_ = false;
  WriteHandler writes_{*this, worker_};
  RequestHandler* handler_ = nullptr;  // Null between requests, and during short ones.
  Lifetime lifetime_;
};

}  // namespace rangewell::node
