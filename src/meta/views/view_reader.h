// Brings this server's copy of the view log up to the head that a poll of the ledger has found.
#pragma once

#include <functional>
#include <string>

#include "base/lifetime.h"
#include "meta/ownership/stored_map.h"
#include "meta/views/view_log.h"

namespace rangewell::meta {

class ViewReader {
 public:
  struct Found {
    ViewLogPtr log = nullptr;  // Null with a finding, and in a ledger that has yet to be migrated.
    std::string finding = {};  // Why the pool must halt.
    wire::ViewLogHead head = {};
    ledger::Cell cell = {};  // The head's.
  };
  using Done = std::function<void(std::optional<Found>)>;

  explicit ViewReader(ledger::Ledger& ledger) : ledger_(ledger) {}

  // `stored` has a map. It gives nothing if the poll should count as unanswered, and is done at once unless
  // there are cells to read. Only one may be under way.
  void Read(const StoredMap& stored, Done done);
  // `asked` is when the poll began, or kLongAgo if its ledger may not be the pool's latest.
  void Take(Found found, Time asked);

  const ViewLogPtr& latest() const { return taken_.log; }  // Null until there is one.
  const wire::ViewLogHead& head() const { return taken_.head; }
  const ledger::Cell& head_cell() const { return taken_.cell; }
  Time current_at() const { return current_at_; }  // The ledger had no later entry then.

 private:
  void ReadSnapshot(uint32_t part, std::string bytes);
  void ReadDeltas();
  void Suspect(std::string finding);
  void End(std::optional<Found> found);

  ledger::Ledger& ledger_;
  Found taken_;
  Time current_at_ = kLongAgo;
  bool suspected_ = false;  // By the last read that was answered.

  // These are of the read that is under way.
  wire::Generation generation_;
  Found found_;
  Done done_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
