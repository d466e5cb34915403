#include "transfer/connection_pool.h"

#include "wire/dial.h"

namespace rangewell::transfer {
namespace {

constexpr Duration kMaxIdleTime = 60s;

}  // namespace

std::unique_ptr<Connection> ConnectionPool::Take(const std::string& node) {
  auto found = by_node_.find(node);
  if (found == by_node_.end() || found->second.empty()) return TakeNew(node);
  auto idle = found->second.back();
  found->second.pop_back();
  auto connection = std::move(idle->connection);
  idle_.erase(idle);
  return connection;
}

void ConnectionPool::CloseIdle(const std::string& node) {
  if (auto stale = by_node_.extract(node)) {
    for (auto idle : stale.mapped()) idle_.erase(idle);
  }
}

std::unique_ptr<Connection> ConnectionPool::TakeNew(const std::string& node) {
  CloseIdle(node);
  auto connection = std::make_unique<Connection>();
  connection->node = node;
  connection->dialed = loop_.Now();
  connection->stream = wire::Dial(loop_, credentials_, node);
  return connection;
}

void ConnectionPool::GiveBack(std::unique_ptr<Connection> connection) {
  connection->reused = true;
  auto& of_node = by_node_[connection->node];
  of_node.push_back(idle_.insert(idle_.end(), {std::move(connection), loop_.Now()}));
  if (idle_.size() > max_idle_) CloseOldest();
  if (!timer_->pending()) CloseUnused();
}

void ConnectionPool::CloseOldest() {
  auto of_node = by_node_.find(idle_.front().connection->node);
  of_node->second.erase(of_node->second.begin());
  if (of_node->second.empty()) by_node_.erase(of_node);
  idle_.pop_front();
}

void ConnectionPool::CloseUnused() {
  while (!idle_.empty() && loop_.Now() - idle_.front().since >= kMaxIdleTime) CloseOldest();
  if (!idle_.empty()) timer_->Set(idle_.front().since + kMaxIdleTime + 1s, [this] { CloseUnused(); });
}

}  // namespace rangewell::transfer
