// One end of a simulated TCP connection: the kernel's part, which outlives the program's io::Stream.
#pragma once

#include <list>
#include <memory>
#include <span>
#include <string>

#include "io/loop.h"
#include "world/network.h"
#include "world/process.h"

namespace rangewell::sim {

class Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(Process& process, Network& network) : process_(process), network_(network) {}

  // `callee` is connected at once, and `caller` when the answer reaches it.
  static void Join(const std::shared_ptr<Socket>& caller, const std::shared_ptr<Socket>& callee);

  Place place() const { return process_.place(); }
  bool closed() const { return closed_; }

  void Break(std::string why);  // This end only.
  void Reset();                 // This end now, and the other when it hears.

 private:
  friend class Stream;

  // A callback that waits for the socket to become readable, or writable.
  struct Waiter {
    io::Callback callback;
    bool woken = false;
  };

  // Bytes that the peer has lent, and this end has not read all of.
  struct Loan {
    uint64_t position;
    const char* source;
    std::string seen;  // What was there at the last look.
  };

  io::Moved Lend(std::span<const iovec> from);
  void FollowLoans(uint64_t up_to);
  void ForgeLoans();
  io::Moved Read(std::span<const iovec> into);
  io::Moved Write(std::span<const iovec> from);
  void Close(bool discard);

  void SendWritten(const std::shared_ptr<Socket>& peer);
  void SendSegments();
  Duration NoteLoss();  // Gives how long the repair takes.
  void Deliver(Socket& peer, uint64_t up_to, size_t bytes);
  void Receive(uint64_t up_to, bool last);
  void SendReset();
  size_t Shorten(size_t bytes);
  size_t Room() const;
  void WakeWaiters();
  void Wake(Waiter Socket::*waiter);

  Process& process_;
  Network& network_;
  std::shared_ptr<Socket> peer_;  // Let go of on closing, which ends the cycle.
  std::weak_ptr<Socket> former_peer_;
  Place peer_place_;
  bool connected_ = false;
  bool closed_ = false;
  bool peer_finished_ = false;
  std::string error_;

  // What the peer has written and this end has not read, arrived or not. Positions count from the start of
  // the stream, so segments that overtake each other change nothing but the time.
  std::string inbox_;
  uint64_t inbox_start_ = 0;
  uint64_t read_ = 0;
  uint64_t arrived_ = 0;
  uint64_t written_by_peer_ = 0;
  std::list<std::pair<uint64_t, Instant>> unread_writes_;  // Where each ends, and when it was made.
  std::list<Loan> loans_;
  std::vector<io::Descriptor> attached_;  // To the next bytes that this end writes.
  std::list<io::Descriptor> attached_by_peer_;

  uint64_t sent_ = 0;  // How far this end has sent what it wrote.
  bool stuck_ = false;
  bool waits_for_link_ = false;

  // On a shaped link: how much more it may send.
  uint64_t acknowledged_ = 0;
  uint64_t window_ = 0;
  bool lossy_ = false;     // Slow start is over.
  Instant repaired_at_{};  // Until then, what arrives waits behind a lost packet.
  int segments_in_host_ = 0;
  Instant last_sent_ = -kForever;

  Waiter reader_;
  Waiter writer_;
};

std::unique_ptr<io::Stream> MakeStream(std::shared_ptr<Socket> socket);

}  // namespace rangewell::sim
