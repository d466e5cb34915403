// Holds each answer that a caller gets against the promises.
#pragma once

#include "check/call.h"
#include "check/truth.h"
#include "check/violations.h"

namespace rangewell::sim {

// The bytes of `ranges` of `data`, in order, worked out the slow way. Nothing if they are not all inside.
std::optional<std::string> Extract(const std::string& data, const std::vector<Range>& ranges);

class Answers {
 public:
  Answers(Pool& pool, Truth& truth, Violations& violations)
      : pool_(pool), truth_(truth), violations_(violations) {}

  // As soon as `call` has ended, and before its memory is taken back.
  void Check(const Call& call);

  // At the end of the run, since a refused put must not take effect later either.
  void CheckHadNoEffect(const Call& put);

  void AllowCorruption() { corruption_allowed_ = true; }

 private:
  void CheckDeadline(const Call& call);
  void CheckPut(const Call& put);
  void CheckRemove(const Call& remove);
  void CheckStat(const Call& stat);
  void CheckKeeping(const Call& call);
  void CheckListing(const Call& list);
  void CheckDelivered(const Call& read, const Call::Piece& piece, const std::string& bytes);
  bool MayMiss(const Call& call, const std::string& key, const std::optional<Version>& version);

  Pool& pool_;
  Truth& truth_;
  Violations& violations_;
  bool corruption_allowed_ = false;
};

}  // namespace rangewell::sim
