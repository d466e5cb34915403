// The end of a connection that accepts it. handshake.h describes the exchange.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "access/credentials.h"
#include "base/limits.h"
#include "io/loop.h"
#include "wire/requests.h"

namespace rangewell::wire {

// What a server tells a dialer about itself, so that the dialer can see whether it reached whom it meant to.
struct ServerIdentity {
  std::string address;   // The one that it advertises.
  Time listening_since;  // No earlier than when it got its port.
  // Set by meta servers, which are found through any name. Nodes are dialed only by the advertised address.
  bool redirects = false;
};

// What the tokens that use one server share. Copies of it refer to the same budgets.
struct ConnectionBudgets {
  static constexpr size_t kMaxConnections = size_t{1} << 16;  // For each of its loops.
  static constexpr size_t kMaxStrangers = 1024;               // Likewise.
  static constexpr size_t kMinBufferBytes = 64 * kMiB;

  explicit ConnectionBudgets(size_t max_connections = kMaxConnections, size_t buffer_bytes = 0,
                             size_t loops = 1)
      : max_strangers(std::clamp<size_t>(max_connections / 4 / loops, 1, kMaxStrangers)),
        connections(max_connections),
        buffers(std::max(buffer_bytes, kMinBufferBytes)) {}

  size_t max_strangers;  // Fewer if descriptors are short, so that strangers cannot use them all.
  Budget connections;
  Budget buffers;  // For large requests and answers.
};

// Belongs to one loop, and outlives the streams that it makes. A peer that has not finished its handshake is
// a stranger. It gets a few seconds and a few kilobytes, and is the first to go when there are many.
class Acceptor {
 public:
  static constexpr Duration kHandshakeTimeout = 5s;

  // Closes some other connections for the sake of a tenant that has its share, or says that it cannot.
  using MakeRoom = std::function<bool(uint64_t tenant)>;

  // `on_refusal` is called for each peer that is turned away.
  Acceptor(io::Loop& loop, access::CredentialsPtr credentials, ServerIdentity identity,
           ConnectionBudgets budgets, io::Callback on_refusal, MakeRoom make_room = nullptr)
      : loop_(loop),
        credentials_(std::move(credentials)),
        identity_(std::move(identity)),
        budgets_(std::move(budgets)),
        on_refusal_(std::move(on_refusal)),
        make_room_(std::move(make_room)) {}

  struct Entrant {
    // Gives no byte until the peer has proved its token, and closes if that is later revoked.
    std::unique_ptr<io::Stream> stream;
    const Principal* principal;  // Part of the stream. Its grant allows nothing until then.
  };
  Entrant Admit(std::unique_ptr<io::Stream> stream);

 private:
  class CheckingStream;

  void NoteRefusal(io::Stream& stream);

  io::Loop& loop_;
  const access::CredentialsPtr credentials_;
  const ServerIdentity identity_;
  const ConnectionBudgets budgets_;
  const io::Callback on_refusal_;
  const MakeRoom make_room_;
  std::list<CheckingStream*> strangers_;  // Oldest first.
  Time complained_ = kLongAgo;
};

}  // namespace rangewell::wire
