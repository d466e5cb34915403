// Load of every kind under faults of every kind, for the judge to hold against the promises.
//
// It runs in rounds. Faults come in a round's first part. The pool then gets time to settle, and the round
// ends with calls that must all work. The pool is full throughout, so a repair is always short of room.
// Every third round spares the nodes, and then hardly anything can excuse one.
#include <fmt/format.h>

#include <algorithm>

#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

// Seconds from the start of a round.
constexpr double kFaultsFrom = 3, kFaultsUntil = 21, kSettledFrom = 39, kCleanUpFrom = 41, kRound = 45;

constexpr uint32_t kContendedKeys = 48;
constexpr double kCallDeadline = 5;
constexpr double kFillerBytes = 400'000;

class Planner {
 public:
  Planner(const Options& options, Workload& workload)
      : workload_(workload),
        random_(options.seed),
        restart_random_(~options.seed),
        load_(std::min(options.scale, 1.0)) {
    for (uint32_t i = 0; i < kContendedKeys; ++i) contended_.push_back({NewKey("contended"), AnySize()});
    // Enough that most spares are shed.
    for (double bytes = 0; bytes < PoolBytes(); bytes += kFillerBytes) {
      const Object object = NewFiller();
      workload_.Put(kSetUp, AnyClient(), object.key, object.size);
    }
  }

  void AddRound(uint32_t number) {
    start_ = number * kRound;
    AddContention();
    AddWitnesses();
    AddCrowds();
    number % 4 == 1 ? AddFillers(0.75, 0, 30) : AddFillers(0.25, kFaultsUntil, 33);
    number % 3 == 2 ? AddMetadataFaults(number / 3) : AddFaults(number - number / 3);
    if (number % 3 != 2) AddRestartsWithMemory();
  }

 private:
  struct Object {
    uint32_t key;
    uint64_t size;  // Every version has at least this many bytes.
  };

  double Between(double from, double to) { return std::uniform_real_distribution(from, to)(random_); }
  uint32_t AnyClient() { return AnyOf(random_, workload_.clients); }
  uint64_t AnySize() {
    return std::exp(AnyOf(random_, 5) == 0 ? Between(0, 9) : Between(9, 12.6));
  }  // To 300 KB.
  uint32_t NewKey(const char* sort) {
    return workload_.AddKey(fmt::format("{}-{}", sort, workload_.keys.size()));
  }
  Object NewFiller() { return {NewKey("filler"), static_cast<uint64_t>(Between(0.5, 1.5) * kFillerBytes)}; }
  double PoolBytes() const {
    return 1.0 * workload_.pool.nodes * (workload_.pool.node_bytes + workload_.pool.disk_bytes);
  }
  std::vector<double> Times(double rate, double from, double to) {
    return Arrivals(random_, rate * load_, start_ + from, start_ + to);
  }

  Op& Put(double t, Object object) {
    Op& op = workload_.Put(t, AnyClient(), object.key, object.size);
    op.deadline =
        AnyOf(random_, 10) == 0 ? Between(0.001, 0.1) : kCallDeadline;  // Some are given up halfway.
    return op;
  }

  Op& Call(double t, Kind kind, uint32_t key) { return workload_.Add(t, kind, AnyClient(), key); }

