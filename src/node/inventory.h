// Lists what a node holds for one meta server, a message at a time.
//
// Each message waits for the answer to the one before. So however much the node holds, neither end queues
// more than one, the store is never locked for long, and pulses and orders pass in between.
#pragma once

#include <map>
#include <optional>

#include "node/store.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

class InventoryStream {
 public:
  // Each of these gives the message to send now, if there is one.
  // `epochs` has the shards that the server has just asked for. They wait for the end of a pass under way.
  std::optional<wire::Message> Add(const std::map<uint32_t, uint64_t>& epochs, Store& store,
                                   size_t shard_count);
  std::optional<wire::Message> Answered(Store& store, size_t shard_count);

  bool idle() const { return !unanswered_; }

 private:
  std::optional<wire::Message> Next(Store& store, size_t shard_count);

  std::map<uint32_t, uint64_t> listing_;  // The epoch of each shard in the pass that is under way.
  std::map<uint32_t, uint64_t> waiting_;
  Version resume_at_;
  bool unanswered_ = false;
};

}  // namespace rangewell::node
