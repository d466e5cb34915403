#include "common/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include "common/clock.h"

namespace rangewell::bench {
namespace {

bool show_progress = false;
const double kStarted = Now();

Report CountsAndWaits(std::span<const Sample> samples) {
  const auto count = [&](Verdict verdict) { return std::ranges::count(samples, verdict, &Sample::verdict); };
  const Waits waits(samples);
  return {{"reads", samples.size()},
          {"hits", count(Verdict::kHit)},
          {"misses", count(Verdict::kMiss)},
          {"failures", count(Verdict::kFailure) + count(Verdict::kWrong)},
          {"wrong", count(Verdict::kWrong)},
          {"late", std::ranges::count(samples, true, &Sample::late)},
          {"p50_ms", waits.PercentileMs(50)},
          {"p99_ms", waits.PercentileMs(99)},
          {"p999_ms", waits.PercentileMs(99.9)}};
}

template <typename GroupOf>
Report Grouped(std::span<const Sample> samples, const char* label, GroupOf group_of) {
  std::map<int64_t, std::vector<Sample>> groups;
  for (const Sample& sample : samples) groups[group_of(sample)].push_back(sample);
  Report rows = Report::array();
  for (const auto& [group, members] : groups) {
    rows.push_back({{label, group}});
    rows.back().update(CountsAndWaits(members));
  }
  return rows;
}

std::vector<double> WaitsOf(std::span<const Sample> samples) {
  std::vector<double> waits;
  for (const Sample& sample : samples) {
    if (sample.verdict == Verdict::kMiss) continue;
    waits.push_back(sample.verdict == Verdict::kHit ? sample.wait : std::max(sample.wait, sample.deadline));
  }
  return waits;
}

std::string Cell(const Report& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

void PrintRows(const std::string& name, const Report& rows) {
  fmt::print("\n{}\n", name);
  if (!rows.front().is_object()) {
    for (const Report& row : rows) fmt::print("  {}\n", Cell(row));
    return;
  }
  // Cells that are tables themselves are only in the JSON.
  for (const auto& [column, value] : rows.front().items()) {
    if (!value.is_object()) fmt::print("  {:>9}", column);
  }
  for (const Report& row : rows) {
    fmt::print("\n");
    for (const auto& [column, value] : row.items()) {
      if (!value.is_object()) fmt::print("  {:>{}}", Cell(value), std::max<size_t>(9, column.size()));
    }
  }
  fmt::print("\n");
}

}  // namespace

Waits::Waits(std::vector<double> seconds) : sorted_(std::move(seconds)) { std::ranges::sort(sorted_); }

Waits::Waits(std::span<const Sample> samples) : Waits(WaitsOf(samples)) {}

double Waits::PercentileMs(double percent) const {
  if (sorted_.empty()) return 0;
  const auto rank = static_cast<size_t>(std::ceil(percent * sorted_.size() / 100 - 1e-9));
  return Ratio(1000 * sorted_[std::clamp<size_t>(rank, 1, sorted_.size()) - 1]);
}

double Waits::MeanMs() const {
  return Ratio(1000 * std::reduce(sorted_.begin(), sorted_.end()), sorted_.size());
}

double Ratio(double numerator, double denominator) {
  return denominator == 0 ? 0 : std::stod(fmt::format("{:.4g}", numerator / denominator));
}

Report Summarize(std::span<const Sample> samples, const Costs& costs) {
  uint64_t asked = 0, delivered = 0;
  for (const Sample& sample : samples) {
    asked += sample.bytes;
    if (sample.verdict == Verdict::kHit) delivered += sample.bytes;
  }
  Report report = CountsAndWaits(samples);
  report["seconds"] = Ratio(costs.seconds);
  report["reads_per_s"] = Ratio(samples.size(), costs.seconds);
  report["cpu_s_per_gb"] = Ratio(costs.cpu_seconds, (delivered + costs.put_bytes) / 1e9);
  report["wire_ratio"] = Ratio(costs.wire_bytes, delivered + costs.replica_bytes);
  report["lookups_per_read"] = Ratio(costs.lookups, samples.size());
  report["requests_per_read"] = Ratio(costs.requests, samples.size());
  report["byte_hit_rate"] = Ratio(delivered, asked);
  report["local_share"] = Ratio(costs.local_bytes, delivered);
  report["by_second"] = Grouped(samples, "second", [](const Sample& s) { return std::floor(s.at); });
  report["by_size"] = Grouped(samples, "up_to_bytes", [](const Sample& s) { return std::bit_ceil(s.bytes); });
  report["against"] = Report::object();
  return report;
}

void Print(const Report& report, bool json) {
  if (json) return fmt::print("{}\n", report.dump(-1, ' ', false, Report::error_handler_t::replace));
  for (const auto& [name, value] : report.items()) {
    if (value.is_array() && !value.empty()) PrintRows(name, value);
  }
  const Report others = report.value("against", Report::object());
  if (!others.empty()) fmt::print("\n{:28}{:>12}", "", "rangewell");
  for (const auto& [system, fields] : others.items()) fmt::print("{:>12}", system);
  fmt::print("\n");
  for (const auto& [name, value] : report.items()) {
    if (value.is_array() || name == "against") continue;
    fmt::print("{:28}{:>12}", name, Cell(value));
    for (const Report& fields : others) fmt::print("{:>12}", fields.contains(name) ? Cell(fields[name]) : "");
    fmt::print("\n");
  }
}

void Progress(std::string_view text) {
  if (show_progress) fmt::print(stderr, "[{:6.1f} s] {}\n", Now() - kStarted, text);
}

void ShowProgress(bool on) { show_progress = on; }

}  // namespace rangewell::bench