  // Whole, strided, or scattered with overlaps and empty ranges.
  Op& Read(double t, Object object) {
    std::vector<Range> ranges;
    const uint32_t shape = AnyOf(random_, 4);
    if (shape == 0) {
      ranges = {{.length = object.size}};
    } else if (shape == 1 && object.size >= kLayers) {
      ranges = {Prefix(object.size, Between(0, 1))};
    } else {
      for (uint32_t count = 1 + AnyOf(random_, 8); count > 0; --count) {
        const uint64_t offset = random_() % object.size;
        ranges.push_back({offset, random_() % (std::min<uint64_t>(object.size - offset, 20'000) + 1)});
      }
    }
    Op& op = workload_.Read(t, AnyClient(), object.key, ranges);
    op.deadline = AnyOf(random_, 10) == 0 ? Between(0.001, 0.05) : 0.25;
    return op;
  }

  void Settle(Op& op) {
    op.deadline = kCallDeadline;
    op.label = workload_.AddLabel(kSettled);
  }

  // All clients put, read and remove the same few keys.
  void AddContention() {
    auto zipf = Zipf(kContendedKeys);
    for (const double t : Times(500, 0, kRound)) {
      const Object object = contended_[zipf(random_)];
      const uint32_t choice = AnyOf(random_, 100);
      if (choice < 8) {
        Put(t, {object.key, object.size + AnyOf(random_, 5000)});
      } else if (choice < 14) {
        Call(t, choice < 11 ? Kind::kRemove : Kind::kStat, object.key);
      } else {
        Read(t, object);
      }
    }
  }

  // Objects that are written once and must outlive the round's faults.
  void AddWitnesses() {
    for (const double t : Times(20, 0, kFaultsUntil)) {
      const Object object = {NewKey("witness"), AnySize()};
      Put(t, object).replicas = AnyOf(random_, 8) == 0 ? 3 : 0;
      Call(t + Between(0.02, 0.3), Kind::kStat, object.key);
      for (int i = 0; i < 10; ++i) Read(Between(t, start_ + kSettledFrom), object);
      if (AnyOf(random_, 5) == 0) Call(Between(t, start_ + kFaultsUntil), Kind::kRemove, object.key);
      Settle(Read(start_ + Between(kSettledFrom, kCleanUpFrom - 0.5), object));
      Settle(Call(start_ + Between(kSettledFrom, kCleanUpFrom - 0.5), Kind::kStat, object.key));
      Settle(Call(start_ + Between(kCleanUpFrom, kRound - 1), Kind::kRemove, object.key));
    }
    for (const double t : Times(40, kSettledFrom, kCleanUpFrom)) {
      const Object object = {NewKey("newcomer"), AnySize()};
      Settle(Put(t, object));
      Call(t + 0.5, Kind::kStat, object.key);
      Settle(Read(t + 1, object));
      Settle(Call(t + 2, Kind::kRemove, object.key));
    }
  }

  // Everybody reads one object, twice. Sometimes it is removed and written again meanwhile.
  void AddCrowds() {
    for (double t = start_ + Between(0, 1); t < start_ + kFaultsUntil; t += Between(2, 5) / load_) {
      const Object object = {NewKey("crowd"), static_cast<uint64_t>(Between(1e6, 3e6))};
      Put(t, object).deadline = kCallDeadline;
      const double rush = t + 1;
      crowds_.push_back(rush);
      for (const double wave : {rush, rush + Between(0.3, 2)}) {
        const Range range = Prefix(object.size, Between(0.2, 0.6));
        for (uint32_t client = 0; client < workload_.clients; ++client) {
          workload_.Read(wave, client, object.key, {&range, 1}).deadline = 3;
        }
      }
      if (AnyOf(random_, 2) == 0) {
        const double removed = rush + Between(0, 0.5);
        Call(removed, Kind::kRemove, object.key);
        Put(removed + Between(0.01, 0.5), object);
      }
      Settle(Read(start_ + Between(kSettledFrom, kCleanUpFrom - 0.5), object));
      Call(start_ + kCleanUpFrom, Kind::kRemove, object.key);
    }
  }

  // Writes this share of the pool's memory, before replication. It fills the nodes that came back empty.
  void AddFillers(double share, double from, double to) {
    const double rate = share * PoolBytes() / kFillerBytes / (to - from);
    for (const double t : Arrivals(random_, rate, start_ + from, start_ + to)) {
      const Object object = NewFiller();
      Put(t, object);
      for (int i = 0; i < 2; ++i) Read(Between(t, start_ + kSettledFrom), object);
      if (AnyOf(random_, 10) == 0)
        Call(start_ + Between(kCleanUpFrom, kRound - 2), Kind::kRemove, object.key);
    }
  }

  // Half of the faults come just as a crowd does, when a node is likeliest to be relaying.
  double FaultTime() {
    const double t = start_ + Between(kFaultsFrom, kFaultsUntil - 3);
    const auto crowd = std::ranges::lower_bound(crowds_, t);
    const bool aim = AnyOf(random_, 2) == 0 && crowd != crowds_.end() && *crowd < start_ + kFaultsUntil - 1;
    return aim ? *crowd + Between(0.01, 0.2) : t;
  }

  // Outages run from a blink to longer than a lease.
  enum Sort : uint32_t { kKilled, kPaused, kCutOff };
  void AddOutage(Target target, uint32_t sort, double t) {
    constexpr std::array<std::pair<Action, Action>, 3> kSorts = {{{Action::kKill, Action::kRestart},
                                                                  {Action::kPause, Action::kResume},
                                                                  {Action::kCut, Action::kHeal}}};
    const auto [harm, cure] = kSorts[sort % (workload_.pool.link_mbit > 0 ? 3 : 2)];
    const double length = AnyOf(random_, 3) == 0 ? Between(0.05, 2) : Between(2, 16);
    workload_.faults.push_back({t, harm, target});
    workload_.faults.push_back({std::min(t + length, start_ + kFaultsUntil), cure, target});
  }

  // Hits `count` servers of a role, each differently, or all alike and at once.
  void AddOutages(Role role, uint32_t servers, uint32_t count, bool together) {
    const uint32_t first = AnyOf(random_, servers), sort = AnyOf(random_, 3);
    const double t = FaultTime();
    for (uint32_t i = 0; i < count; ++i) {
      AddOutage({role, (first + i) % servers}, together ? sort : sort + i, together ? t : FaultTime());
    }
  }

  // As an upgrade does: each is stopped cleanly as soon as the one before it has been started again.
  void RestartMetasInTurn(double t) {
    for (uint32_t i = 0; i < workload_.pool.metas; ++i) {
      workload_.faults.push_back({t, Action::kStop, {Role::kMeta, i}});
      t += Between(0.3, 1.5);
      workload_.faults.push_back({t, Action::kRestart, {Role::kMeta, i}});
    }
  }

  // Of the nodes that the round's other faults spare. Some are away for a moment, some for longer than a
  // lease, and some restart again at once.
  void AddRestartsWithMemory() {
    const auto between = [&](double from, double to) {
      return std::uniform_real_distribution(from, to)(restart_random_);
    };
    for (uint32_t index = 0; index < workload_.pool.nodes; ++index) {
      const Target node = {Role::kNode, index};
      const auto hits_it = [&](const Fault& fault) { return fault.t >= start_ && fault.target == node; };
      if (std::ranges::any_of(workload_.faults, hits_it) || AnyOf(restart_random_, 2) == 0) continue;
      double t = start_ + between(kFaultsFrom, kFaultsUntil - 3);
      for (uint32_t times = 1 + AnyOf(restart_random_, 2); times > 0 && t < start_ + kFaultsUntil; --times) {
        workload_.faults.push_back({t, Action::kSuspend, node});
        t = std::min(t + (AnyOf(restart_random_, 4) == 0 ? between(2, 16) : 0), start_ + kFaultsUntil);
        workload_.faults.push_back({t, Action::kReturn, node});
        t += between(0.2, 1);
      }
    }
  }

  void HitMetas(uint32_t count, Sort sort, double t) {
    const uint32_t metas = workload_.pool.metas, first = AnyOf(random_, metas);
    for (uint32_t i = 0; i < count; ++i) AddOutage({Role::kMeta, (first + i) % metas}, sort, t);
  }

  void AddMetadataFaults(uint32_t round) {
    const PoolShape& pool = workload_.pool;
    const double t = FaultTime();
    if (round % 4 == 0) RestartMetasInTurn(start_ + Between(kFaultsFrom, kFaultsUntil - 5));
    if (round % 4 == 1) HitMetas(pool.metas, kKilled, t);
    if (round % 4 == 2) HitMetas(2, kPaused, t);
    if (round % 4 == 3) HitMetas(2, kKilled, t);
    if (round % 3 != 0) AddOutages(Role::kEtcd, pool.etcds, round % 3, true);
  }

  void AddFaults(uint32_t round) {
    const PoolShape& pool = workload_.pool;
    AddOutages(Role::kNode, pool.nodes, round % 3 == 0 ? 3 : 1 + AnyOf(random_, 4), round % 3 == 2);
    if (round % 5 == 0) {
      // No meta server is left that saw this node die, and yet its replicas must be rebuilt.
      const double t = FaultTime();
      HitMetas(pool.metas, kKilled, t);
      AddOutage({Role::kNode, AnyOf(random_, pool.nodes)}, kKilled, t);
    } else {
      const bool all_metas = round % 5 == 3;
      AddOutages(Role::kMeta, pool.metas, all_metas ? pool.metas : 1 + AnyOf(random_, 2), all_metas);
    }
    if (round % 6 != 0)
      return AddOutages(Role::kEtcd, pool.etcds, round % 6 == 2 ? 2 : 1, true);  // Two are a quorum.
    // Raft survives a member that forgets only while the others are well.
    const Target member = {Role::kEtcd, AnyOf(random_, pool.etcds)};
    workload_.faults.push_back({start_ + 1, Action::kBackUp, member});
    workload_.faults.push_back({start_ + 6, Action::kRestore, member});
    workload_.faults.push_back({start_ + 12, Action::kReplace, member});
  }

  Workload& workload_;
  Random random_;
  Random restart_random_;
  const double load_;
  std::vector<Object> contended_;
  std::vector<double> crowds_;
  double start_ = 0;
};

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload =
      EmptyWorkload(options, tuning, {.nodes = 12, .node_bytes = 64 << 20, .metas = 3, .link_mbit = 100}, 6);
  workload.pool.metas = tuning.metas.value_or(3);
  if (tuning.disks) {
    // The pool holds about as much as without them, so their logs come round.
    workload.pool.node_bytes /= 2;
    workload.pool.disk_bytes = std::max<uint64_t>(workload.pool.node_bytes, 16 << 20);
  }
  workload.cuts_spare_shared_memory = true;
  const uint32_t rounds = std::ceil(options.seconds.value_or(5 * kRound) / kRound);
  workload.clients = 2 * workload.pool.nodes;
  workload.warm_up = 0;
  workload.end = rounds * kRound;
  Planner planner(options, workload);
  for (uint32_t round = 0; round < rounds; ++round) planner.AddRound(round);
  return workload;
}

void AddFields(const Findings& findings, Report& report) {
  AddVerdict(findings, report);
  // A pool that always misses breaks no promise about bytes, so the run must show that it did not.
  const uint64_t survivors = findings.judgement().survivors_read;
  report["survivors_read"] = survivors;
  if (survivors > 0) return;
  report["violations"].push_back("no object was read back after the faults");
  report["passed"] = false;
}

}  // namespace

const Scenario kChaos = {
    "chaos", "Every kind of fault under load, with the record checked against each promise", Plan, AddFields};

}  // namespace rangewell::bench
