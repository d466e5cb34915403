#include "node/worker.h"

#include <algorithm>
#include <vector>

#include "node/serve/session.h"
#include "node/serve/sharing_stream.h"

namespace rangewell::node {
namespace {

// One that was used more lately may be about to be used again, or have a write that awaits its commit.
constexpr Duration kGivesWayAfter = 1s;
constexpr size_t kClosedAtOnce = 64;  // So that few handshakes pay for a search.

}  // namespace

Worker::Worker(io::Loop& loop, access::CredentialsPtr credentials, wire::ServerIdentity identity,
               wire::ConnectionBudgets budgets, Store& store, Sharing& sharing, Traffic& traffic,
               EgressTracker& egress)
    : loop_(loop),
      store_(store),
      sharing_(sharing),
      traffic_(traffic),
      egress_(egress),
      acceptor_(
          loop, std::move(credentials), std::move(identity), std::move(budgets),
          [&traffic] { ++traffic.turned_away; }, std::bind_front(&Worker::CloseIdleFor, this)),
      expiry_timer_(loop.NewTimer()) {}

Worker::~Worker() = default;

void Worker::Serve(std::unique_ptr<io::Stream> stream) {
  if (sessions_.size() >= wire::ConnectionBudgets::kMaxConnections) return;
  uint64_t id = ++last_session_;
  sessions_[id] = std::make_unique<Session>(*this, id, acceptor_.Admit(std::move(stream)));
}

void Worker::ServeLocally(std::unique_ptr<io::Stream> socket) {
  if (sessions_.size() >= wire::ConnectionBudgets::kMaxConnections) return;
  io::Stream* const local = socket.get();
  wire::Acceptor::Entrant entrant = acceptor_.Admit(std::move(socket));
  entrant.stream =
      std::make_unique<SharingStream>(loop_, std::move(entrant.stream), *entrant.principal, sharing_);
  uint64_t id = ++last_session_;
  sessions_[id] = std::make_unique<Session>(*this, id, std::move(entrant), local);
}

void Worker::Close(Session& session) { sessions_.erase(session.id()); }

void Worker::ClosePreempted() {
  for (auto next = sessions_.begin(); next != sessions_.end();) (next++)->second->CloseIfPreempted();
}

// The longest idle go, of the tenant that has the most connections here. None go for one that has more.
bool Worker::CloseIdleFor(uint64_t tenant) {
  struct Held {
    size_t count = 0;
    std::vector<Session*> idle;
  };
  std::map<uint64_t, Held> tenants;
  const Time unused = loop_.Now() - kGivesWayAfter;
  for (const auto& [id, session] : sessions_) {
    if (!session->peer().is_tenant()) continue;
    Held& held = tenants[session->peer().tenant];
    ++held.count;
    if (session->idle_since() <= unused) held.idle.push_back(session.get());
  }
  Held* largest = &tenants[tenant];
  for (auto& [other, held] : tenants) {
    if (!held.idle.empty() && held.count >= largest->count) largest = &held;
  }
  std::vector<Session*>& idle = largest->idle;
  std::ranges::stable_sort(idle, {}, &Session::idle_since);
  idle.resize(std::min(idle.size(), kClosedAtOnce));
  for (Session* session : idle) session->Reset();
  return !idle.empty();
}

void Worker::WithdrawAt(Time deadline, const Version& version, std::weak_ptr<StoredObject> object) {
  // Writers choose the deadlines, so writes that are over must not be remembered until then.
  if (expiries_.size() > sweep_expiries_at_) {
    std::erase_if(expiries_, [&](const auto& entry) {
      return !store_.IsUnpublished(entry.second.first, entry.second.second);
    });
    sweep_expiries_at_ = 2 * expiries_.size();
  }
  auto added = expiries_.emplace(deadline, std::pair(version, std::move(object)));
  if (added == expiries_.begin()) expiry_timer_->Set(deadline, [this] { WithdrawExpired(); });
}

void Worker::WithdrawExpired() {
  while (!expiries_.empty() && expiries_.begin()->first <= loop_.Now()) {
    auto [version, object] = expiries_.extract(expiries_.begin()).mapped();
    store_.Withdraw(version, object);
  }
  if (!expiries_.empty()) expiry_timer_->Set(expiries_.begin()->first, [this] { WithdrawExpired(); });
}

}  // namespace rangewell::node
