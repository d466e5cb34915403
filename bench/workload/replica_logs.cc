#include "workload/replica_logs.h"

#include <fmt/format.h>

#include <fstream>
#include <unordered_map>

namespace rangewell::bench {
namespace {

using Json = nlohmann::json;

constexpr std::array<std::string_view, 5> kEvents = {"published", "shed", "evicted", "damaged", "dropped"};

}  // namespace

std::string NamespaceOfRun(uint64_t nonce) { return fmt::format("bench-{}", nonce); }

void AddReplicaLogs(const std::vector<std::filesystem::path>& logs, Record& record) {
  if (logs.size() != record.workload.pool.nodes) {
    throw std::invalid_argument(
        fmt::format("give a replica log for each of the {} nodes, in order", record.workload.pool.nodes));
  }
  std::unordered_map<std::string, uint32_t> keys;
  for (uint32_t key = 0; key < record.workload.keys.size(); ++key)
    keys[NamespaceOfRun(record.nonce) + "/" + record.workload.keys[key]] = key;
  record.replica_events.emplace();
  for (uint32_t node = 0; node < logs.size(); ++node) {
    std::ifstream log(logs[node]);
    if (!log) throw std::invalid_argument("cannot read " + logs[node].string());
    // A line with no end is still being written.
    for (std::string text; std::getline(log, text) && !log.eof();) {
      const Json line = Json::parse(text, nullptr, /*allow_exceptions=*/false);
      if (!line.is_object()) continue;  // The node was killed in the middle of it.
      const auto key = keys.find(line.at("key"));
      if (key == keys.end()) continue;
      const double t = line.at("time").get<double>() - record.zero;
      record.replica_events->emplace_back(ReadReplicaEvent(line, t, node)).key = key->second;
    }
  }
}

std::string ReplicaEventLine(const Workload& workload, const ReplicaEvent& event) {
  return fmt::format(R"({{"event":"{}","at":{:.6f},"node":{},"key":{},"version":"{}"}})", kEvents[event.kind],
                     event.t, event.node, Json(workload.keys[event.key]).dump(), event.version.ToString());
}

ReplicaEvent ReadReplicaEvent(const Json& line, double t, uint32_t node) {
  const auto kind = std::ranges::find(kEvents, line.at("event").get<std::string>());
  const std::optional<Version> version = Version::Parse(line.at("version").get<std::string>());
  if (kind == kEvents.end() || !version) throw std::invalid_argument("this is no line of a replica log");
  return {.t = t,
          .kind = static_cast<ReplicaEvent::Kind>(kind - kEvents.begin()),
          .node = node,
          .version = *version};
}

}  // namespace rangewell::bench
