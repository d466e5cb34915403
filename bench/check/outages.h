// When each server was away, and which losses of objects that can account for.
#pragma once

#include <vector>

#include "workload/record.h"

namespace rangewell::bench {

class Outages {
 public:
  explicit Outages(const Record& record);

  // Whether faults may have left an object with no replica by `span.to`, if it was stored at `span.from`.
  struct Question {
    Interval span;
    uint32_t replicas = 0;
    // From when on a silent node counts as gone. One that came back before then brought its replicas along.
    double silent_since = 0;
    bool read_later = false;  // Then it was not lost for good, so a holder must have been merely silent.
    const Outcome* stat = nullptr;  // The last that named the object's holders, if any did.
    bool evicted = false;           // Some of its replicas may have been evicted.
  };
  bool MayHaveLost(const Question& question) const;

  // When the node was first killed after `t`, or kForever. A kill in the set-up has no time, so it gives `t`.
  double KilledAfter(uint32_t node, double t) const;
  // Whether, within `span`, the node was silent for long enough to be given up, as Question has it.
  bool LongSilent(uint32_t node, Interval span, double silent_since) const;
  // The times at which the node was paused or cut off for long enough to have its replicas rebuilt.
  std::vector<Interval> SilencesOf(uint32_t node) const;
  // By when the owners and their standbys are sure to have heard what the node had to report at `t`.
  double HeardBy(uint32_t node, double t) const;

  bool AnyDuring(Interval span) const;  // Sicknesses count too.
  bool EvictingDuring(Interval span) const;

 private:
  struct Outage {
    Target target;
    Interval span;
    bool killed = false;  // Otherwise silent: paused or cut off.
  };

  static bool IsLongSilence(const Outage& outage, double now, double silent_since);

  std::vector<Outage> outages_;
  // A sick server may be left out of a listing for a moment. It is still there, so it excuses no miss.
  std::vector<Interval> sicknesses_;
  std::vector<Interval> evicting_;
};

}  // namespace rangewell::bench
