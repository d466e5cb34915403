#include "load/player.h"

#include <sys/mman.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/ids.h"
#include "io/descriptor.h"
#include "base/knob.h"

namespace rangewell::sim {
namespace {

constexpr size_t kSetUpPutsInFlight = 512;

PoolShape ShapeOf(const bench::Workload& workload, const Conditions& conditions) {
  const Duration round_trip = FromSeconds(conditions.round_trip_ms / 1000);
  return {.nodes = static_cast<int>(workload.pool.nodes),
          .metas = static_cast<int>(workload.pool.metas),
          .clients = static_cast<int>(workload.clients),
          .clients_per_host = conditions.clients_per_host,
          .domains = conditions.zones > 1 ? conditions.zones : 0,
          .shards = 256,
          .node_memory = workload.pool.node_bytes,
          .max_events = UINT64_MAX,
          .network = {.latency = round_trip / 3,
                      .socket_buffer = 4 << 20,
                      .zones = conditions.zones,
                      .zone_latency = (FromSeconds(conditions.zone_round_trip_ms / 1000) - round_trip) / 2,
                      .jitter = conditions.jitter},
          .shared_memory = false};  // Its arenas are replaced: see ShareOneArena.
}

double PercentileMs(std::vector<double>& waits, double percent) {
  if (waits.empty()) return 0;
  const auto place = waits.begin() + static_cast<ptrdiff_t>(percent / 100 * (waits.size() - 1));
  std::ranges::nth_element(waits, place);
  return bench::Ratio(*place * 1000, 1);
}

}  // namespace

Player::Player(const bench::Workload& workload, Conditions conditions)
    : workload_(workload),
      conditions_(std::move(conditions)),
      pool_(conditions_.seed, ShapeOf(workload, conditions_)),
      zeros_(std::ranges::max(
          workload.ops | std::views::transform([](const bench::Op& op) { return op.bytes * op.objects; }))) {}

void Player::ShareOneArena() {
  const io::Descriptor memory(memfd_create("arena", MFD_CLOEXEC));
  RW_CHECK(memory && ftruncate(memory.number(), static_cast<off_t>(workload_.pool.node_bytes)) == 0);
  for (const Program& node : pool_.nodes()) {
    RW_CHECK(mmap(const_cast<std::byte*>(node.arena.data()), node.arena.size(), PROT_READ | PROT_WRITE,
                  MAP_SHARED | MAP_FIXED | MAP_POPULATE, memory.number(), 0) != MAP_FAILED);
  }
}

void Player::SetUp() {
  ShareOneArena();
  pool_.scheduler().RunFor(10s);
  for (const bench::Op& op : std::span(workload_.ops).first(workload_.SetUpCount())) {
    pool_.scheduler().RunUntil([this] { return in_flight_ < kSetUpPutsInFlight; }, 60s);
    Issue(op);
  }
  pool_.scheduler().RunFor(5s);
  pool_.network().ShapeLinks(workload_.pool.nodes, static_cast<uint64_t>(workload_.pool.link_mbit * 1e6 / 8));
}

void Player::Sicken() {
  Program& node = pool_.nodes().front();
  const std::string& sickness = conditions_.sickness;
  if (sickness == "throttle") pool_.network().SetSickness(node.place.host, {.slowdown = 20});
  if (sickness == "lose") pool_.network().SetSickness(node.place.host, {.loss_percent = 2});
  if (sickness == "starve") pool_.Starve(node, pool_.now() + 1h);
  if (sickness == "pause") pool_.Pause(node);
  if (!sickness.empty()) WatchSickNode();
  if (KNOB(RACK, 0)) {
    pool_.scheduler().After(1s, [this] { for (auto& n : pool_.nodes()) if (n.place.host % 4 == 0) pool_.Kill(n, true); pool_.Kill(pool_.metas()[0], true); });
    pool_.scheduler().After(15s, [this] { for (auto& n : pool_.nodes()) pool_.Start(n); pool_.Start(pool_.metas()[0]); });
  }
  if (conditions_.kill_at)
    pool_.scheduler().After(FromSeconds(*conditions_.kill_at), [this, &node] { pool_.Kill(node); });
}

void Player::WatchSickNode() {
  if (!pool_.nodes().front().running()) return;
  for (const auto& holding : pool_.nodes().front().node->store().List())
    keys_on_sick_node_.insert(holding.key);
  pool_.scheduler().After(1s, [this] { WatchSickNode(); });
}

void Player::Issue(const bench::Op& op) {
  if (!op.starts_call()) return;
  client::Engine& client = *pool_.clients()[op.client].client;
  const std::string& key = workload_.keys[op.key];
  const Buffer buffer = std::span(zeros_).first(op.bytes);
  const Duration timeout = FromSeconds(op.deadline);
  ++in_flight_;
  auto ended = [this, &op, began = pool_.now()](const Status& status) {
    --in_flight_;
    const bool fair_miss = status.code() == Code::kMiss;
    const bool on_sick_host = !conditions_.sickness.empty() && pool_.clients()[op.client].place.host == 0;
    if (op.t < workload_.warm_up || fair_miss || on_sick_host) return;
    failures_ += status.ok() ? 0 : 1;
    const bool read = op.kind == bench::Kind::kRead;
    useful_bytes_ += read && status.ok() ? op.bytes * op.objects : 0;
    const double wait = status.ok() ? Seconds(pool_.now() - began) : op.deadline;
    if (KNOB(RACK, 0) && read && wait > 0.08) fprintf(stderr, "%.2f c%d %s %.0f %s\n", op.t - workload_.warm_up, op.client, workload_.keys[op.key].c_str(), 1000 * Seconds(pool_.now() - began), status.message().c_str());
    const std::string sort =
        std::string(workload_.LabelOf(op) == "bulk" ? "bulk_" : "") + (read ? "read" : "put");
    if (read && keys_on_sick_node_.contains(*QualifiedKey(kNamespace, workload_.keys[op.key])))
      other_waits_["affected_" + sort].push_back(wait);
    if (sort != "read") return other_waits_[sort].push_back(wait);
    read_waits_.push_back(wait);
    waits_by_second_[static_cast<int>(op.t - workload_.warm_up)].push_back(wait);
    if (!pool_.nodes()[pool_.clients()[op.client].place.host].running())
      other_waits_["nodeless_read"].push_back(wait);
    waits_by_size_[std::bit_ceil(op.bytes)].push_back(wait);
  };
  if (op.kind == bench::Kind::kPut) {
    return client.PutAsync(key, {buffer}, {.timeout = timeout},
                           [ended](const Result<bool>& stored) { ended(stored.status()); });
  }
  std::vector<ObjectRead> objects;
  for (const bench::Op& part : std::span(&op, op.objects)) {
    const std::span<const Range> ranges = workload_.RangesOf(part);
    objects.push_back({.key = workload_.keys[part.key],
                       .ranges = {ranges.begin(), ranges.end()},
                       .into = {std::span(zeros_).subspan(objects.size() * part.bytes, part.bytes)}});
  }
  client.ReadAsync(objects, {.timeout = timeout}, ended);
}

Player::Counts Player::Count() {
  Counts counts;
  const auto add = [&](const char* name, uint64_t count) { counts[name] += static_cast<double>(count); };
  for (const Program& program : pool_.clients()) {
    const Counters counters = program.client->counters();
    add("lookups", counters.lookups);
    add("requests", counters.requests);
    add("retries", counters.retries);
    add("busy", counters.busy);
  }
  for (const Program& program : pool_.nodes()) {
    if (conditions_.kill_at && program.place.host == 0) continue;
    const node::Traffic& traffic = program.node->traffic();
    add("relay_reads", traffic.relay_reads);
    add("lacking", traffic.refusals[wire::MISS]);
    add("crowded", traffic.refusals[wire::CROWDED]);
    add("loaded", traffic.refusals[wire::LOADED]);
  }
  for (const Program& program : pool_.metas()) add("relays_made", program.meta->stats().relays);
  add("wire_bytes", pool_.network().ShapedBytes());
  return counts;
}

bench::Report Player::Play() {
  SetUp();
  const Instant zero = pool_.now();
  std::optional<Counts> before;
  for (const bench::Op& op : std::span(workload_.ops).subspan(workload_.SetUpCount())) {
    pool_.scheduler().RunFor(zero + FromSeconds(op.t) - pool_.now());
    if (!before && op.t >= workload_.warm_up) {
      before = Count();
      Sicken();
    }
    Issue(op);
  }
  pool_.scheduler().RunUntil([this] { return in_flight_ == 0; }, 60s);

  bench::Report report = {{"hosts", workload_.pool.nodes},
                          {"reads", read_waits_.size()},
                          {"failures", failures_},
                          {"p50_ms", PercentileMs(read_waits_, 50)},
                          {"p99_ms", PercentileMs(read_waits_, 99)},
                          {"p999_ms", PercentileMs(read_waits_, 99.9)}};
  for (auto& [sort, waits] : other_waits_) {
    report[sort + "_p50_ms"] = PercentileMs(waits, 50);
    report[sort + "_p99_ms"] = PercentileMs(waits, 99);
  }
  for (auto& [bytes, waits] : waits_by_size_)
    report["p99_ms_up_to_kib"][std::to_string(bytes >> 10)] = PercentileMs(waits, 99);
  for (auto& [second, waits] : waits_by_second_)
    report["p99_ms_by_second"].push_back(PercentileMs(waits, 99));
  for (const auto& [name, count] : Count()) {
    const double growth = count - before.value().at(name);
    if (name == "wire_bytes") {
      report["wire_bytes_per_byte_read"] = bench::Ratio(growth, useful_bytes_);
    } else {
      report["per_read"][name] = bench::Ratio(growth, read_waits_.size());
    }
  }
  return report;
}

}  // namespace rangewell::sim
