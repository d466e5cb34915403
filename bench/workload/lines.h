// The JSON Lines of workload files (docs/benchmarks.md). Records are the same lines with more fields.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "workload/workload.h"

namespace rangewell::bench {

// Calls `header` with the first line and `body` with each other. Throws std::invalid_argument, naming the
// line, if one is not a JSON object or a callback throws.
void ForEachLine(const std::filesystem::path& file, const std::function<void(const nlohmann::json&)>& header,
                 const std::function<void(const nlohmann::json&)>& body);

// Adds what lines say to a workload.
class LineReader {
 public:
  explicit LineReader(Workload& workload) : workload_(workload) {}

  void ReadHeader(const nlohmann::json& line);
  bool ReadBody(const nlohmann::json& line);  // True if it added an operation, false if a fault.

 private:
  void ReadFault(const nlohmann::json& line, double t);
  std::vector<Range> ReadRanges(const nlohmann::json& line, uint32_t key) const;

  Workload& workload_;
  std::unordered_map<std::string, uint32_t> keys_;
  std::vector<uint64_t> last_sizes_;  // By key.
  OpId set_up_ops_ = 0;
};

Workload ReadWorkload(const std::filesystem::path& file);

nlohmann::ordered_json HeaderLine(const Workload& workload);
nlohmann::ordered_json FaultLine(const Fault& fault);
// Without the braces. Written by hand, since a record has millions.
std::string OpFields(const Workload& workload, const Op& op);

std::string_view ToString(Kind kind);
std::string_view ToString(Action action);

}  // namespace rangewell::bench
