// Reads every meta server's registry of nodes (node_registry.h) from the ledger. It also deletes the
// registries of servers that have left the pool, once the leases that they granted have run out.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "meta/membership.h"
#include "meta/record_log.h"
#include "meta/roster.h"

namespace rangewell::meta {

// Lasts for one membership, and is used only once that has begun.
class RegistryReader {
 public:
  // Is given the name hashes of all the nodes in any registry.
  using Done = std::function<void(const std::set<uint64_t>& nodes)>;

  RegistryReader(io::Loop& loop, ledger::Ledger& ledger, Membership& membership, const Roster& roster,
                 RecordLog& records)
      : loop_(loop),
        ledger_(ledger),
        membership_(membership),
        roster_(roster),
        records_(records),
        timer_(loop.NewTimer()) {}

  // The read begins after this call, and is tried until the ledger answers. `done` is not called if a
  // registry cannot be understood.
  void Read(Done done = {});

 private:
  void StartRead();
  void TakePage(const ledger::Page& page, const std::vector<Done>& waiting);
  void DeleteIfAbandoned(uint64_t member);
  void DeleteOnceSuperseded(uint64_t member);

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  Membership& membership_;
  const Roster& roster_;
  RecordLog& records_;
  std::vector<Done> waiting_;  // For the next read.
  std::unique_ptr<io::Timer> timer_;
  std::map<uint64_t, std::unique_ptr<io::Timer>> deletions_;  // By member.
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
