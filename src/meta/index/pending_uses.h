// The uses of one node's objects that happened elsewhere, and that the node has not yet been told of.
//
// Reads skip the meta servers, and a holder sees neither those at relays nor those at other holders. So nodes
// report their reads in batches, and each heartbeat is answered with what is gathered here. A node that turns
// over quickly also asks for it.
#pragma once

#include <map>
#include <optional>

#include "wire/channel.h"

namespace rangewell::meta {

class PendingUses {
 public:
  // `followers` is set for a touch. Past a limit, uses of further versions are dropped. `seldom` is as in
  // wire::Uses, here and below.
  void Add(const Version& version, uint32_t reads, std::optional<uint32_t> followers, bool seldom = false);

  bool empty() const { return uses_.empty(); }
  // Even if there are none, which tells the node that its objects' reads have stopped.
  void SendTo(wire::Channel& node, bool seldom);

 private:
  struct Use {
    uint32_t reads = 0;
    bool seldom = false;
    std::optional<uint32_t> followers;
  };
  std::map<Version, Use> uses_;
};

}  // namespace rangewell::meta
