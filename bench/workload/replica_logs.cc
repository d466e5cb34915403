#include "workload/replica_logs.h"

#include <fmt/format.h>

#include <fstream>
#include <unordered_map>

#include "common/clock.h"

namespace rangewell::bench {
namespace {

using Json = nlohmann::json;

constexpr std::array<std::string_view, 7> kEvents = {"published", "shed",      "evicted", "damaged",
                                                     "dropped",   "recovered", "held"};

// Gives the lines of a log their times by the node's monotonic clock, since Unix time can step. Another
// machine's has to be set against Unix time, which is done once, at the run's first line, and after a reboot.
class LogClock {
 public:
  LogClock(double unix_zero, std::optional<double> zero) : unix_zero_(unix_zero), zero_(zero) {}

  double TimeOf(const Json& line) {
    const double monotonic = line.at("monotonic");
    const bool rebooted = std::exchange(last_, monotonic) > monotonic;
    if (!zero_ || rebooted) zero_ = monotonic + (unix_zero_ - line.at("time").get<double>());
    return monotonic - *zero_;
  }

 private:
  const double unix_zero_;
  std::optional<double> zero_;
  double last_ = 0;
};

double EndOfRun(const Record& record) {
  double end = record.workload.end;
  for (const Outcome& outcome : record.outcomes)
    end = std::max(end, outcome.end == kForever ? 0 : outcome.end);
  return end;
}

}  // namespace

std::string NamespaceOfRun(uint64_t nonce) { return fmt::format("bench-{}", nonce); }

void AddReplicaLogs(const std::vector<std::filesystem::path>& logs, Record& record,
                    std::optional<double> zero) {
  if (logs.size() != record.workload.pool.nodes) {
    throw std::invalid_argument(
        fmt::format("give a replica log for each of the {} nodes, in order", record.workload.pool.nodes));
  }
  std::unordered_map<std::string, uint32_t> keys;
  for (uint32_t key = 0; key < record.workload.keys.size(); ++key)
    keys[NamespaceOfRun(record.nonce) + "/" + record.workload.keys[key]] = key;
  record.replica_events.emplace();
  record.logs_complete_until = zero ? Now() - *zero : EndOfRun(record);
  for (uint32_t node = 0; node < logs.size(); ++node) {
    std::ifstream log(logs[node]);
    if (!log) throw std::invalid_argument("cannot read " + logs[node].string());
    LogClock clock(record.zero, zero);
    // A line with no end is still being written.
    for (std::string text; std::getline(log, text) && !log.eof();) {
      const Json line = Json::parse(text, nullptr, /*allow_exceptions=*/false);
      if (!line.is_object()) continue;  // The node was killed in the middle of it.
      const auto key = keys.find(line.at("key"));
      if (key == keys.end()) continue;
      record.replica_events->emplace_back(ReadReplicaEvent(line, clock.TimeOf(line), node)).key = key->second;
    }
  }
}

std::string ReplicaEventLine(const Workload& workload, const ReplicaEvent& event) {
  std::string text =
      fmt::format(R"({{"event":"{}","at":{},"node":{},"key":{},"version":"{}")", kEvents[event.kind], event.t,
                  event.node, Json(workload.keys[event.key]).dump(), event.version.ToString());
  if (event.repair) text += R"(,"cause":"repair")";
  if (event.room_for != Version{}) text += fmt::format(R"(,"room_for":"{}")", event.room_for.ToString());
  return text + "}";
}

ReplicaEvent ReadReplicaEvent(const Json& line, double t, uint32_t node) {
  const auto kind = std::ranges::find(kEvents, line.at("event").get<std::string>());
  const std::optional<Version> version = Version::Parse(line.at("version").get<std::string>());
  if (kind == kEvents.end() || !version) throw std::invalid_argument("this is no line of a replica log");
  return {.t = t,
          .kind = static_cast<ReplicaEvent::Kind>(kind - kEvents.begin()),
          .node = node,
          .version = *version,
          .repair = line.value("cause", "") == "repair",
          .room_for = Version::Parse(line.value("room_for", "")).value_or(Version{})};
}

}  // namespace rangewell::bench
