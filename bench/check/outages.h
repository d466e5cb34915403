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
  };
  bool MayHaveLost(const Question& question) const;

  bool AnyDuring(Interval span) const;
  bool EvictingDuring(Interval span) const;

 private:
  struct Outage {
    Target target;
    Interval span;
    bool killed = false;  // Otherwise silent: paused or cut off.
  };

  std::vector<Outage> outages_;
  std::vector<Interval> evicting_;
};

}  // namespace rangewell::bench
