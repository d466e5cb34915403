#include "client/operations/describe_operation.h"

#include <fmt/format.h>

#include <set>

#include "wire/domains.h"
#include "wire/figures.h"
#include "wire/pool_map.h"

namespace rangewell::client {
namespace {

NodeStatus StatusOf(const wire::Description::Node& node) {
  const wire::NodeHeartbeat& heartbeat = node.heartbeat();
  return {.address = heartbeat.address(),
          .domain = heartbeat.domain(),
          .up = node.up(),
          .draining = heartbeat.draining(),
          .memory = heartbeat.memory(),
          .used = heartbeat.used(),
          .object_bytes = heartbeat.object_bytes(),
          .replicas = heartbeat.replicas(),
          .relay_bytes = heartbeat.relay_bytes(),
          .evictions = heartbeat.evictions(),
          .sheds = heartbeat.sheds(),
          .bytes_read = heartbeat.bytes_read(),
          .bytes_written = heartbeat.bytes_written(),
          .read_rate = heartbeat.read_rate(),
          .write_rate = heartbeat.write_rate(),
          .incoming = heartbeat.incoming(),
          .restarting = node.restarting(),
          .kept_replicas = heartbeat.kept_replicas(),
          .kept_bytes = heartbeat.kept_bytes(),
          .abandoned_replicas = heartbeat.abandoned_replicas(),
          .disk = heartbeat.disk_tier().capacity(),
          .disk_used = heartbeat.disk_tier().bytes(),
          .incarnation = heartbeat.incarnation(),
          .clock_ns = heartbeat.clock_ns(),
          .drain_order = heartbeat.drain_order()};
}

bool Supersedes(const wire::Description::Node& node, const NodeStatus& known) {
  if (!node.up()) return !known.up && !known.restarting;
  if (!known.up) return true;
  if (node.heartbeat().incarnation() == known.incarnation)
    return node.heartbeat().clock_ns() > known.clock_ns;
  // One server's stale word must not make a node that is back in service look safe to stop.
  return known.draining && !node.heartbeat().draining();
}

bool Balanced(const wire::PoolMap& map) {
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    const wire::Member* owner = wire::OwnerOf(map, shard);
    if (owner == nullptr || owner != wire::PreferredFor(map, shard)) return false;
  }
  return map.shards_size() > 0;
}

}  // namespace

Result<CapacityPlan> PlanOf(const Described& pool, std::string_view name_space) {
  const auto sum = [&](double (wire::ReuseFigures::*count)() const) {
    double bytes = 0;
    for (const auto& figures : pool.reuse)
      bytes += figures.name_space() == name_space ? (figures.*count)() : 0;
    return bytes;
  };
  const double read = sum(&wire::ReuseFigures::read);
  const double all = read + sum(&wire::ReuseFigures::put);
  if (!(all > 0))
    return Status(Code::kMiss, "the meta servers have lately seen no read or put that you may know of");
  const auto rate = [&](double gained) { return std::clamp((read + gained) / all, 0.0, 1.0); };
  CapacityPlan plan{.at_half = rate(-sum(&wire::ReuseFigures::lost_at_half)),
                    .now = rate(0),
                    .at_twice = rate(sum(&wire::ReuseFigures::spared_at_twice)),
                    .at_four_times = rate(sum(&wire::ReuseFigures::spared_at_four_times)),
                    .unbounded = rate(sum(&wire::ReuseFigures::spared_at_all))};
  for (const TierStatus& tier : pool.status.tiers)
    (tier.name == "disk" ? plan.disk : plan.memory) = tier.capacity;
  return plan;
}

void DescribeOperation::Launch(Context& context, Duration timeout,
                               std::function<void(Result<Described>)> done) {
  IoThread& io_thread = *context.io_threads.front();
  const auto call = NewCall<Result<Described>>(io_thread.loop().Now() + timeout,
                                               Status(Code::kUnavailable, "no meta server answered in time"),
                                               std::move(done));
  context.calls.Add(call);
  io_thread.Launch(std::make_unique<DescribeOperation>(context, timeout, call), call);
}

void DescribeOperation::Start() {
  context_.router.Reach(timeout_ / 2, lifetime_.Guard([this](Status status) {
    status.ok() ? AskMembers() : End(std::move(status));
  }));
}

