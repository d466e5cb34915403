// Finds out where an object is: from the cache, or else from its shard's owner or standby.
#pragma once

#include <unordered_map>

#include "client/lookup/lookup_batcher.h"
#include "client/lookup/placement_cache.h"
#include "client/runtime/backoff.h"
#include "transfer/jobs/manifest_search.h"

namespace rangewell::client {

// What a call that fails fast is told when the owner has lost touch with all of the object's holders.
inline Status HoldersDown() { return {Code::kUnavailable, "every node that holds it is down"}; }
// The miss of a key whose put is under way.
inline Status BeingPut() { return {Code::kMiss, "it is still being written"}; }

// The public calls may be made on any loop. The work is done on the first.
class Resolver {
 public:
  struct Request {
    std::string key;
    Time began;  // When the caller's call did.
    Time deadline;
    bool fresh = false;  // It must not share the answer to a lookup that had already been sent.
    io::Loop* reply_on = nullptr;
    std::function<void(Result<PlacementPtr>)> done;  // Not called if the deadline passes first.
    bool fail_fast = false;  // As in ReadOptions. The caller sees to a placement whose holders are down.
    // The caller will ask no node, so the placement must be of a version that had not been removed when the
    // call began. It is `fresh` too.
    bool certain = false;
    // Called on `reply_on` if a server answers that the request must wait: for a takeover, or a remove.
    io::Callback put_off = nullptr;
  };

  Resolver(transfer::ConnectionPool& connections, Router& router, Tallies& tallies);

  // Also sees to it that a placement in use is looked up again now and then.
  PlacementPtr Cached(const std::string& key, Time began);
  void Resolve(std::vector<Request> requests);
  // Has the placements cached, or on their way, by the time that they are asked for.
  void Prefetch(std::vector<std::string> keys, bool fail_fast);
  PlacementCache& cache() { return cache_; }
  bool ServersOverloaded(Time now) const { return batcher_.ServersOverloaded(now); }

  // Asks the owner for a further source of a hot object. `done` is given a placement of the same version, or
  // null, on `reply_on`. Asking while another has just asked costs nothing.
  void Spread(PlacementPtr known, wire::Spread spread, io::Loop& reply_on,
              std::function<void(PlacementPtr)> done);

 private:
  struct Waiter {
    Request request;
    bool joined_late = false;
  };

  // Everyone who wants a key shares one search, which goes in rounds: the owner, and if need be the standby.
  // Those who fail fast share another, so that they never wait out the pauses between its rounds.
  struct Search {
    bool fail_fast = false;
    RecycledVector<Waiter> waiters;
    PlacementPtr known;
    uint64_t round = 0;
    uint64_t flushes_before = 0;
    Time asked;
    int unanswered = 0;
    int silences = 0;  // Of its holders, when asked for the manifest.
    wire::Caller* owner = nullptr;
    wire::Caller* standby = nullptr;  // Each of these two, until it is asked.
    wire::Caller* former_standby = nullptr;
    bool no_ledger = false;
    bool put_off = false;
    bool asked_third = false;
    Status owners_denial;
    Time unavailable_since = kNever;
    Backoff backoff;
    std::unique_ptr<io::Timer> timer;
    std::unique_ptr<transfer::ManifestSearch> manifest_search;
  };
  using Searches = std::unordered_map<std::string, Search, std::hash<std::string>, std::equal_to<>,
                                      RecyclingAllocator<std::pair<const std::string, Search>>>;
  using Entry = Searches::value_type;

  Searches& SearchesFor(bool fail_fast) { return fail_fast ? fail_fast_searches_ : searches_; }
  void Join(Request request);
  void RenewGathered();
  void StartRound(Entry& entry);
  void Ask(Entry& entry, wire::Caller& server, bool awaited = true);
  void Hedge(Entry& entry, bool alone);
  void AskStandby(Entry& entry);
  void AskAround(Entry& entry);
  static void NotePutOff(Search& search);
  void GiveUpIfAllSilent(Entry& entry);
  void Answered(Entry& entry, const wire::Caller& server, wire::Placement& answer);
  PlacementPtr Keep(const std::string& key, const wire::Placement& answer, Manifest::Ptr manifest,
                    Time asked);
  void TrySilentHolders(Entry& entry, const wire::Placement& answer);
  void Granted(Entry& entry, wire::Placement& answer);
  // If it is `unnoticed`, the server that answered still takes some holder to be up.
  void Unavailable(Entry& entry, const std::string& reason, bool unnoticed = false);
  void RetryLater(Entry& entry, const std::string& reason);
  void Settle(Entry& entry, const Result<PlacementPtr>& result);
  void Erase(Entry& entry);
  static void Reply(Request& request, Result<PlacementPtr> result);

  io::Loop& loop_;
  transfer::ConnectionPool& connections_;
  Router& router_;
  Tallies& tallies_;
  PlacementCache cache_;
  LookupBatcher batcher_;
  Searches searches_;
  Searches fail_fast_searches_;
  std::map<std::pair<std::string, wire::Spread::Reason>, std::vector<std::function<void(PlacementPtr)>>>
      spreads_;
  uint64_t last_round_ = 0;
  std::vector<std::string> to_renew_;
  std::unique_ptr<io::Timer> renewal_timer_;
};

}  // namespace rangewell::client
