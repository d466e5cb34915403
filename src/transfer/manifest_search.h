// Gets a version's manifest from whichever holder gives one that matches the ledger's digest.
#pragma once

#include <functional>
#include <vector>

#include "base/manifest.h"
#include "transfer/inquiry.h"

namespace rangewell::transfer {

// Asks every holder at once: this is needed mostly just after a failure, when one may well be silent.
class ManifestSearch {
 public:
  // `done` is given null if no holder had it. It may destroy the search, and never runs in the constructor.
  ManifestSearch(ConnectionPool& pool, const Version& version, std::string digest,
                 const std::vector<std::string>& holders, Duration timeout,
                 std::function<void(Manifest::Ptr)> done);

 private:
  void Answered(wire::Verdict* verdict);

  std::string digest_;
  size_t unanswered_;
  std::function<void(Manifest::Ptr)> done_;
  std::vector<std::unique_ptr<Inquiry>> inquiries_;
};

}  // namespace rangewell::transfer
