// Connections to nodes. Each carries one transfer at a time, so a small read never waits behind a large one,
// and giving a transfer up is just closing its connection.
#pragma once

#include <list>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "access/credentials.h"
#include "io/loop.h"
#include "wire/framing.h"

namespace rangewell::transfer {

// Resets the connection when destroyed, which tells the node at once to forget what was under way on it.
struct Connection {
  ~Connection() { stream->DiscardOnClose(); }

  std::string node;
  std::unique_ptr<io::Stream> stream;
  wire::FrameReader reader{};
  wire::FrameWriter writer;
  Time dialed;
  bool reused = false;  // If so it may have gone stale while idle, and a failure says little about the node.
};

// Belongs to one loop.
class ConnectionPool {
 public:
  ConnectionPool(io::Loop& loop, access::CredentialsPtr credentials, size_t max_idle)
      : loop_(loop), credentials_(std::move(credentials)), max_idle_(max_idle), timer_(loop.NewTimer()) {}

  io::Loop& loop() const { return loop_; }

  // The most recently used idle connection to `node`, or a new one.
  std::unique_ptr<Connection> Take(const std::string& node);

  // Also closes the idle ones to `node`, for when one of them has turned out to be stale.
  std::unique_ptr<Connection> TakeNew(const std::string& node);
  void CloseIdle(const std::string& node);

  // For a connection with nothing under way on it. Callbacks left on its stream must be harmless.
  void GiveBack(std::unique_ptr<Connection> connection);

 private:
  struct Idle {
    std::unique_ptr<Connection> connection;
    Time since;
  };

  void CloseOldest();
  void CloseUnused();

  io::Loop& loop_;
  access::CredentialsPtr credentials_;
  size_t max_idle_;
  std::list<Idle> idle_;  // Oldest first, here and in `by_node_`.
  std::unordered_map<std::string, std::vector<std::list<Idle>::iterator>> by_node_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace rangewell::transfer
