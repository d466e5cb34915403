// Gets a version's manifest from whichever holder gives one that matches the owner's digest.
#pragma once

#include <functional>
#include <vector>

#include "base/age.h"
#include "base/manifest.h"
#include "transfer/jobs/node_request.h"

namespace rangewell::transfer {

// Asks every holder at once: this is needed mostly just after a failure, when one may well be silent.
class ManifestSearch {
 public:
  // `done` is given null if no holder had it. It may destroy the search, and never runs in the constructor.
  ManifestSearch(ConnectionPool& pool, const Version& version, std::string digest,
                 const std::vector<std::string>& holders, Duration timeout,
                 std::function<void(Manifest::Ptr)> done);

  // A manifest then also shows that the version has not been removed. To be called straight away.
  void RequireLease() { needs_lease_ = true; }

  // Whether every holder has answered that it no longer has the version.
  bool all_lack_it() const { return lacking_ == holders_; }
  bool nobody_listens() const { return nobody_listens_; }  // At any of their addresses.
  Age age() const { return age_; }                         // At the holder that gave the manifest.
  bool in_doubt() const { return in_doubt_; }  // That holder has it only on a drive that is not sound.

 private:
  void Answered(wire::Response* response);

  std::string digest_;
  const size_t holders_;
  size_t unanswered_;
  size_t lacking_ = 0;
  bool needs_lease_ = false;
  bool nobody_listens_ = false;
  bool in_doubt_ = false;
  Age age_;
  std::function<void(Manifest::Ptr)> done_;
  std::vector<std::unique_ptr<NodeRequest>> node_requests_;
};

}  // namespace rangewell::transfer
