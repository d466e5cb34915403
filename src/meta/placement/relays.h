// Spreads a hot object over a tree of relays, each on the host of the reader that asked if it can be.
#pragma once

#include "meta/index/catalog.h"

namespace rangewell::meta {

// Each holder feeds one relay and each relay two, so a crowd of any size is served in a little over twice
// the time of one read. A relay is noted in its entry before it is ordered, so retirement knows of it.
class Relays {
 public:
  explicit Relays(Catalog& catalog) : catalog_(catalog), services_(catalog.services()) {}

  // The entry is readable and the owner confirmed. `done` is given the node that the reader should use, if
  // there is one, once that node is ready for it.
  void Spread(Entry& entry, const std::string& reader_host, const wire::Spread& spread,
              std::function<void(const NodeInfo*)> done);

  // The relays to name to a reader: any on its own host, and a few others.
  std::vector<const NodeInfo*> Offer(Entry& entry, const std::string& reader_host);

  // Notes a lookup, and gives wire::Placement's `demand`. One reader sees too little to tell that in time.
  float NoteLookup(Entry& entry);

 private:
  bool NeedsMore(Entry& entry, uint32_t known_relays);
  NodeInfo* ChooseNode(Entry& entry, const std::string& reader_host);
  const Copy* ChooseParent(const Entry& entry) const;

  Catalog& catalog_;
  Services& services_;
};

}  // namespace rangewell::meta
