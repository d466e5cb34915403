// The one seam between Rangewell's logic and the world: time, randomness and byte streams.
// io/loop_threads.h has the real side, and the simulator in tests/ has the other.
//
// A Loop runs callbacks one at a time. Everything made from a Loop is used and destroyed only in that
// Loop's callbacks (or while it is not running). No callback is ever run from inside the call that
// registered it, and destroying a Timer, Stream or Listener, even from its own callback, cancels what is
// registered on it.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/descriptor.h"
#include "rangewell/status.h"

namespace rangewell::io {

class KernelCopier;

using Callback = std::function<void()>;

class Timer {
 public:
  virtual ~Timer() = default;
  // Runs `callback` once, at `when` or later. Replaces whatever was set before.
  virtual void Set(Time when, Callback callback) = 0;
  virtual void Cancel() = 0;
  virtual bool pending() const = 0;
};

// The outcome of a read or write. No bytes and not closed means "not now": wait and try again.
struct Moved {
  size_t bytes = 0;
  bool closed = false;
};

// How a stream can send bytes without copying them.
enum class Lending {
  kNone,
  // It sends their places. The peer gets whatever lies there when it reads them, and can see whether this end
  // had been destroyed by then.
  kSharedMemory,
  // It gives the kernel their pages. The peer may get whatever those hold at any later time, even after this
  // end has been destroyed, and cannot tell.
  kToKernel,
};

class SocketStream;

// One end of a connection: a socket, or a layer over one. No call blocks. Destroying it closes the connection
// after what was written.
class Stream {
 public:
  virtual ~Stream() = default;

  // At most kMaxBuffers buffers, which hold at least one byte. A Write must begin with the bytes that the
  // last one did not take, since TLS may have encrypted them already.
  static constexpr size_t kMaxBuffers = 1024;
  virtual Moved Read(std::span<const iovec> into) = 0;
  virtual Moved Write(std::span<const iovec> from) = 0;
  // For a caller that writes again at once if all of `from` is taken. The last packet waits to be filled.
  virtual Moved WriteWithMoreToCome(std::span<const iovec> from) { return Write(from); }

  // What Lend would do with so many bytes in so many runs, or kNone if Write would cost less.
  virtual Lending HowToLend(uint64_t /*bytes*/, size_t /*runs*/) const { return Lending::kNone; }
  // As Write, but without a copy if it can. The kernel is never lent a buffer of up to kMaxCopiedByLend
  // bytes.
  static constexpr size_t kMaxCopiedByLend = 256;
  virtual Moved Lend(std::span<const iovec> from) { return Write(from); }

  // Runs `callback` once, as soon as a Read (or Write) is worth trying, which may be right away. Replaces
  // a callback that has not run yet.
  virtual void WhenReadable(Callback callback) = 0;
  virtual void WhenWritable(Callback callback) = 0;

  // A hint that the peer will send this many more bytes without waiting for an answer, so WhenReadable need
  // not wake its thread for fewer. It holds until it is replaced; 1 is the usual.
  virtual void WakeOnlyFor(size_t /*bytes*/) {}

  // Why the stream closed, for messages.
  virtual std::string error() const = 0;
  // Whether that was because one end did not accept the other's credentials.
  virtual bool denied() const { return false; }

  // Whether a handshake is still going on, in which case Write has taken nothing yet.
  virtual bool opening() const { return false; }
  // How long the handshake has waited for this thread in all. That is no silence of the peer's.
  virtual Duration held_up() const { return {}; }
  // Bytes that are the same at both ends, but not across a go-between, once a byte has been moved. Plain TCP
  // has none.
  virtual std::string binding() const { return {}; }

  // The bottom layer. A dialer's handshake may replace it.
  virtual SocketStream& socket() = 0;
};

// What only the kernel knows or does about a connection.
class SocketStream : public Stream {
 public:
  SocketStream& socket() final { return *this; }

