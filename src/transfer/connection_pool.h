// Connections to nodes. Each carries one transfer at a time, so a small read never waits behind a large one,
// and giving a transfer up is just closing its connection.
#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "access/token_watch.h"
#include "io/loop.h"
#include "transport/shm/local_nodes.h"
#include "transport/transport.h"
#include "wire/framing.h"

namespace rangewell::transfer {

class ConnectionPool;
class NodeRequest;

// Resets the connection when destroyed, which tells the node at once to forget what was under way on it.
class Connection {
 public:
  Connection(ConnectionPool& pool, std::string node);
  Connection(const Connection&) = delete;
  ~Connection();

  // Its user calls this whenever the handshake may have ended, so that another can begin. That is not before
  // the stream has been writable, since TCP's own handshake shows in no other way.
  void CheckOpened();
  // Whether this one is new, and another to its node that was dialed after `when` found nobody listening.
  bool RefusedAfter(Time when) const;
  // What `stream->held_up()` has grown by since the last call.
  Duration NewlyHeldUp();

  const std::string node;
  const Time dialed;
  std::unique_ptr<io::Stream> stream;
  wire::FrameReader reader{};
  wire::FrameWriter writer;
  std::unique_ptr<transport::Transport> transport;  // For the answers to reads.
  bool reused = false;  // If so it may have gone stale while idle, and a failure says little about the node.

 private:
  friend class ConnectionPool;

  ConnectionPool& pool_;
  const uint64_t token_;  // As its pool counts them.
  bool opening_ = true;
  Duration held_up_{};
};

// Belongs to one loop, and outlives its connections.
//
// A handshake costs as much as hundreds of small reads. So only a few are under way with a node at a time,
// and in a burst the other transfers take whichever connection is free first.
class ConnectionPool {
 public:
  // A place in the line for a connection, for as long as it exists.
  class Wait {
   public:
    using Got = std::function<void(std::unique_ptr<Connection>)>;

    // `got` may destroy the Wait, and never runs in the constructor.
    Wait(ConnectionPool& pool, std::string node, Got got);
    Wait(const Wait&) = delete;
    ~Wait();

    // When the node last finished a handshake or a transfer, since its line formed.
    Time last_heard() const;
    // How long, since the last call, all the handshakes that it is behind have waited for this thread.
    Duration NewlyHeldUp();

   private:
    friend class ConnectionPool;

    ConnectionPool& pool_;
    const std::string node_;
    Got got_;
    std::list<Wait*>::iterator place_;
    Duration held_up_{};
  };

  // With `local_nodes`, connections to the nodes on this host share their memory.
  ConnectionPool(io::Loop& loop, access::CredentialsPtr credentials, size_t max_idle,
                 transport::LocalNodes* local_nodes = nullptr);
  ~ConnectionPool();

  io::Loop& loop() const { return loop_; }

  // Sends a message that is to arrive even if its sender has gone by then, unless very many are under way.
  // `answered` is called later in any case, with UNAVAILABLE if no answer came.
  void Tell(
      const std::string& node, wire::Message message,
      const std::function<void(wire::Answer)>& answered = [](wire::Answer) {});

  // Sends a message that has no answer and may be lost. It opens no connection, but takes one that is idle,
  // or the next that comes to be.
  void Mention(const std::string& node, wire::Message message);

  // Whether a transfer to `node` should Wait, instead of calling Take.
  bool MustWait(const std::string& node) const;

  // The most recently used idle connection to `node`, unless that is outdated, or a new one.
  std::unique_ptr<Connection> Take(const std::string& node);

  // Also closes the idle ones to `node`, for when one of them has turned out to be stale.
  std::unique_ptr<Connection> TakeNew(const std::string& node);
  void CloseIdle(const std::string& node);

  // For a connection with nothing under way on it. Callbacks left on its stream must be harmless. What is
  // queued in its writer leaves with the next request, or within a few milliseconds.
  void GiveBack(std::unique_ptr<Connection> connection);

 private:
  friend class Connection;

  struct Idle {
    std::unique_ptr<Connection> connection;
    Time since;
  };
  // Exists while a node has handshakes under way, or transfers waiting.
  struct Line {
    std::vector<const Connection*> handshakes;
    std::list<Wait*> waiting;
    Time last_heard = kLongAgo;
    Time refused = kLongAgo;  // When the last connection that found nobody listening was dialed.
  };
  using Lines = std::map<std::string, Line>;

  bool HasIdle(const std::string& node) const;
  // Whether it has an earlier token, or a new one might share memory where it does not.
  bool IsOutdated(const Connection& connection);
  void LineChanged(Lines::iterator line);
  void ServeWaiting();
  void FlushSoon(const std::string& node);
  void FlushIdle();
  void CloseOldest();
  void CloseUnused();

  io::Loop& loop_;
  access::CredentialsPtr credentials_;
  access::TokenWatch token_{credentials_};
  size_t max_idle_;
  transport::LocalNodes* local_nodes_;
  Lines lines_;
  std::unique_ptr<io::Timer> serve_timer_;
  // By node, and oldest first. Taking one or giving it back touches no other, since those are out of the
  // cache.
  boost::unordered_flat_map<std::string, absl::InlinedVector<Idle, 1>> idle_;
  size_t idle_count_ = 0;
  std::vector<std::string> unflushed_;  // Nodes whose idle connections may have bytes queued.
  std::multimap<std::string, wire::Message> unmentioned_;  // By node.
  std::unique_ptr<io::Timer> flush_timer_;
  std::unique_ptr<io::Timer> timer_;
  std::list<std::unique_ptr<NodeRequest>> told_;  // Last, since they hold connections.
};

}  // namespace rangewell::transfer
