// The owner's part in a put: choosing nodes, and then preparing, committing and acknowledging.
//
// The object exists once any holder has committed, and none does before all have prepared and the standby has
// heard. The ledger takes no part, unless an absent node may hold an older version.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "meta/index/catalog.h"
#include "meta/index/clears.h"
#include "meta/index/retirements.h"
#include "meta/repair/reconciler.h"

namespace rangewell::meta {

// Is called only while the owner is confirmed.
class Puts {
 public:
  Puts(Catalog& catalog, Retirements& retirements, const Clears& clears, Reconciler& reconciler)
      : catalog_(catalog),
        retirements_(retirements),
        clears_(clears),
        reconciler_(reconciler),
        services_(catalog.services()) {}

  wire::Message Place(const wire::Place& place, const std::string& writer_host);
  void Commit(wire::Commit& commit, const std::string& writer_host, Respond respond);

  // Commits another replica of a version that has taken effect, and counts it if that works.
  void CommitFurther(Entry& entry, NodeId node, std::function<void(bool committed)> done);

  // For a replica that a node has reported, and that lacks the commit, or the expiry, of its version.
  // `provisional` if this owner knows of no commit, and so has only the expiry that was prepared.
  void FinishCommit(Entry& entry, NodeId node, bool provisional);
  void NotePublished(const Entry& entry, NodeId node);  // The node has reported that.
  // Of two that replicas of one version carry. A commit's beats one that was only prepared.
  static uint64_t NewerExpiry(uint64_t one_ms, uint64_t other_ms);

 private:
  using NodeIds = absl::InlinedVector<NodeId, 4>;
  using Serials = absl::InlinedVector<uint32_t, 4>;

  // A commit, from when it has been checked until it is answered.
  struct Put {
    std::string key;
    Version version;
    uint64_t serial;  // Of its entry.
    NodeIds holders;
    Serials attachments;
    uint64_t ttl_ms;
    std::string writer_host;
    Respond respond;
    uint64_t earlier_expires_ms = 0;  // Of the lost version that it replaces, which outlives an abort.
  };
  using PutPtr = std::shared_ptr<Put>;

  // A put with a ttl, whose commit an earlier owner had left. Only its writer knows that it has not been
  // acknowledged long ago, so its ttl starts again only if that comes back.
  struct Undated {
    uint64_t committed_ms = 0;
    std::set<NodeId> holders = {};  // Those that this owner has committed.
    bool date_heard = false;        // From a holder that the earlier owner had committed.
  };

  // A function to be called `count` times, after which `done` is told whether all said true.
  class WhenAll {
   public:
    WhenAll(size_t count, std::function<void(bool)> done)
        : tally_(std::make_shared<Tally>(Tally{count, std::move(done)})) {}
    void operator()(bool published) const;

   private:
    struct Tally {
      size_t waiting;
      std::function<void(bool)> done;
      bool all_published = true;
    };
    std::shared_ptr<Tally> tally_;
  };

  static wire::Message Exists(const Version& version, bool complete = false);
  std::optional<wire::Message> ObstacleTo(const std::string& key);
  wire::Message Choose(const wire::Place& place, size_t replicas, const std::string& writer_host,
                       const Entry* entry = nullptr);
  bool NodesAreAttaching() const;
  wire::Message WhyTooFewNodes(const wire::Place& place, size_t replicas);
  Serials AttachmentsOf(const NodeIds& holders) const;
  void StartTtl(Entry& entry, uint64_t ttl_ms, std::optional<uint64_t> from_ms = {});
  void Prepare(Entry& entry, const PutPtr& put);
  void Decide(const PutPtr& put, bool prepared);
  void CommitAll(const PutPtr& put);
  void ConfirmAll(const PutPtr& put);
  bool NoteCommit(Entry* entry, NodeId node, const wire::Response* response);
  void GoLive(const PutPtr& put, bool committed);
  void Abort(const Put& put);

  // See puts_in_doubt.cc.
  void AskToMakeGood(Entry& entry, const Respond& respond);
  void SetUnfinished(Entry& entry, bool unfinished);
  bool CanMakeGood(Entry& entry) const;
  wire::Message PlaceMissing(Entry& entry, const wire::Place& place, const std::string& writer_host);
  void AddReplicas(const wire::Commit& commit, const Respond& respond);
  std::optional<wire::Message> ObstacleToDating(const Entry& entry, const Undated& undated) const;
  void Date(Entry& entry, uint64_t ttl_ms);
  bool IsComplete(Entry& entry);
  std::vector<NodeInfo*> Present(const Entry& entry) const;
  static bool HasPartIn(const Entry& entry, NodeId node);

  Catalog& catalog_;
  Retirements& retirements_;
  const Clears& clears_;
  Reconciler& reconciler_;
  Services& services_;
  std::deque<Version> aborted_;          // The latest.
  std::map<uint64_t, Undated> undated_;  // By the entry's serial.
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
