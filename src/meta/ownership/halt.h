// Why a meta server does not go by its ledger. It never mends that: see meta/recovery/recovery.h.
//
// A *fault* is plain to see in the ledger, and is over when the right one is back. A *finding* is something
// that only this server may know, so it is written into the map, and lasts until a later generation begins.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "wire/messages.pb.h"

namespace rangewell::meta {

class Halt {
 public:
  // How a finding begins if the pool has served from two histories. Each may have removed what the other
  // has, so no lease is renewed.
  static constexpr std::string_view kForked = "it has served from a ledger that had gone back";

  bool forked() const { return fault_.starts_with(kForked) || finding_.starts_with(kForked); }
  const std::string& why() const { return fault_.empty() ? finding_ : fault_; }  // Empty if it does not hold.
  const std::string& finding() const { return finding_; }
  uint32_t until() const { return until_; }  // The number of the first generation that ends it.

  void Find(std::string finding, uint32_t until) {
    if (finding_.empty()) finding_ = std::move(finding);
    until_ = std::max(until_, until);
  }

  void SeeFault(std::string fault) { fault_ = std::move(fault); }
  // The ledger has no fault.
  void See(const wire::PoolMap& map) {
    fault_ = map.halted();
    if (map.generation().number() >= until_) finding_.clear();
  }

 private:
  std::string fault_;
  std::string finding_;
  uint32_t until_ = 0;
};

}  // namespace rangewell::meta
