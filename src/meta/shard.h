// One shard, for as long as this server owns it at one epoch. Its objects are what its nodes hold.
#pragma once

#include <map>

#include "meta/index/absent_holders.h"
#include "meta/index/catalog.h"
#include "meta/index/clears.h"
#include "meta/index/listing.h"
#include "meta/index/node_reports.h"
#include "meta/index/object_calls.h"
#include "meta/index/puts.h"
#include "meta/index/retirements.h"
#include "meta/placement/relays.h"
#include "meta/repair/moves.h"
#include "meta/repair/reconciler.h"

namespace rangewell::meta {

class Shard {
 public:
  Shard(Services& services, uint32_t index, uint64_t least_epoch);

  Tenure& tenure() { return tenure_; }
  AbsentHolders& absent_holders() { return absent_holders_; }
  bool open() const { return tenure_.open(); }
  bool HeardFromAllNodes();
  // It can say that a key is absent.
  bool Serves() { return HeardFromAllNodes() && !catalog_.UnheardOf(nullptr).awaited; }
  Time last_inventory() const { return last_inventory_; }  // When it ended.

  // Answers RETRY if it cannot say, in which case a mirror of the shard may be able to.
  void Lookup(const wire::Lookup::Key& wanted, const std::string& reader_host, bool with_manifest,
              wire::Placement& placement);

  // Calls `done` with the source that the reader should use, if there is one.
  void Spread(const wire::Spread& spread, const std::string& reader_host,
              std::function<void(const NodeInfo*)> done);

  // A shard that is closing takes no new change, so that those under way can be answered before it is handed
  // over.
  bool closing() const { return closing_; }
  void set_closing(bool closing) { closing_ = closing; }
  bool changes_under_way() const { return !unanswered_.empty(); }
  // Tells their callers that they may or may not take effect.
  void AbandonChanges();

  // These six are called only while the shard is open and not closing, and the owner is confirmed.
  wire::Message Place(const wire::Place& place, const std::string& writer_host) {
    AskAbout(place.key());
    return puts_.Place(place, writer_host);
  }
  void Commit(wire::Commit& commit, const std::string& writer_host, const Respond& respond) {
    AskAbout(commit.key());
    puts_.Commit(commit, writer_host, Counted(respond));
  }
  void Remove(const wire::Remove& remove, const Respond& respond) {
    AskAbout(remove.key());
    retirements_.Remove(remove, Counted(respond));
  }
  void Clear(const wire::ClearShard& clear, const Respond& respond) {
    clears_.Clear(clear, Counted(respond));
  }
  wire::Message List(const wire::List& list) { return ListObjects(catalog_, list); }
  void CallAbout(const wire::ObjectCall& call, const Respond& respond);

  // These three are as in Tenure.
  void FollowViews();
  bool FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat);
  [[nodiscard]] bool TakeReport(const NodeInfo& node, const wire::ShardReport& report);
  // Called only while the node is listing what it holds.
  void TakeItem(NodeId node, const wire::Inventory::Item& item) { reports_.TakeItem(node, item); }
  void EndInventory(NodeId node, uint32_t serial);  // Does nothing if that attachment has ended.
  void TakeLoss(NodeId node, const wire::Losses::Loss& loss) { reports_.TakeLoss(node, loss); }
  void NodeDown(NodeId node);
  void ReviewAll();
  void ReviewEntriesOf(const std::vector<NodeId>& nodes);  // Something has befallen them.

  // These pass a use on to the holders that have not seen it.
  // `to_tell` gains the holders that must hear of it at once.
  void TakeUse(NodeId node, const wire::Uses::Use& use, std::set<NodeId>& to_tell);
  void Touch(const wire::Touch::Key& touched);

  size_t objects() const { return open() ? catalog_.size() - std::min(catalog_.size(), census_.lost) : 0; }

  // Taking one costs a pass over the entries, so the last is kept.
  struct Census {
    size_t lost = 0;  // Entries that no node in touch may hold.
    size_t under_replicated = 0;
    size_t single_copies = 0;
    std::map<NodeId, uint64_t> stranded;  // Replicas on each draining node that no other node can take.
  };
  bool ContinueCensus();  // Says whether it is complete.
  const Census& census() const { return census_; }

 private:
  void Grant(Entry& entry, const wire::Lookup::Key& wanted, const std::string& reader_host,
             bool with_manifest, wire::Placement& placement);
  void ListSilentHolders(const Entry& entry, wire::Placement& placement);
  void AskAbout(const std::string& key) { reports_.AskAbout(catalog_.Find(key), NodeReports::For::kChange); }
  Respond Counted(Respond respond);
  void NoteUse(Entry& entry) const;
  void AskForManifest(Entry& entry, NodeId holder);

  Services& services_;
  bool closing_ = false;
  Time last_inventory_ = kLongAgo;
  std::map<uint64_t, Respond> unanswered_;
  uint64_t last_change_ = 0;
  Census census_;
  Census counting_;
  std::optional<std::string> counted_to_;
  Tenure tenure_;
  Catalog catalog_{services_, tenure_};
  AbsentHolders absent_holders_{catalog_};
  Retirements retirements_{catalog_, absent_holders_};
  Clears clears_{catalog_, retirements_};
  Reconciler reconciler_{catalog_, retirements_};
  Puts puts_{catalog_, retirements_, clears_, reconciler_};
  Relays relays_{catalog_};
  ObjectCalls object_calls_{catalog_};
  PinMender pins_{catalog_, object_calls_};
  Moves moves_{catalog_, reconciler_};
  NodeReports reports_{catalog_, reconciler_, puts_, pins_};
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
