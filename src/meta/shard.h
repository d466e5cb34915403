// One shard, for as long as this server owns it at one epoch. It is rebuilt from the ledger and the nodes.
#pragma once

#include <map>

#include "meta/catalog.h"
#include "meta/node_reports.h"
#include "meta/puts.h"
#include "meta/relays.h"
#include "meta/retirements.h"
#include "meta/salvage.h"
#include "meta/upkeep.h"

namespace rangewell::meta {

class Shard {
 public:
  // Made once the takeover has landed. `on_loaded` says that it is ready for inventories.
  Shard(Services& services, uint32_t index, uint64_t epoch, io::Callback on_loaded);

  uint64_t epoch() const { return epoch_; }
  Time taken_over() const { return catalog_.taken_over(); }
  bool loaded() const { return loaded_; }
  const Salvage& salvage() const { return salvage_; }
  bool HeardFromAllNodes() const;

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
  bool changes_under_way() const { return unanswered_.use_count() > 1; }

  // These three are called only while the shard is loaded and not closing, and the owner is confirmed.
  wire::Message Place(const wire::Place& place, const std::string& writer_host) {
    return puts_.Place(place, writer_host);
  }
  void Commit(wire::Commit& commit, const std::string& writer_host, const Respond& respond) {
    salvage_.NoteChange(commit.key());
    puts_.Commit(commit, writer_host, Counted(respond));
  }
  void Remove(const wire::Remove& remove, const Respond& respond);

  // These two are called only while the shard is loaded.
  void TakeItem(NodeId node, const wire::Inventory::Item& item, bool in_step) {
    salvage_.Offer(item, in_step);
    reports_.TakeItem(node, item);
  }
  void EndInventory(NodeId node) { reports_.EndInventory(node); }

  void NoteInventoryProgress(const NodeInfo& node) { salvage_.NoteProgress(node); }
  void TakeLoss(NodeId node, const wire::Losses::Loss& loss) { reports_.TakeLoss(node, loss); }
  void NodeDown(NodeId node) { reports_.NodeDown(node); }
  void ReviewAll() { upkeep_.ReviewAll(); }

  // These pass a use on to the holders that have not seen it.
  void TakeUse(NodeId node, const wire::Uses::Use& use);
  void Touch(const wire::Touch::Key& touched);

  // For the standby's feed.
  std::vector<std::string> Keys();
  void Describe(const std::string& key, wire::Changes::Change& change);

  // A lease on an inherited entry, which names the node, has just been granted from the mirror.
  void NoteEarlyLease(NodeId node) { catalog_.NoteEarlyLease(node); }

  bool Retiring(const std::string& key);

  // Leaves in `nodes` only those that no unexpired lease on this shard can name.
  void EraseNodesUnderLease(std::set<NodeId>& nodes);

  size_t objects() const { return catalog_.size(); }

  // Taking one costs a pass over the entries, so the last is kept.
  struct Census {
    size_t under_replicated = 0;
    size_t single_copies = 0;
    std::map<NodeId, uint64_t> stranded;  // Replicas on each draining node that no other node can take.
  };
  void TakeCensus();
  const Census& census() const { return census_; }

 private:
  void Load(const RecordLoader::Records& records);
  void Grant(Entry& entry, const wire::Lookup::Key& wanted, const std::string& reader_host,
             bool with_manifest, wire::Placement& placement);
  void ListSilentHolders(const Entry& entry, wire::Placement& placement);
  Respond Counted(Respond respond) const;
  void NoteUse(Entry& entry) const;
  void AskForManifest(Entry& entry, NodeId holder);

  Services& services_;
  const uint64_t epoch_;
  bool loaded_ = false;
  bool closing_ = false;
  std::shared_ptr<void> unanswered_ = std::make_shared<char>();  // Each change under way holds a copy.
  Census census_;
  Catalog catalog_;
  Retirements retirements_{catalog_};
  Upkeep upkeep_{catalog_, retirements_};
  Puts puts_{catalog_, retirements_, upkeep_};
  Salvage salvage_{catalog_, retirements_};
  Relays relays_{catalog_};
  NodeReports reports_{catalog_, retirements_, upkeep_, puts_};
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
