// A stream that carries only messages, in both directions.
#pragma once

#include <functional>
#include <memory>

#include "base/lifetime.h"
#include "io/loop.h"
#include "wire/acceptor.h"
#include "wire/fair_queue.h"
#include "wire/framing.h"

namespace rangewell::wire {

// Any callback may destroy the Channel, and none runs after that.
class Channel {
 public:
  using OnMessage = std::function<void(Message&)>;
  using OnClosed = std::function<void(const std::string& why)>;
  using OnRequest = std::function<void(Request&)>;

  // The end that dialed.
  Channel(io::Loop& loop, std::unique_ptr<io::Stream> stream, OnMessage on_message, OnClosed on_closed);

  // The end that accepted. It reads no further request from a client that is behind with reading its answers.
  // A client's requests wait their turn in `clients`, which outlives the channel. Those of servers never do.
  Channel(io::Loop& loop, Acceptor::Entrant entrant, FairQueue& clients, OnRequest on_request,
          OnClosed on_closed);

  // From now on both its reading and its writing wait their turn in `queue`, which outlives the channel.
  void TakeTurnsIn(FairQueue& queue, uint64_t tenant) { turns_ = &queue, turns_as_ = tenant; }

  // Messages sent in one turn of the loop leave together. But unless it takes turns, the end that accepted
  // sends its answers as soon as it has read the requests that had arrived.
  void Send(const Message& message);
  // A message that can be added to until another is sent, or the turn ends, and so keeps its place among
  // them. It has no body at first, and must be given one.
  Message& Draft();

  // At the end that accepted: charges the peer for the large part of an answer that is about to be sent,
  // until that has left. False if its tenant has no more to spend.
  [[nodiscard]] bool ReserveForAnswer(size_t bytes);

  // For just before destroying it: hands the stream what it will take of the messages that have not left.
  void FlushLast();

  // Closes the channel whenever nothing has arrived for this long.
  void LimitSilence(Duration limit);

  uint64_t tenant() const { return peer_->tenant; }            // At the end that accepted.
  const access::Grant& grant() const { return peer_->grant; }  // The same.
  Time last_heard() const { return last_heard_; }
  size_t queued_bytes() const { return writer_.queued(); }
  const io::Stream& stream() const { return *stream_; }
  bool nobody_listens() const { return stream_->socket().nobody_listens(); }

 private:
  bool from_client() const { return peer_ != nullptr && peer_->buffers != nullptr; }
  void InTurn(FairQueue* queue, uint64_t tenant, void (Channel::*step)());
  void Receive();
  void ReceiveNow();
  void Queue(const Message& message);
  void QueueDraft();
  void FlushSoon();
  void Flush();
  void CheckSilence();
  void Close(const std::string& why);

  io::Loop& loop_;
  std::unique_ptr<io::Stream> stream_;
  const Principal* peer_ = nullptr;  // Part of `stream_`. Null at the end that dialed.
  FairQueue* clients_ = nullptr;
  FairQueue* turns_ = nullptr;
  uint64_t turns_as_ = 0;
  const std::shared_ptr<OnRequest> on_request_;
  OnClosed on_closed_;
  FrameReader reader_;
  FrameWriter writer_;
  Message draft_;
  Budget::Reservation answers_;
  bool closed_ = false;
  bool flushing_ = false;
  bool paused_ = false;  // Until the answers have left.
  Time last_heard_;
  Duration silence_limit_{};
  std::unique_ptr<io::Timer> flush_timer_;
  std::unique_ptr<io::Timer> silence_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::wire
