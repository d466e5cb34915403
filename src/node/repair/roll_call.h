// Asks other nodes whether they hold a replica just now, before this one gives its own up.
//
// The owner's word is not enough. A node that has lost power looks healthy to it for some seconds, and its
// orders can wait for much longer in a slow network or a paused process.
#pragma once

#include "transfer/jobs/manifest_search.h"

namespace rangewell::node {

class RollCall {
 public:
  static constexpr Duration kAnswersGoodFor = 500ms;  // From the question.
  // Longer, so that a connection that was slow to open is there for the next attempt.
  static constexpr Duration kTimeout = 1s;

  // `done` may destroy the RollCall, and never runs in the constructor. `holders` is not empty.
  RollCall(transfer::ConnectionPool& connections, const Version& version, const std::string& digest,
           const std::vector<std::string>& holders, std::function<void(bool all_present)> done);

  Duration pinned_for() const { return pinned_for_; }  // The longest pin at those that have answered.
  bool all_in_doubt() const { return all_in_doubt_; }  // They have it only on drives that are not sound.

 private:
  void Answered(bool present);

  io::Loop& loop_;
  const Time began_;
  size_t unanswered_;
  Duration pinned_for_{};
  bool all_in_doubt_ = true;
  std::function<void(bool)> done_;
  std::vector<std::unique_ptr<transfer::ManifestSearch>> questions_;
};

}  // namespace rangewell::node
