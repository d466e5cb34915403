// Reads the ranges of one object. It finds out where the object is, offers those nodes to a Download, and
// looks the object up again when they fail. Which node is asked for which bytes, and when, is the scheduler's
// business.
#pragma once

#include <optional>

#include "client/operations/plan.h"
#include "client/operations/source_failures.h"
#include "client/runtime/context.h"
#include "transfer/jobs/download.h"

namespace rangewell::client {

// Lives on its read's I/O thread.
class ObjectReader final : transfer::Download::Observer {
 public:
  struct Options {
    Time began;
    Time deadline;
    bool accept_expired = false;
    bool fail_fast = false;
    uint64_t call_bytes = 0;      // That its call reads, from all objects.
    Revocable* access = nullptr;  // To the caller's memory.
    std::function<void(uint64_t bytes)> on_progress = {};
    // Called whenever a lookup shows that the read can only wait for a server that has failed.
    std::function<void()> on_stranded;
    // Called once, after which nothing writes to the caller's memory. It may destroy the reader.
    std::function<void(Status)> done;
  };

  ObjectReader(Context& context, IoThread& home, ObjectPlan object, Options options);

  // Neither calls `done` before it returns. Start adds to `lookups` if it needs one, for the caller to send.
  void Start(std::vector<Resolver::Request>& lookups);
  void Stop(Status why);

  const Plan& plan() const { return object_.plan; }
  // For how long every node that it could ask has been silent to this client.
  Duration Silence() const;
  // For when that is long. A read that waits for its turn at such a node is not told that it has stalled.
  void LookForOtherSources();

 private:
  io::Timer& timer();  // Most reads need none.
  Resolver::Request LookupRequest(bool fresh, bool certain = false);
  void LookUpAgainAfter(Duration pause);
  bool AwaitsPut(const Status& miss) const;
  void Resolved(Result<PlacementPtr> placement);
  Status Unsuitable(const Placement& placement) const;
  void Begin();
  void OfferSources();
  bool SettleVersion();
  void Deliver();

  bool WorthKeepingNearby();
  void Spread(wire::Spread::Reason reason);
  void SpreadAnswered(PlacementPtr placement);

  void OnFetched(const std::string& node, const transfer::FetchResult& result) override;
  void OnRechecked(const std::string& node, bool damaged) override { failures_.NoteRecheck(node, damaged); }
  void OnOutOfSources() override;
  void OnEnd(transfer::Download::Ending ending) override;
  void OnStalled() override;
  void OnVerified(uint64_t offset) override;
  transfer::FetchThread* SpareThread() override;

  // How far the read has got in asking the owner for relief from a crowd.
  enum class Relief {
    kNotNeeded,
    kAwaited,  // Meanwhile it asks no node.
    kSettled,  // It now insists on being served wherever it asks.
  };

  Context& context_;
  IoThread& home_;
  io::Loop& loop_;
  ObjectPlan object_;
  Options options_;

  PlacementPtr placement_;
  bool resolving_ = false;
  bool fresh_ = false;    // The latest lookup was sent after the read began.
  bool certain_ = false;  // The same lookup was `certain`, as in Resolver::Request.
  // Of `placement_`'s version, unless it has been stopped because that changed.
  std::optional<transfer::Download> download_;
  SourceFailures failures_;
  uint64_t announced_ = 0;
  std::optional<Status> ending_;  // OK once all has been fetched. From then on a lookup changes nothing.

  bool keep_nearby_ = false;
  bool spread_asked_ = false;
  Relief relief_ = Relief::kNotNeeded;
  Backoff backoff_;
  std::unique_ptr<io::Timer> timer_;
  std::unique_ptr<io::Timer> spread_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
