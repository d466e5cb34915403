// Lists what a node holds for one meta server, a message at a time.
//
// Each message waits for the answer to the one before. So however much the node holds, neither end queues
// more than one, the store is never locked for long, and heartbeats and orders pass in between.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "node/store.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

class InventoryStream {
 public:
  // `terms` has the shards that the server has just asked for. They wait for the end of a pass under way.
  void Add(const std::map<uint32_t, uint64_t>& terms);
  void Answered() { unanswered_ = false; }
  // The message to send now, or null. It is good until the next call.
  const wire::Message* Next(Store& store, Time now);

  // Their attachments have ended. What is left of a pass must not stand for the inventory of the next.
  void Cancel(const std::set<uint32_t>& shards);

  // Before their shard is added. See behind_replicas.h.
  void NoteBehind(uint32_t shard, const std::vector<Version>& versions) {
    behind_[shard].insert(versions.begin(), versions.end());
  }

 private:
  void ListFailuresAndRelays(Store& store);
  void ListReplicas(Store& store, size_t budget, Time now);

  std::map<uint32_t, uint64_t> listing_;  // The term of each shard in the pass that is under way.
  std::map<uint32_t, uint64_t> waiting_;
  std::map<uint32_t, std::set<Version>> behind_;  // Of some of the shards in those two.
  struct Position {
    uint32_t shard = 0;
    Version version;
  };
  std::optional<Position> resume_at_;  // None between passes.
  wire::Message message_;              // Its items are written over, so that listing allocates nothing.
  bool unanswered_ = false;
};

// One item, for an owner that cannot wait until the inventory gets to it.
wire::Message AnswerSendItem(Store& store, const std::string& key, const Version& version, Time now);

// The same for each of these keys that the node would serve, for a server that has no index. The node has no
// index of keys either, and may stop looking before it has found them all.
std::vector<wire::Message> AnswerLookup(Store& store, const wire::Lookup& lookup, Time now);

}  // namespace rangewell::node