  // Whether the packets sent from now on are marked as background traffic (DSCP CS1), which a network with
  // priorities serves last.
  virtual void MarkAsBackground(bool /*marked*/) {}
  // From now on the kernel takes only about this much more than it can send.
  virtual void LimitUnsent(size_t /*bytes*/) {}
  // Makes the destructor reset the connection, discarding whatever has not been delivered.
  virtual void DiscardOnClose() = 0;
  // Whether the kernel still keeps bytes that the peer's host has not acknowledged.
  virtual bool has_undelivered() const { return false; }

  // Numeric addresses without a port. They are known once a byte has been moved.
  virtual std::string local_host() const = 0;
  virtual std::string peer_host() const = 0;
  bool crosses_link() const { return local_host() != peer_host(); }
  // Known only while a process on this host has the other end open, and so not before it has accepted.
  virtual std::optional<uid_t> peer_user() const { return std::nullopt; }
  // Whether the address that was dialed is a loopback address. Not known while its name is being resolved.
  virtual std::optional<bool> dialed_loopback() const { return false; }
  // Whether it never opened because the peer's host said that nothing listens there.
  virtual bool nobody_listens() const { return false; }

  // How long ago the bytes last read reached this host, or 0 if that is not known. It is time that they
  // waited for a processor, which says nothing about the network.
  virtual Duration since_arrival() const { return {}; }

  // The rest is for connections within a host. The descriptors that a server attaches, kMaxAttached at most,
  // leave with the next bytes that it writes. The dialer takes them in order once it has read those, and gets
  // none for one that was lost.
  static constexpr size_t kMaxAttached = 8;
  virtual void Attach(Descriptor) {}
  virtual Descriptor TakeAttached() { return Descriptor(); }
  // Whether the peer's end is gone at this instant, even if its bytes are still unread. TCP can never tell,
  // since the news takes time and may be lost.
  virtual bool closed_by_peer() const { return false; }
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual std::string address() const = 0;  // HOST:PORT, with the real port if 0 was asked for.
};

class Loop {
 public:
  virtual ~Loop() = default;

  // These two may be called from any thread. Callbacks posted by one thread run in order.
  virtual Time Now() const = 0;
  virtual void Post(Callback callback) = 0;

  // The time since 1970. It may jump, and differ between hosts, so only the expiry of objects depends on it.
  virtual Duration UnixTime() const { return Now().time_since_epoch(); }

  // For just before a short step in which this thread had better not lose its processor. If it has had that
  // for a while and others are waiting, they get it first.
  virtual void YieldFirst() {}
  // Whether the last such wait was so long that another, this soon, would noticeably slow the thread.
  virtual bool contended() const { return false; }
  // The longest that a thread of this process has lately waited to get its processor back from that.
  virtual Duration longest_round() const { return {}; }
  // The same as it is just now, which takes a few more yields to find out. They stop at one of `enough`.
  virtual Duration MeasureRound(Duration /*enough*/) { return {}; }
  // Null if there is none. It may be asked for from any thread.
  virtual KernelCopier* copier() { return nullptr; }

  virtual uint64_t Random() = 0;
  virtual std::unique_ptr<Timer> NewTimer() = 0;

  // Returns at once. The stream moves nothing until it is connected, and closes if that fails.
  virtual std::unique_ptr<Stream> Connect(const std::string& address) = 0;

  // Deals connections out to `workers` in turn. `on_accept` runs on the worker, with that worker's index.
  using AcceptCallback = std::function<void(size_t worker, std::unique_ptr<Stream>)>;
  virtual Result<std::unique_ptr<Listener>> Listen(const std::string& address, std::vector<Loop*> workers,
                                                   AcceptCallback on_accept) = 0;

  // The same two for connections within this host. `address` is the one that the server advertises.
  // Connecting gives null if no server here listens in this way.
  virtual std::unique_ptr<Stream> ConnectLocally(const std::string& /*address*/) { return nullptr; }
  virtual Result<std::unique_ptr<Listener>> ListenLocally(const std::string& /*address*/, std::vector<Loop*>,
                                                          AcceptCallback) {
    return Status(Code::kUnavailable, "this loop has no connections within a host");
  }
};

}  // namespace rangewell::io
