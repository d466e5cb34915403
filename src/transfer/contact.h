// One transfer's contact with a node: its connection, the wait for it, and when the node last showed life.
#pragma once

#include <optional>

#include "transfer/connection_pool.h"

namespace rangewell::transfer {

class Contact {
 public:
  Contact(ConnectionPool& pool, std::string node)
      : pool_(pool), node_(std::move(node)), last_heard_(pool.loop().Now()) {}

  // Calls `begin` when it has a connection: at once, unless it must wait in line.
  void Open(io::Callback begin);
  // For a connection that broke. If it may only have gone stale while idle, takes a new one and says so.
  bool Reopen();
  // For a connection with nothing under way on it.
  void GiveBack() { pool_.GiveBack(std::move(connection_)); }
  void Close();
  // If a node's machine lost power, all idle connections to it are as dead as this one.
  void CloseIdle() { pool_.CloseIdle(node_); }

  // False while it waits for a connection, and once it has let it go.
  bool open() const { return connection_ != nullptr; }
  Connection* operator->() const { return connection_.get(); }

  void Heard(Time now) { last_heard_ = now; }
  // For signs of life that come before the answer.
  void ShookHands(Time when);
  Time last_heard() const { return last_heard_; }
  // Moves `last_heard` on past what is not the node's silence: the line has moved, or a handshake has waited
  // for this thread.
  void CatchUp();

 private:
  ConnectionPool& pool_;
  const std::string node_;
  std::optional<ConnectionPool::Wait> wait_;
  std::unique_ptr<Connection> connection_;
  Time last_heard_;
};

}  // namespace rangewell::transfer
