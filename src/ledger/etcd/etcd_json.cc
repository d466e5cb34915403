#include "ledger/etcd/etcd_json.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>
#include <regex>
#include <stdexcept>

// The gateway ignores fields that it does not know, so a misspelt name here makes a transaction
// unconditional. The tests run every form against a real etcd.
namespace rangewell::ledger::etcd {
namespace {

using nlohmann::json;

// etcd has no empty key, and none of ours is this one.
const std::string kLowestKey(1, '\0');

std::string Encode(const std::string& bytes) { return absl::Base64Escape(bytes); }

std::string Decode(const json& field) {
  std::string bytes;
  if (!absl::Base64Unescape(field.get<std::string>(), &bytes)) throw std::invalid_argument("not base64");
  return bytes;
}

// 64-bit integers travel as strings.
uint64_t Number(const json& field) {
  uint64_t number = 0;
  if (!absl::SimpleAtoi(field.get<std::string>(), &number)) throw std::invalid_argument("not a number");
  return number;
}

json Comparison(const Cell& guard) {
  if (!guard.value)
    return {{"key", Encode(guard.key)}, {"result", "EQUAL"}, {"target", "VERSION"}, {"version", "0"}};
  return {
      {"key", Encode(guard.key)}, {"result", "EQUAL"}, {"target", "VALUE"}, {"value", Encode(*guard.value)}};
}

json Operation(const Cell& write) {
  if (!write.value) return {{"request_delete_range", {{"key", Encode(write.key)}}}};
  return {{"request_put", {{"key", Encode(write.key)}, {"value", Encode(*write.value)}}}};
}

json ReadOfNothing() { return {{"key", Encode(kLowestKey)}, {"count_only", true}}; }

}  // namespace

Request TransactionRequest(const Transaction& transaction) {
  json compare = json::array();
  json success = json::array();
  for (const Cell& guard : transaction.guards) compare.push_back(Comparison(guard));
  for (const Cell& write : transaction.writes) success.push_back(Operation(write));
  // A member answers a transaction without operations from its own copy, however stale that is.
  if (success.empty()) success.push_back({{"request_range", ReadOfNothing()}});
  return {"/v3/kv/txn", json{{"compare", std::move(compare)}, {"success", std::move(success)}}.dump()};
}

Request ScanRequest(const Scan& scan, uint64_t revision) {
  const std::string& begin = std::max(scan.begin, kLowestKey);
  // etcd gives an empty or zero `range_end` other meanings.
  if (scan.end <= begin) return ProbeRequest();
  json range = {{"key", Encode(begin)}, {"range_end", Encode(scan.end)}, {"limit", scan.limit}};
  if (scan.keys_only) range["keys_only"] = true;
  if (revision != 0) range["revision"] = std::to_string(revision);
  return {"/v3/kv/range", range.dump(), true, revision != 0};
}

Request CompactionRequest(const std::string& revision) {
  return {"/v3/kv/compaction", json{{"revision", revision}, {"physical", true}}.dump()};
}

Request StatusRequest() { return {"/v3/maintenance/status", "{}", true}; }

Request MemberListRequest() { return {"/v3/cluster/member/list", "{}"}; }

Request DefragmentRequest() { return {"/v3/maintenance/defragment", "{}"}; }

Request DisarmRequest(const std::string& member_id) {
  return {"/v3/maintenance/alarm",
          json{{"action", "DEACTIVATE"}, {"memberID", member_id}, {"alarm", "NOSPACE"}}.dump()};
}

Request MetricsRequest() { return {"/metrics", ""}; }

Request ProbeRequest() { return {"/v3/kv/range", ReadOfNothing().dump(), true}; }

std::optional<Reply> ParseReply(std::string_view body) {
  try {
    const json answer = json::parse(body);
    const json& header = answer.at("header");
    // Fields that are false or empty are left out.
    Reply reply{.cluster = Number(header.at("cluster_id")),
                .member = Number(header.value("member_id", json("0"))),
                .term = Number(header.at("raft_term")),
                .succeeded = answer.value("succeeded", false),
                .page = {.more = answer.value("more", false)},
                .members = answer.value("members", json::array()).size()};
    if (reply.members == 0) reply.page.revision = Number(header.at("revision"));
    reply.log_entries = Number(answer.value("raftIndex", json("0")));
    reply.applied_entries = Number(answer.value("raftAppliedIndex", json("0")));
    reply.bytes_in_use = Number(answer.value("dbSizeInUse", json("0")));
    reply.file_bytes = Number(answer.value("dbSize", json("0")));
    for (const std::string& error : answer.value("errors", std::vector<std::string>())) {
      static const std::regex alarm(R"(memberID:(\d+)\s+alarm:NOSPACE)");
      if (std::smatch found; std::regex_search(error, found, alarm))
        reply.members_out_of_space.push_back(found[1]);
    }
    if (const auto cells = answer.find("kvs"); cells != answer.end()) {
      for (const json& cell : *cells) {
        reply.page.cells.push_back({Decode(cell.at("key")), Decode(cell.value("value", json("")))});
      }
    }
    return reply;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

// Before etcd 3.6, its metrics are the only place where it shows its quota.
std::optional<Reply> ParseMetrics(std::string_view body) {
  Reply reply;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(body.data(), body.size()), '\n')) {
    double value = 0;
    if (!absl::SimpleAtod(line.substr(line.rfind(' ') + 1), &value)) continue;
    const uint64_t number = value >= 1 && value < 1e18 ? static_cast<uint64_t>(value) : 0;
    const absl::string_view name = line.substr(0, line.find_first_of("{ "));
    // A negative quota switches it off.
    if (name == "etcd_server_quota_backend_bytes") reply.quota = number > 0 ? number : Space::kDefaultQuota;
    if (name == "etcd_mvcc_db_total_size_in_use_in_bytes") reply.bytes_in_use = number;
    if (line.find(R"(grpc_method="Snapshot")") == absl::string_view::npos) continue;
    if (name == "grpc_server_started_total") reply.snapshots_begun += number;
    if (name == "grpc_server_handled_total") reply.snapshots_ended += number;
  }
  return reply.quota > 0 ? std::optional(reply) : std::nullopt;
}

}  // namespace rangewell::ledger::etcd
