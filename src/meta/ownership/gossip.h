// Tells the other members, in this server's renewals, which nodes it hears, and takes in theirs.
//
// Every server that may say "miss" reaches the ledger. Mostly all hear just the latest view's nodes, so a
// renewal lists only the exceptions, and the work here grows only with those.
#pragma once

#include <span>

#include "meta/roster.h"
#include "meta/views/view_log.h"

namespace rangewell::meta {

// Which nodes one renewal says that its server hears. It refers to both its arguments.
class Hearing {
 public:
  Hearing(const wire::MemberRenewal& renewal, const ViewLog* log);

  bool Hears(RunHash run) const;
  RunHashes Beyond(const Hearing& other) const;  // Those that it hears, and the other does not.
  // Whether there is such a node, if one of which only small packets arrive counts as unheard. That is not
  // silent, but its owner learns nothing.
  bool IsBetterInSome(const Hearing& other) const;

 private:
  const wire::MemberRenewal& renewal_;
  std::span<const RunHash> base_;
};

// Fills in whom this server hears. `keeper` is the keeper's renewal, if that is another server.
void DescribeHearing(Roster& roster, const ViewLog* log, const wire::MemberRenewal* keeper,
                     wire::MemberRenewal& renewal);

// For how long another server has heard nodes that this one does not, and has missed none that it hears.
class Lead {
 public:
  Duration length() const { return length_; }
  Lead After(Duration elapsed, const Hearing& own, const Hearing& theirs) const;

 private:
  Duration length_{};
  Duration missing_for_{};
};

}  // namespace rangewell::meta
