// Ends versions. Every removal and tidying-up of a record comes through here, and a replacement waits here.
#pragma once

#include <map>

#include "meta/catalog.h"

namespace rangewell::meta {

// A client with a lease reads straight from the nodes it names. So the record is deleted only when each node
// that any lease could name has confirmed the drop, or no such lease can be left.
class Retirements {
 public:
  explicit Retirements(Catalog& catalog) : catalog_(catalog) {}

  // The entry is live, or already retiring. `done` is called once it is gone from the ledger and the catalog.
  void Retire(Entry& entry, io::Callback done = {});

  // The entry is lost, and a put would replace it. Hastens the end of its leases, and says when that will be,
  // but leaves it able to come back.
  Time EndLeases(Entry& entry);

  // For when more is known about the nodes. Sends the drops that could not be sent before, and deletes the
  // records that need wait no longer.
  void AdvanceAll();

 private:
  struct Retirement {
    Entry* entry = nullptr;
    std::vector<io::Callback> waiting;
    std::unique_ptr<io::Timer> timer;
    bool deleting = false;
  };

  void Advance(Retirement& retirement);
  Time SendDrops(Entry& entry);
  void SendDrop(Entry& entry, Copy& copy);
  void Deleted(const std::string& key);

  Catalog& catalog_;
  std::map<std::string, Retirement> retirements_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
