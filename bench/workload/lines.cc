#include "workload/lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>

namespace rangewell::bench {
namespace {

using Json = nlohmann::json;

constexpr std::array<std::string_view, 4> kKinds = {"put", "read", "remove", "stat"};
constexpr std::array<std::string_view, 3> kRoles = {"node", "meta", "etcd"};
constexpr std::array<std::string_view, 15> kActions = {"kill",    "stop",   "restart", "pause",   "resume",
                                                       "suspend", "return", "cut",     "heal",    "throttle",
                                                       "lose",    "starve", "back-up", "restore", "replace"};
constexpr std::array<std::string_view, 2> kDomains = {"host", "zone"};
constexpr uint64_t kMaxServers = 4096;
constexpr uint64_t kMaxClients = 1 << 16;
constexpr uint64_t kMaxBytes = uint64_t{1} << 40;

template <typename Enum, size_t N>
Enum Named(const std::array<std::string_view, N>& names, const std::string& name) {
  const auto found = std::ranges::find(names, name);
  if (found != names.end()) return static_cast<Enum>(found - names.begin());
  throw std::invalid_argument(fmt::format("\"{}\" is not one of {}", name, fmt::join(names, ", ")));
}

bool Has(const Json& line, const char* field) { return line.contains(field) && !line[field].is_null(); }

uint64_t Whole(const Json& value, const char* what, uint64_t least = 0, uint64_t most = UINT64_MAX) {
  const double number = value.is_number() ? value.get<double>() : -1;
  if (number < least || number > static_cast<double>(most) || number != std::floor(number)) {
    throw std::invalid_argument(fmt::format("{} must be a whole number from {} to {}", what, least, most));
  }
  return value.get<uint64_t>();
}

uint64_t WholeOr(const Json& line, const char* field, uint64_t otherwise, uint64_t least, uint64_t most) {
  return Has(line, field) ? Whole(line[field], field, least, most) : otherwise;
}

double NumberOr(const Json& line, const char* field, double otherwise) {
  if (!Has(line, field)) return otherwise;
  if (line[field].is_number() && line[field] >= 0) return line[field];
  throw std::invalid_argument(fmt::format("{} must be a number, 0 or more", field));
}

// The field that says how bad a sickness is.
const char* AmountField(Action action) {
  return action == Action::kThrottle ? "mbit" : action == Action::kLose ? "percent" : "cores";
}

double ReadAmount(const Json& line, Action action) {
  const double amount = NumberOr(line, AmountField(action), 0);
  if (amount > 0 && (action != Action::kLose || amount <= 100)) return amount;
  throw std::invalid_argument(fmt::format("{} needs \"{}\", above 0{}", ToString(action), AmountField(action),
                                          action == Action::kLose ? " and at most 100" : ""));
}

Zones ReadZones(const Json& header, const PoolShape& pool) {
  const Zones zones{.count = static_cast<uint32_t>(WholeOr(header, "zones", 1, 1, kMaxServers)),
                    .rtt_ms = NumberOr(header, "zone_rtt_ms", 0),
                    .inside_rtt_ms = NumberOr(header, "inside_rtt_ms", 0),
                    .jitter = NumberOr(header, "jitter", 0),
                    .are_domains = Named<bool>(kDomains, header.value("failure_domain", "host"))};
  if (zones.are_domains && zones.count < pool.replicas)
    throw std::invalid_argument("with zones as failure domains, there must be a zone for each replica");
  return zones;
}

Confinement ReadConfinement(const Json& fields) {
  const Confinement confinement{NumberOr(fields, "from", 0), NumberOr(fields, "to", 0),
                                NumberOr(fields, "share", 0), NumberOr(fields, "cores_before", 0),
                                static_cast<uint32_t>(NumberOr(fields, "cores", 0))};
  if (confinement.from > 0 && confinement.to > confinement.from && confinement.share > 0) return confinement;
  throw std::invalid_argument("confine needs \"from\", a later \"to\" and \"share\", all above 0");
}

}  // namespace

void ForEachLine(const std::filesystem::path& file, const std::function<void(const Json&)>& header,
                 const std::function<void(const Json&)>& body) {
  std::ifstream in(file);
  if (!in) throw std::invalid_argument("cannot read " + file.string());
  bool first = true;
  size_t number = 0;
  for (std::string text; std::getline(in, text);) {
    ++number;
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;
    try {
      const Json line = Json::parse(text);
      if (!line.is_object()) throw std::invalid_argument("each line must be a JSON object");
      (std::exchange(first, false) ? header : body)(line);
    } catch (const std::exception& error) {
      throw std::invalid_argument(fmt::format("{}, line {}: {}", file.string(), number, error.what()));
    }
  }
  if (first) throw std::invalid_argument(file.string() + " is empty");
}

std::span<const Json> ObjectsOf(const Json& line) {
  if (!Has(line, "objects")) return {&line, 1};
  const Json& objects = line["objects"];
  if (line.at("op") != "read" || Has(line, "key") || Has(line, "ranges") || !objects.is_array() ||
      objects.empty()) {
    throw std::invalid_argument("objects is a list of one or more, in place of a read's key and ranges");
  }
  return objects.get_ref<const Json::array_t&>();
}

void LineReader::ReadHeader(const Json& line) {
  if (line.contains("op")) throw std::invalid_argument("the first line must be the header");
  PoolShape& pool = workload_.pool;
  workload_.name = line.value("name", "");
  pool.nodes = Whole(line.value("nodes", Json()), "nodes", 1, kMaxServers);
  pool.node_bytes = WholeOr(line, "node_bytes", pool.node_bytes, 1, kMaxBytes);
  pool.replicas = WholeOr(line, "replicas", std::min(pool.nodes, 2u), 1, pool.nodes);
  pool.link_mbit = NumberOr(line, "link_mbit", 0);
  pool.metas = WholeOr(line, "metas", std::max(2u, pool.nodes / 30), 1, kMaxServers);
  pool.etcds = WholeOr(line, "etcds", 3, 0, 9);
  pool.zones = ReadZones(line, pool);
  workload_.clients = WholeOr(line, "clients", 1, 1, kMaxClients);
  workload_.warm_up = NumberOr(line, "warm_up", 0);
  workload_.end = NumberOr(line, "end", 0);
  if (Has(line, "confine")) workload_.confinement = ReadConfinement(line["confine"]);
}

size_t LineReader::ReadBody(const Json& line) {
  const double t = NumberOr(line, "t", kSetUp);
  workload_.end = std::max(workload_.end, t);
  if (line.at("op") == "fault") return ReadFault(line, t), 0;

  const Kind kind = Named<Kind>(kKinds, line.at("op"));
  const uint32_t client = WholeOr(line, "client", 0, 0, kMaxClients - 1);
  workload_.clients = std::max(workload_.clients, client + 1);
  const std::span<const Json> objects = ObjectsOf(line);
  const uint32_t key = ReadKey(objects[0]);

  Op& op = kind == Kind::kRead ? workload_.Read(t, client, key, ReadRanges(objects[0], key))
                               : workload_.Add(t, kind, client, key);
  if (kind == Kind::kPut) op.bytes = last_sizes_[key] = Whole(line.at("size"), "size", 0, kMaxBytes);
  op.deadline = std::min(NumberOr(line, "deadline_ms", op.deadline * 1000) / 1000, 86400.0);
  op.replicas = WholeOr(line, "replicas", 0, 0, UINT8_MAX);
  if (Has(line, "label")) op.label = workload_.AddLabel(line["label"]);
  for (const Json& object : objects.subspan(1)) {
    const uint32_t next_key = ReadKey(object);
    workload_.AlsoRead(next_key, ReadRanges(object, next_key));
  }
  if (t == kSetUp) set_up_ops_ += objects.size();
  return objects.size();
}

uint32_t LineReader::ReadKey(const Json& line) {
  const auto [entry, is_new] = keys_.try_emplace(line.at("key"), workload_.keys.size());
  if (is_new) workload_.AddKey(entry->first), last_sizes_.push_back(0);
  return entry->second;
}

std::vector<Range> LineReader::ReadRanges(const Json& line, uint32_t key) const {
  if (!Has(line, "ranges")) return {{.length = last_sizes_[key]}};
  std::vector<Range> ranges;
  double total = 0;
  for (const Json& numbers : line["ranges"]) {
    if (!numbers.is_array() || (numbers.size() != 2 && numbers.size() != 4)) {
      throw std::invalid_argument("a range is [offset, length] or [offset, length, stride, count]");
    }
    Range& range = ranges.emplace_back(Range{Whole(numbers[0], "an offset"), Whole(numbers[1], "a length")});
    if (numbers.size() == 4)
      range.stride = Whole(numbers[2], "a stride"), range.count = Whole(numbers[3], "a count");
    total += static_cast<double>(range.length) * range.count;
  }
  if (total > kMaxBytes) throw std::invalid_argument("the ranges add up to more than any buffer could hold");
  return ranges;
}

void LineReader::ReadFault(const Json& line, double t) {
  Fault fault{.t = t, .action = Named<Action>(kActions, line.at("action")), .after_ops = set_up_ops_};
  const std::string target = line.at("target");
  const size_t colon = std::min(target.find(':'), target.size());
  fault.target.role = Named<Role>(kRoles, target.substr(0, colon));
  PoolShape& pool = workload_.pool;
  if (target == "etcd:leader") {
    fault.pick = Fault::Pick::kEtcdLeader;
  } else {
    fault.target.index =
        Whole(Json::parse(target.substr(std::min(colon + 1, target.size())), nullptr, false),
              "the target's number", 0, (fault.target.role == Role::kNode ? pool.nodes : kMaxServers) - 1);
  }
  if ((fault.action == Action::kSuspend || fault.action == Action::kReturn) &&
      fault.target.role != Role::kNode)
    throw std::invalid_argument("only a node can be suspended, or return");
  if (fault.action >= Action::kBackUp && fault.target.role != Role::kEtcd) {
    throw std::invalid_argument("only an etcd member can be backed up, restored or replaced");
  }
  if (fault.is_sickness()) fault.amount = ReadAmount(line, fault.action);
  if (fault.target.role == Role::kMeta) pool.metas = std::max(pool.metas, fault.target.index + 1);
  if (fault.target.role == Role::kEtcd) pool.etcds = std::max(pool.etcds, (fault.target.index + 1) | 1);
  workload_.faults.push_back(fault);
}

Workload ReadWorkload(const std::filesystem::path& file) {
  Workload workload;
  LineReader reader(workload);
  ForEachLine(
      file, [&](const Json& line) { reader.ReadHeader(line); },
      [&](const Json& line) { reader.ReadBody(line); });
  workload.Sort();
  return workload;
}

nlohmann::ordered_json HeaderLine(const Workload& workload) {
  const PoolShape& pool = workload.pool;
  nlohmann::ordered_json line = {
      {"name", workload.name},         {"nodes", pool.nodes},
      {"node_bytes", pool.node_bytes}, {"replicas", pool.replicas},
      {"clients", workload.clients},   {"link_mbit", pool.link_mbit > 0 ? Json(pool.link_mbit) : Json()},
      {"metas", pool.metas},           {"etcds", pool.etcds},
      {"warm_up", workload.warm_up},   {"end", workload.end}};
  if (pool.zones.count > 1 || pool.zones.delayed()) {
    line.update({{"zones", pool.zones.count},
                 {"zone_rtt_ms", pool.zones.rtt_ms},
                 {"inside_rtt_ms", pool.zones.inside_rtt_ms},
                 {"jitter", pool.zones.jitter},
                 {"failure_domain", kDomains[pool.zones.are_domains]}});
  }
  if (const auto& c = workload.confinement) {
    line["confine"] = {{"from", c->from},
                       {"to", c->to},
                       {"share", c->share},
                       {"cores_before", c->cores_before},
                       {"cores", c->cores}};
  }
  return line;
}

nlohmann::ordered_json FaultLine(const Fault& fault) {
  nlohmann::ordered_json line;
  if (fault.t >= 0) line["t"] = fault.t;
  line.update({{"op", "fault"}, {"action", ToString(fault.action)}, {"target", ToString(fault.target)}});
  if (fault.is_sickness()) line[AmountField(fault.action)] = fault.amount;
  return line;
}

std::string CallFields(const Workload& workload, const Op& op) {
  std::string text = op.set_up() ? "" : fmt::format(R"("t":{},)", op.t);
  const auto out = std::back_inserter(text);
  fmt::format_to(out, R"("client":{},"op":"{}","deadline_ms":{})", op.client, ToString(op.kind),
                 op.deadline * 1000);
  if (op.replicas != 0) fmt::format_to(out, R"(,"replicas":{})", op.replicas);
  if (op.label != 0) fmt::format_to(out, R"(,"label":{})", Json(workload.LabelOf(op)).dump());
  return text;
}

std::string ObjectFields(const Workload& workload, const Op& op) {
  std::string text = R"("key":)" + Json(workload.keys[op.key]).dump();
  const auto out = std::back_inserter(text);
  if (op.kind == Kind::kPut) fmt::format_to(out, R"(,"size":{})", op.bytes);
  if (op.kind != Kind::kRead) return text;
  text += R"(,"ranges":[)";
  for (const Range& r : workload.RangesOf(op)) {
    fmt::format_to(out, "{}[{},{}", text.back() == '[' ? "" : ",", r.offset, r.length);
    text += r.count == 1 ? "]" : fmt::format(",{},{}]", r.stride, r.count);
  }
  return text + "]";
}

std::string_view ToString(Kind kind) { return kKinds[static_cast<size_t>(kind)]; }

std::string_view ToString(Action action) { return kActions[static_cast<size_t>(action)]; }

}  // namespace rangewell::bench
