// A judged record, and the fields that every replay reports.
#pragma once

#include <filesystem>
#include <functional>

#include "check/judge.h"

namespace rangewell::bench {

class Findings {
 public:
  explicit Findings(Record record, Tolerances tolerances = {})
      : record_(std::move(record)), judgement_(Judge(record_, tolerances)) {}

  const Record& record() const { return record_; }
  const Workload& workload() const { return record_.workload; }
  const Judgement& judgement() const { return judgement_; }

  Sample SampleOf(OpId read) const;  // For a read of several objects, give the first.

  // Of the reads due after the warm-up that `chosen` accepts.
  std::vector<Sample> Samples(const std::function<bool(const Op&)>& chosen) const;

  Report Summary() const;

  // Writes the record to `file`. With none, it is kept only if a promise was broken, in the folder for
  // temporary files. Says where in `report`.
  void KeepRecord(std::filesystem::path file, Report& report) const;

 private:
  Report OtherCalls(Costs& costs) const;
  Report FailureCauses() const;

  Record record_;
  Judgement judgement_;
};

// Adds how often each promise was tested and broken, and "passed".
void AddVerdict(const Findings& findings, Report& report);

}  // namespace rangewell::bench
