#include "transfer/connection_pool.h"

#include <algorithm>
#include <utility>

#include "transfer/jobs/node_request.h"
#include "transport/shm/shm_transport.h"
#include "transport/tcp/tcp_transport.h"
#include "wire/dial.h"

namespace rangewell::transfer {
namespace {

constexpr Duration kMaxIdleTime = 60s;
constexpr Duration kFlushIdleAfter = 10ms;
constexpr size_t kMaxHandshakes = 4;  // With one node.
constexpr size_t kMaxTold = 64;
constexpr Duration kTellTimeout = 1s;
constexpr size_t kMaxUnmentioned = 256;

}  // namespace

Connection::Connection(ConnectionPool& pool, std::string node)
    : node(std::move(node)), dialed(pool.loop_.Now()), pool_(pool), token_(pool.token_.Changes()) {
  if (auto local = pool.local_nodes_ != nullptr ? pool.local_nodes_->Dial(pool.loop_, this->node) : nullptr) {
    transport = std::make_unique<transport::ShmTransport>(*local);
    stream = std::move(local);
  } else {
    stream = wire::Dial(pool.loop_, pool.credentials_, this->node);
    transport = std::make_unique<transport::TcpTransport>(*stream, reader, writer);
  }
  pool_.lines_[this->node].handshakes.push_back(this);
}

Connection::~Connection() {
  stream->socket().DiscardOnClose();
  if (!opening_) return;
  auto line = pool_.lines_.find(node);
  std::erase(line->second.handshakes, this);
  if (stream->socket().nobody_listens()) line->second.refused = std::max(line->second.refused, dialed);
  pool_.LineChanged(line);
}

bool Connection::RefusedAfter(Time when) const { return opening_ && pool_.lines_.at(node).refused > when; }

void Connection::CheckOpened() {
  if (!opening_ || stream->opening()) return;
  opening_ = false;
  auto line = pool_.lines_.find(node);
  std::erase(line->second.handshakes, this);
  line->second.last_heard = pool_.loop_.Now();
  pool_.LineChanged(line);
}

Duration Connection::NewlyHeldUp() {
  const Duration before = std::exchange(held_up_, stream->held_up());
  return held_up_ - before;
}

ConnectionPool::Wait::Wait(ConnectionPool& pool, std::string node, Got got)
    : pool_(pool), node_(std::move(node)), got_(std::move(got)) {
  std::list<Wait*>& waiting = pool_.lines_[node_].waiting;
  place_ = waiting.insert(waiting.end(), this);
  NewlyHeldUp();
}

ConnectionPool::Wait::~Wait() {
  if (!got_) return;
  auto line = pool_.lines_.find(node_);
  line->second.waiting.erase(place_);
  pool_.LineChanged(line);
}

Time ConnectionPool::Wait::last_heard() const {
  auto line = pool_.lines_.find(node_);
  return line != pool_.lines_.end() ? line->second.last_heard : kLongAgo;
}

Duration ConnectionPool::Wait::NewlyHeldUp() {
  auto line = pool_.lines_.find(node_);
  if (line == pool_.lines_.end() || line->second.handshakes.empty()) return 0s;
  Duration least = Duration::max();
  for (const Connection* opening : line->second.handshakes)
    least = std::min(least, opening->stream->held_up());
  const Duration before = std::exchange(held_up_, least);
  return std::max<Duration>(held_up_ - before, 0s);
}

ConnectionPool::ConnectionPool(io::Loop& loop, access::CredentialsPtr credentials, size_t max_idle,
                               transport::LocalNodes* local_nodes)
    : loop_(loop),
      credentials_(std::move(credentials)),
      max_idle_(max_idle),
      local_nodes_(local_nodes),
      serve_timer_(loop.NewTimer()),
      flush_timer_(loop.NewTimer()),
      timer_(loop.NewTimer()) {}

ConnectionPool::~ConnectionPool() = default;

void ConnectionPool::Tell(const std::string& node, wire::Message message,
                          const std::function<void(wire::Answer)>& answered) {
  if (told_.size() >= kMaxTold) return loop_.Post([answered] { answered(wire::UNAVAILABLE); });
  const auto place = told_.emplace(told_.end());
  *place = std::make_unique<NodeRequest>(
      *this, node, std::move(message), kTellTimeout, [this, place, answered](wire::Response* response) {
        const wire::Answer answer = response != nullptr ? response->answer() : wire::UNAVAILABLE;
        told_.erase(place);
        answered(answer);
      });
}

void ConnectionPool::Mention(const std::string& node, wire::Message message) {
  if (HasIdle(node)) {
    Connection& connection = *idle_.at(node).back().connection;
    if (!connection.stream->opening()) {
      connection.writer.Add(message);
      connection.writer.Flush(*connection.stream);  // At once, since the client may be about to close.
      return;
    }
  }
  if (unmentioned_.size() >= kMaxUnmentioned) unmentioned_.clear();  // Their nodes have probably gone.
  unmentioned_.emplace(node, std::move(message));
}

bool ConnectionPool::HasIdle(const std::string& node) const {
  auto found = idle_.find(node);
  return found != idle_.end() && !found->second.empty();
}

bool ConnectionPool::MustWait(const std::string& node) const {
  auto line = lines_.find(node);
  if (line == lines_.end()) return false;
  return !line->second.waiting.empty() ||
         (line->second.handshakes.size() >= kMaxHandshakes && !HasIdle(node));
}

void ConnectionPool::LineChanged(Lines::iterator line) {
  if (!line->second.waiting.empty()) {
    if (!serve_timer_->pending()) serve_timer_->Set(loop_.Now(), [this] { ServeWaiting(); });
  } else if (line->second.handshakes.empty()) {
    lines_.erase(line);
  }
}

void ConnectionPool::ServeWaiting() {
  auto can_serve = [this](const Lines::value_type& entry) {
    const auto& [node, line] = entry;
    return !line.waiting.empty() && (line.handshakes.size() < kMaxHandshakes || HasIdle(node));
  };
  // One at a time, since being served may change any line.
  auto line = std::ranges::find_if(lines_, can_serve);
  if (line == lines_.end()) return;
  serve_timer_->Set(loop_.Now(), [this] { ServeWaiting(); });
  Wait& first = *line->second.waiting.front();
  line->second.waiting.pop_front();
  std::unique_ptr<Connection> connection = Take(first.node_);
  LineChanged(line);
  std::exchange(first.got_, nullptr)(std::move(connection));
}

bool ConnectionPool::IsOutdated(const Connection& connection) {
  return connection.token_ != token_.Changes() ||
         (local_nodes_ != nullptr && !connection.transport->maps_memory() &&
          local_nodes_->MayShareAgain(loop_, connection.dialed));
}

std::unique_ptr<Connection> ConnectionPool::Take(const std::string& node) {
  auto found = idle_.find(node);
  if (found == idle_.end() || found->second.empty() || IsOutdated(*found->second.back().connection))
    return TakeNew(node);
  auto connection = std::move(found->second.back().connection);
  found->second.pop_back();
  --idle_count_;
  connection->NewlyHeldUp();
  return connection;
}

void ConnectionPool::CloseIdle(const std::string& node) {
  const auto stale = idle_.find(node);
  if (stale == idle_.end()) return;
  idle_count_ -= stale->second.size();
  idle_.erase(stale);
}

std::unique_ptr<Connection> ConnectionPool::TakeNew(const std::string& node) {
  CloseIdle(node);
  return std::make_unique<Connection>(*this, node);
}

void ConnectionPool::GiveBack(std::unique_ptr<Connection> connection) {
  connection->reused = true;
  connection->CheckOpened();
  if (auto line = lines_.find(connection->node); line != lines_.end()) {
    if (!connection->stream->opening()) line->second.last_heard = loop_.Now();
    LineChanged(line);
  }
  while (!unmentioned_.empty() && !connection->stream->opening()) {
    const auto mention = unmentioned_.extract(connection->node);
    if (!mention) break;
    connection->writer.Add(mention.mapped());
  }
  if (connection->writer.queued() > 0) FlushSoon(connection->node);
  auto& of_node = idle_[connection->node];
  of_node.push_back({std::move(connection), loop_.Now()});
  if (++idle_count_ > max_idle_) CloseOldest();
  if (!timer_->pending()) CloseUnused();
}

void ConnectionPool::FlushSoon(const std::string& node) {
  if (unflushed_.empty()) flush_timer_->Set(loop_.Now() + kFlushIdleAfter, [this] { FlushIdle(); });
  if (std::ranges::count(unflushed_, node) == 0) unflushed_.push_back(node);
}

// What a full socket does not take leaves with the next request.
void ConnectionPool::FlushIdle() {
  for (const std::string& node : unflushed_) {
    for (Idle& idle : idle_[node]) idle.connection->writer.Flush(*idle.connection->stream);
  }
  unflushed_.clear();
}

// The search costs far less than the new connection that has made it necessary.
void ConnectionPool::CloseOldest() {
  const auto oldest = std::ranges::min_element(idle_, {}, [](const auto& entry) {
    return entry.second.empty() ? kNever : entry.second.front().since;
  });
  oldest->second.erase(oldest->second.begin());
  if (oldest->second.empty()) idle_.erase(oldest);
  --idle_count_;
}

void ConnectionPool::CloseUnused() {
  const Time unused = loop_.Now() - kMaxIdleTime;
  Time oldest = kNever;
  for (auto& [node, idle] : idle_) {
    const auto kept = std::ranges::upper_bound(idle, unused, {}, &Idle::since);
    idle_count_ -= kept - idle.begin();
    idle.erase(idle.begin(), kept);
    if (!idle.empty()) oldest = std::min(oldest, idle.front().since);
  }
  erase_if(idle_, [](const auto& entry) { return entry.second.empty(); });
  if (oldest < kNever) timer_->Set(oldest + kMaxIdleTime + 1s, [this] { CloseUnused(); });
}

}  // namespace rangewell::transfer
