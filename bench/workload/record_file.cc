#include "workload/record_file.h"

#include <fmt/format.h>

#include <cmath>
#include <fstream>

#include "workload/lines.h"
#include "workload/replica_logs.h"

namespace rangewell::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, from, to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PoolSample, t, under_replicated, relaying, bytes_read)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Costs, seconds, cpu_seconds, wire_bytes, local_bytes, lookups,
                                                requests)

namespace {

using Json = nlohmann::json;

constexpr std::array<std::string_view, 8> kCodes = {"ok",          "miss",    "busy",   "timeout",
                                                    "unavailable", "corrupt", "denied", "invalid"};
constexpr std::array<std::string_view, 4> kVerdicts = {"hit", "miss", "failure", "wrong"};

constexpr double kLost = -1e9;  // The time of an operation whose share is missing: before all others.

std::string Dump(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

// Times are written in full. Rounded ones could change their order, and so the verdicts on the record.
std::string OutcomeFields(const Record& record, const Op& op, const Outcome& outcome) {
  std::string text;
  const auto out = std::back_inserter(text);
  if (outcome.start != kForever) fmt::format_to(out, R"(,"start":{})", outcome.start);
  if (outcome.end == kForever) return text;
  fmt::format_to(out, R"(,"end":{},"code":"{}")", outcome.end, kCodes.at(static_cast<size_t>(outcome.code)));
  if (outcome.message != 0) text += R"(,"message":)" + Dump(record.messages[outcome.message]);
  if (!outcome.ok()) return text;
  if (op.kind == Kind::kStat) {
    fmt::format_to(out, R"(,"holders":[{}],"owner":{})",
                   fmt::join(std::span(outcome.holders).first(outcome.holder_count), ","), outcome.owner);
  } else if (op.kind != Kind::kRead) {
    fmt::format_to(out, R"(,"changed":{})", outcome.changed);
  }
  return text;
}

std::string PhaseFields(const ReadTimes& times) {
  std::array<int64_t, kPhaseNames.size()> micros{};
  std::ranges::transform(times.seconds, micros.begin(), [](float time) { return std::llround(time * 1e6); });
  return fmt::format(R"(,"phases_us":[{}],"requests":{})", fmt::join(micros, ","), times.requests);
}

// The objects of a call, each with the put whose bytes it got and the put whose version it asked for.
std::string ObjectsAndSources(const Record& record, OpId first) {
  std::vector<std::string> objects;
  for (OpId id = first; id < first + record.workload.ops[first].objects; ++id) {
    objects.push_back(ObjectFields(record.workload, record.workload.ops[id]));
    const OpId source = record.outcomes[id].source;
    if (source != kNoOp) objects.back() += fmt::format(R"(,"source":{})", source);
    const OpId named = record.outcomes[id].named;
    if (named != kNoOp) objects.back() += fmt::format(R"(,"named":{})", named);
  }
  return objects.size() == 1 ? objects[0] : fmt::format(R"("objects":[{{{}}}])", fmt::join(objects, "},{"));
}

class RecordReader {
 public:
  Record Read(const std::vector<std::filesystem::path>& files, bool some_lost) {
    for (const auto& file : files) {
      ForEachLine(
          file, [this](const Json& line) { ReadHeader(line); }, [this](const Json& line) { ReadBody(line); });
    }
    if (const auto missing = std::ranges::count(seen_, false)) {
      if (!some_lost) {
        throw std::invalid_argument(
            fmt::format("{} operations are missing; give every share's record, or say --some-lost", missing));
      }
      record_.usage["lost_operations"] = missing;
      StandInForLost();
    }
    record_.workload.ops = std::move(ops_);
    AddReplicaEvents();
    std::ranges::stable_sort(record_.workload.faults, {}, &Fault::t);
    return std::move(record_);
  }

 private:
  void AddReplicaEvents() {
    std::unordered_map<std::string_view, uint32_t> keys;
    for (const std::string& key : record_.workload.keys) keys.emplace(key, keys.size());
    for (auto& [key, event] : replica_events_) {
      event.key = keys.at(key);
      record_.replica_events.value().push_back(event);
    }
  }

  void StandInForLost() {
    for (OpId id = 0; id < ops_.size(); ++id) {
      if (!seen_[id]) ops_[id] = {.t = kLost, .kind = Kind::kStat};
    }
    for (OpId id = 0; id < ops_.size(); ++id) {
      const OpId put = record_.outcomes[id].source;
      if (put >= ops_.size() || seen_[put]) continue;
      ops_[put] = {.t = kLost, .kind = Kind::kPut, .key = ops_[id].key, .bytes = UINT64_MAX};
      record_.outcomes[put] = {.start = kLost, .end = kLost, .code = Code::kTimeout};
    }
  }

  void ReadHeader(const Json& line) {
    if (!line.contains("nonce")) throw std::invalid_argument("this is not a record; make one with --record");
    if (ops_.empty()) {
      lines_.ReadHeader(line);
      record_.workload.scenario = line.value("scenario", "");
      record_.nonce = line["nonce"];
      record_.zero = line.value("zero", 0.0);
      record_.start_seconds = line.value("start_seconds", record_.start_seconds);
      if (line.value("replica_logs", false)) record_.replica_events.emplace();
      record_.logs_complete_until = line.value("logs_complete_until", kForever);
      record_.usage = line.value("usage", Json::object());
      record_.usage.emplace("warnings", Report::array());
      const size_t count = line.at("ops");
      ops_.resize(count), seen_.resize(count), record_.outcomes.resize(count);
    } else if (record_.nonce != line["nonce"] || ops_.size() != line.at("ops")) {
      throw std::invalid_argument("this record is of another run than the one before it");
    } else {
      // The rest of the usage would be one machine's alone.
      Report warnings = record_.usage.at("warnings");
      for (const Json& warning : line.value("usage", Json::object()).value("warnings", Json()))
        warnings.emplace_back(warning.get<std::string>());
      record_.usage = {{"warnings", warnings}};
    }
    for (const Json& item : line.value("evicting", Json())) record_.evicting.push_back(item);
    for (const Json& item : line.value("pool_samples", Json())) record_.pool_samples.push_back(item);
    for (const Json& item : line.value("crashes", Json())) record_.crashes.push_back(item);
    const Costs costs = line.value("costs", Costs{});
    record_.costs.seconds = costs.seconds;
    record_.costs.cpu_seconds += costs.cpu_seconds;
    record_.costs.wire_bytes += costs.wire_bytes;
    record_.costs.local_bytes += costs.local_bytes;
    record_.costs.lookups += costs.lookups;
    record_.costs.requests += costs.requests;
  }

  void ReadBody(const Json& line) {
    if (line.contains("event")) {
      replica_events_.emplace_back(line.at("key"), ReadReplicaEvent(line, line.at("at"), line.at("node")));
      return;
    }
    const size_t count = lines_.ReadBody(line);
    for (size_t i = 0; i < count; ++i) {
      const OpId id = line.at("id").get<OpId>() + i;
      if (seen_.at(id)) throw std::invalid_argument("this operation was recorded twice");
      seen_[id] = true;
      ops_[id] = record_.workload.ops[i];
      ReadOutcome(line, record_.outcomes[id]);
      record_.outcomes[id].source = ObjectsOf(line)[i].value("source", kNoOp);
      record_.outcomes[id].named = ObjectsOf(line)[i].value("named", kNoOp);
    }
    if (line.contains("phases_us")) ReadPhases(line);
    record_.workload.ops.clear();
  }

  void ReadPhases(const Json& line) {
    record_.read_times.resize(ops_.size());
    ReadTimes& times = record_.read_times.at(line.at("id"));
    for (size_t i = 0; i < kPhaseNames.size(); ++i)
      times.seconds[i] = line["phases_us"].at(i).get<float>() / 1e6F;
    times.requests = line.at("requests");
  }

  void ReadOutcome(const Json& line, Outcome& outcome) {
    outcome.start = line.value("start", kForever);
    outcome.end = line.value("end", kForever);
    const auto code = std::ranges::find(kCodes, line.value("code", "timeout"));
    if (code == kCodes.end()) throw std::invalid_argument("no call ends with this code");
    outcome.code = static_cast<Code>(code - kCodes.begin());
    outcome.changed = line.value("changed", false);
    outcome.owner = line.value("owner", -1);
    for (const Json& holder : line.value("holders", Json()))
      outcome.holders.at(outcome.holder_count++) = holder;
    if (line.contains("message") && messages_.size() < UINT16_MAX) {
      const auto [entry, is_new] = messages_.try_emplace(line["message"], record_.messages.size());
      if (is_new) record_.messages.push_back(entry->first);
      outcome.message = entry->second;
    }
  }

  Record record_;
  LineReader lines_{record_.workload};
  std::vector<Op> ops_;
  std::vector<bool> seen_;
  std::vector<std::pair<std::string, ReplicaEvent>> replica_events_;  // Each with its key.
  std::unordered_map<std::string, uint16_t> messages_;
};

}  // namespace

void WriteRecord(const std::filesystem::path& file, const Record& record, Share share,
                 std::span<const Verdict> verdicts) {
  const Workload& workload = record.workload;
  Report header = HeaderLine(workload);
  header.update({{"scenario", workload.scenario},
                 {"nonce", record.nonce},
                 {"zero", record.zero},
                 {"start_seconds", record.start_seconds},
                 {"replica_logs", record.replica_events.has_value()},
                 {"ops", workload.ops.size()},
                 {"costs", Json(record.costs)},
                 {"usage", record.usage},
                 {"crashes", record.crashes},
                 {"evicting", Json(record.evicting)},
                 {"pool_samples", Json(record.pool_samples)}});
  if (record.logs_complete_until != kForever) header["logs_complete_until"] = record.logs_complete_until;
  std::ofstream out(file);
  out << header.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
  for (const Fault& fault : workload.faults) out << FaultLine(fault) << '\n';
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Op& op = workload.ops[id];
    if (!share.Has(op.client) || op.t == kLost || !op.starts_call()) continue;
    out << R"({"id":)" << id << ',' << CallFields(workload, op) << ',' << ObjectsAndSources(record, id)
        << OutcomeFields(record, op, record.outcomes[id]);
    if (op.kind == Kind::kRead && !record.read_times.empty()) out << PhaseFields(record.read_times[id]);
    if (op.kind == Kind::kRead && !verdicts.empty()) {
      out << R"(,"verdict":")" << kVerdicts[static_cast<size_t>(verdicts[id])] << '"';
    }
    out << "}\n";
  }
  if (record.replica_events) {
    for (const ReplicaEvent& event : *record.replica_events) out << ReplicaEventLine(workload, event) << '\n';
  }
  if (!out.flush()) throw std::runtime_error("cannot write " + file.string());
}

Record ReadRecord(const std::vector<std::filesystem::path>& files, bool some_lost) {
  return RecordReader().Read(files, some_lost);
}

}  // namespace rangewell::bench