void DescribeOperation::AskMembers() {
  map_ = context_.router.map();
  for (const wire::Member& member : map_.members()) servers_.push_back(member.address());
  // Servers that are halted may have no map, and can say why.
  if (servers_.empty()) servers_ = context_.router.KnownServers();
  waiting_ = servers_.size();
  descriptions_.resize(waiting_);
  for (size_t index = 0; index < servers_.size(); ++index) {
    wire::Message call;
    call.mutable_describe();
    wire::Caller& server = context_.router.CallerFor(servers_[index]);
    context_.router.Call(server, call, timeout_ / 2, lifetime_.Guard([this, index](wire::Message* answer) {
      if (answer != nullptr) descriptions_[index] = std::move(*answer->mutable_description());
      if (--waiting_ == 0) Answer();
    }));
  }
}

void DescribeOperation::Answer() {
  Described pool{.status = Combine()};
  for (const auto& description : descriptions_) {
    if (description)
      pool.reuse.insert(pool.reuse.end(), description->reuse().begin(), description->reuse().end());
  }
  Finish(*call_, std::move(pool));
}

PoolStatus DescribeOperation::Combine() const {
  PoolStatus status{.pool_id = fmt::format("{:016x}", map_.pool_id()),
                    .shards = static_cast<uint32_t>(map_.shards_size())};
  std::map<std::string, NodeStatus> nodes;
  std::set<std::set<std::string_view>> views_of_nodes_up;
  std::set<std::string> awaited;
  std::set<std::string> unproved;
  std::string halted;
  uint32_t served = 0;
  std::pair<size_t, uint64_t> best_informed;
  for (size_t index = 0; index < servers_.size(); ++index) {
    MetaStatus& meta = status.metas.emplace_back(MetaStatus{.address = servers_[index]});
    const auto& description = descriptions_[index];
    if (!description) continue;
    meta.up = true;
    if (!description->halted().empty()) halted = description->halted();
    if (map_.pool_id() == 0) status.pool_id = fmt::format("{:016x}", description->map().pool_id());
    meta.shards = description->shards_served();
    meta.objects = description->objects();
    meta.under_replicated = description->under_replicated();
    meta.single_copy = description->single_copy();
    meta.repairs = description->repairs();
    meta.lookups = description->lookups();
    awaited.insert(description->awaited_servers().begin(), description->awaited_servers().end());
    unproved.insert(description->unproved().begin(), description->unproved().end());
    status.replicas = description->default_replicas();
    if (wire::Fingerprint(description->map()) == wire::Fingerprint(map_)) served += meta.shards;
    std::set<std::string_view> up;
    for (const auto& node : description->nodes()) {
      NodeStatus& known = nodes[node.heartbeat().address()];
      const uint64_t stranded = known.stranded + node.stranded();
      const bool reached = known.reached && (node.reached() || !node.up());
      const bool drive_left_out = known.drive_left_out || node.drive_left_out();
      if (Supersedes(node, known)) known = StatusOf(node);
      known.reached = reached;
      known.stranded = stranded;
      known.drive_left_out = drive_left_out;
      if (node.up()) up.insert(node.heartbeat().address());
    }
    if (const std::pair informed(up.size(), description->map().version()); informed >= best_informed) {
      best_informed = informed;
      wire::TakeFigures(*description, status);
    }
    views_of_nodes_up.insert(std::move(up));
  }
  // One whose memory stays out is not up, and may be in no roster.
  for (const std::string& address : unproved) {
    nodes[address].address = address;
    nodes[address].unproved = true;
  }
  for (auto& [address, node] : nodes) status.nodes.push_back(std::move(node));
  status.awaited.assign(awaited.begin(), awaited.end());
  status.halted = !halted.empty();
  const size_t domains = wire::DomainsThatTakePuts(status);
  if (!status.halted && domains < status.replicas) {
    status.advice.insert(
        status.advice.begin(),
        fmt::format("Puts fail unless they ask for fewer replicas: the default of {} needs as "
                    "many failure domains, and the nodes that take puts are in {}.",
                    status.replicas, domains));
  }
  if (status.halted) status.advice.insert(status.advice.begin(), "A meta server says that " + halted + ".");
  const bool has_nodes = std::ranges::any_of(status.nodes, &NodeStatus::up);
  status.serving = !status.halted && has_nodes && Balanced(map_) && served == status.shards &&
                   views_of_nodes_up.size() == 1 && awaited.empty();
  return status;
}

}  // namespace rangewell::client
