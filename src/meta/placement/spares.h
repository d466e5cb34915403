// Decides which replicas are spares, which their nodes shed before anything else.
//
// One holder, the keeper, confirms that its replica is not a spare, and then the others are told that theirs
// are. A node asks the keeper before it sheds, so a wrong choice here can waste memory, but lose nothing. A
// copy counts as a spare from when that order is sent until its node confirms an order to keep it. An earlier
// owner's spares stay as they are, since an inventory names each one's keeper.
#pragma once

#include "meta/index/catalog.h"

namespace rangewell::meta {

class Spares {
 public:
  // `review` has an entry looked at again as soon as possible.
  Spares(Catalog& catalog, std::function<void(Entry&)> review)
      : catalog_(catalog), services_(catalog.services()), review_(std::move(review)) {}

  // For a put whose holders have all just said that they published it. Gives the keeper, or null if there are
  // to be no spares. The writer's host is preferred, since it is the likeliest to read the object.
  const Copy* KeeperOfNew(Entry& entry, const std::string& writer_host);
  // The caller sends the order.
  wire::Order MakeSpare(const Entry& entry, Copy& copy, const Copy& keeper);
  bool CanKeep(const Copy& copy) const;

  // For a live entry whose copies or nodes may have changed. Returns when it should next be looked at.
  Time Review(Entry& entry);
  // It makes no new spare for a while. A move's copy would be shed for the next move's, before it had
  // counted.
  void Postpone(const Entry& entry);

 private:
  bool MayMakeSpares(const Entry& entry) const;
  Copy& ChooseKeeper(Entry& entry, const std::string& writer_host);
  void OrderToKeep(Entry& entry, Copy& copy, bool then_spare_the_rest);
  void SpareAllBut(Entry& entry, const Copy& keeper);

  Catalog& catalog_;
  Services& services_;
  std::function<void(Entry&)> review_;
  std::map<uint64_t, Time> postponed_;  // By serial.
};

}  // namespace rangewell::meta
