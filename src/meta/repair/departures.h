// The last step of a drain: once a replica has been made good elsewhere, the draining node drops its own.
#pragma once

#include "meta/index/catalog.h"

namespace rangewell::meta {

class Departures {
 public:
  // `review` has an entry looked at again by the time given.
  Departures(Catalog& catalog, std::function<void(Entry&, Time)> review)
      : catalog_(catalog), services_(catalog.services()), review_(std::move(review)) {}

  // For an entry that needs no repair. Returns when it should next be looked at.
  Time Vacate(Entry& entry);

 private:
  std::vector<NodeInfo*> Staying(const Entry& entry) const;
  bool IsToLeave(const Copy& copy) const;
  void DropLeavers(Entry& entry);

  Catalog& catalog_;
  Services& services_;
  std::function<void(Entry&, Time)> review_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
