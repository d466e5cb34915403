// Knows the meta servers, and which of them owns and stands by for each key. Lives on the first loop.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/pool_address.h"
#include "rangewell/status.h"
#include "wire/caller.h"

namespace rangewell::client {

// The map may be out of date. That costs a retry, since a server that is not the owner says so.
class Router {
 public:
  Router(io::Loop& loop, access::CredentialsPtr credentials, PoolAddress address);

  struct Route {
    wire::Caller* owner = nullptr;
    wire::Caller* standby = nullptr;
    wire::Caller* former_standby = nullptr;
  };
  // Here and below, a shard's number will do for the hash of a key in it.
  Route RouteFor(uint64_t key_hash) const;
  Route RouteFor(const std::string& key) const { return RouteFor(StableHash(key)); }

  // Caller::Call, which also notices when the server has a different map, and goes through another server if
  // this one has long been out of reach, or its handshake fails.
  void Call(wire::Caller& addressee, wire::Message& call, Duration timeout, wire::Caller::Done done);
  bool Avoids(const wire::Caller& server) const;  // Whether it would rather do that.

  // Calls the key's owner once. If no response comes, `done` is given one that says RETRY and is not `heard`.
  using Answered = std::function<void(wire::Response, bool heard)>;
  void AskOwner(const std::string& key, wire::Message& call, Answered done) {
    AskOwner(StableHash(key), call, std::move(done));
  }
  // An answer that is a Listing goes to `listed` instead.
  using Listed = std::function<void(wire::Listing)>;
  void AskOwner(uint64_t key_hash, wire::Message& call, Answered done, Listed listed = nullptr);

  // For when a server says that the ledger is away. It may be just that server which is cut off, and then the
  // others take its shards, so this asks them all.
  enum class NewOwner {
    kFound,
    kExpected,  // Some server is in touch with the ledger.
    kNone,
  };
  void CheckForNewOwner(uint64_t key_hash, const wire::Caller* owner, std::function<void(NewOwner)> done);

  // Fetches the map soon, from the next server in turn. Cheap to call often.
  void Refresh();
  // The same from the servers that it knows and that the map lacks, since they may have joined.
  void AskOutsiders();

  // Fetches the map from whichever known server answers first. If that is not proven, or does not list
  // the rest, it waits a moment for them.
  void Reach(Duration timeout, std::function<void(Status)> done);
  // For a client that has reached a pool, and has yet to use it. Unless it was given an id, the pool that has
  // answered may be the wrong one for as long as any of the addresses could be another's.
  Status CheckOnePoolIsMeant() const;

  wire::Caller& CallerFor(const std::string& address);
  const wire::PoolMap& map() const { return map_; }
  // Whether there is no map yet, or a server has shown that it has a newer one which is not here yet.
  bool map_outdated() const { return routes_.empty() || newer_map_exists_; }
  std::vector<std::string> KnownServers();

 private:
  struct Commit;
  // Commits that wait for the next check that their server is alive and still their owner.
  struct Overdue {
    std::vector<std::weak_ptr<Commit>> commits;
    Time next_check = kLongAgo;
    std::unique_ptr<io::Timer> timer;
  };

  bool MayDial(const wire::Caller& server);
  void NoteSameMap(const wire::Caller& server);
  void Unheard(std::string reason, const Answered& done);
  std::vector<wire::Caller*> WaysRound(const wire::Caller& server);
  wire::Caller& WayTo(wire::Caller& server, wire::Message& call);
  void CallAboutKey(uint64_t key_hash, wire::Caller& server, wire::Message& call, wire::Caller::Done done);
  void WatchOwner(const std::shared_ptr<Commit>& commit);
  void CheckOwner(wire::Caller& server);
  void NoteFormerMember(const std::string& address);
  void FetchMap(wire::Caller& server, Duration timeout, std::function<void(bool)> done);
  void ChangePool(wire::Message& other, io::Callback done);
  std::string TwoPoolsMessage() const;
  void ChooseInformants();
  void KeepInTouch();
  wire::Message MapCall(const wire::Caller& server) const;
  bool MayFetchMap();
  void Adopt(wire::Message& message);

  io::Loop& loop_;
  const access::CredentialsPtr credentials_;
  const uint64_t named_pool_;  // By the address, or 0.
  const std::vector<std::string> seeds_;
  std::map<std::string, uint64_t> pool_at_;  // For each server whose last fetch was answered.
  std::map<std::string, std::unique_ptr<wire::Caller>> callers_;
  wire::PoolMap map_;
  std::deque<std::string> former_members_;  // The latest to have left the map, which may come back.
  bool proven_ = false;                     // See wire::Message.
  uint64_t stranger_ = 0;                   // A pool that has been seen to live beside the client's.
  // By shard. Each is worked out when it is first needed, since a handover makes a map for each server.
  mutable std::vector<std::optional<Route>> routes_;
  std::map<uint64_t, wire::Caller*> informants_;  // The members that tell it when the members change.
  Time adopted_at_ = kLongAgo;
  bool newer_map_exists_ = false;
  Time last_fetch_ = kLongAgo;
  // The server that last answered with this client's map, and when. And when another one last did.
  const wire::Caller* has_same_map_ = nullptr;
  Time one_had_same_map_ = kLongAgo;
  Time two_had_same_map_ = kLongAgo;
  std::map<const wire::Caller*, Time> next_dial_;
  std::unique_ptr<io::Timer> in_touch_timer_ = loop_.NewTimer();
  std::map<const wire::Caller*, Time> next_probe_;  // Of whether they can be reached again.
  std::map<const wire::Caller*, Overdue> overdue_;
  Time outsiders_asked_ = kLongAgo;
  size_t next_server_ = 0;
  Time asked_all_ = kLongAgo;
  Time ledger_seen_ = kLongAgo;  // A server that was asked for its map then was confirmed.
  int unanswered_by_all_ = 0;
  std::vector<io::Callback> waiting_for_all_;
  std::vector<io::Callback> waiting_for_change_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
