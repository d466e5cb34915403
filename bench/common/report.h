// Turns what happened to each read into the fields that every scenario reports (docs/benchmarks.md).
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>
#include <string_view>
#include <vector>

namespace rangewell::bench {

using Report = nlohmann::ordered_json;

enum class Verdict : uint8_t {
  kHit,
  kMiss,     // A fair one: the object was never stored, or was removed, evicted or lost with its holders.
  kFailure,  // Refused, timed out, in error or wrongly missed.
  kWrong,    // Wrong or retired bytes. Counts as a failure too.
};

// One read. Times are in seconds.
struct Sample {
  double at = 0;  // When it was due, from the start of measuring.
  double wait = 0;
  double deadline = 0;
  uint64_t bytes = 0;  // Asked for.
  Verdict verdict = Verdict::kHit;
  bool late = false;  // Returned more than kLateAfter past its deadline.
};

inline constexpr double kLateAfter = 0.050;

// What was spent while the samples were taken.
struct Costs {
  double seconds = 0;
  double cpu_seconds = 0;  // Servers and clients, without making and checking contents.
  uint64_t wire_bytes = 0;
  uint64_t put_bytes = 0;      // Stored by puts. Useful bytes, like those of hits.
  uint64_t replica_bytes = 0;  // The same, once for each replica: what puts have to send.
  uint64_t local_bytes = 0;    // Read through shared memory.
  uint64_t lookups = 0;
  uint64_t requests = 0;
};

Report Summarize(std::span<const Sample> samples, const Costs& costs);

// Sorted waits, to take percentiles from.
class Waits {
 public:
  explicit Waits(std::vector<double> seconds);
  // Leaves out fair misses, and counts a failure as lasting at least its whole deadline.
  explicit Waits(std::span<const Sample> samples);

  double PercentileMs(double percent) const;  // 0 if there are none.
  double MeanMs() const;

 private:
  std::vector<double> sorted_;
};

// To four significant digits, and 0 if there is nothing to divide by.
double Ratio(double numerator, double denominator = 1);

// One line of JSON, or a table with a column for each system under "against".
void Print(const Report& report, bool json);

// A line on standard error, unless turned off.
void Progress(std::string_view text);
void ShowProgress(bool on);

}  // namespace rangewell::bench
