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

// The parts of an operation's line that each name a key: its "objects", or else the line itself.
std::span<const nlohmann::json> ObjectsOf(const nlohmann::json& line);

// Adds what lines say to a workload.
class LineReader {
 public:
  explicit LineReader(Workload& workload) : workload_(workload) {}

  void ReadHeader(const nlohmann::json& line);
  // Returns how many operations it added: none for a fault, and one for each object of a read.
  size_t ReadBody(const nlohmann::json& line);

 private:
  void ReadFault(const nlohmann::json& line, double t);
  uint32_t ReadKey(const nlohmann::json& line);
  std::vector<Range> ReadRanges(const nlohmann::json& line, uint32_t key) const;

  Workload& workload_;
  std::unordered_map<std::string, uint32_t> keys_;
  std::vector<uint64_t> last_sizes_;  // By key.
  OpId set_up_ops_ = 0;
};

Workload ReadWorkload(const std::filesystem::path& file);

nlohmann::ordered_json HeaderLine(const Workload& workload);
nlohmann::ordered_json FaultLine(const Fault& fault);
// What a line says of the call as a whole, and what it says of one object. Both come without the braces, and
// are written by hand since a record has millions.
std::string CallFields(const Workload& workload, const Op& op);
std::string ObjectFields(const Workload& workload, const Op& op);

std::string_view ToString(Kind kind);
std::string_view ToString(Action action);

}  // namespace rangewell::bench
