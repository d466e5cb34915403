// What to do to a pool, and when. Scenarios generate workloads, and files hold them. Times are in seconds.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pool/shape.h"
#include "rangewell/types.h"

namespace rangewell::bench {

inline constexpr double kForever = std::numeric_limits<double>::infinity();
inline constexpr double kSetUp = -kForever;  // The time of what is done before the clock starts.

enum class Kind : uint8_t { kPut, kRead, kRemove, kStat };

// The place of an operation in Workload::ops. A put's id also chooses its contents.
using OpId = uint32_t;
inline constexpr OpId kNoOp = std::numeric_limits<OpId>::max();

// One call by one client on one key. A read of several objects is a run of operations, one for each object,
// and the first stands for the whole call. Plain data, since processes share it.
struct Op {
  double t = kSetUp;  // When it is due.
  Kind kind = Kind::kRead;
  uint32_t client = 0;
  uint32_t key = 0;    // In Workload::keys.
  uint64_t bytes = 0;  // That it stores or reads.
  double deadline = 0;
  uint64_t first_range = 0;  // In Workload::ranges.
  uint32_t range_count = 0;
  uint32_t objects = 1;  // In the call that this operation starts, or 0 if it continues an earlier one.
  uint8_t replicas = 0;  // 0 means the pool's default.
  uint8_t label = 0;     // In Workload::labels.

  bool set_up() const { return t == kSetUp; }
  bool starts_call() const { return objects > 0; }
};

enum class Action : uint8_t {
  kKill,
  kStop,  // Cleanly.
  kRestart,
  kPause,
  kResume,
  kSuspend,  // A node gets SIGTERM, and leaves its memory with a custodian,
  kReturn,   // and is started again once it has ended.
  kCut,
  kHeal,
  kThrottle,
  kLose,
  kStarve,
  kBackUp,
  kRestore,
  kReplace
};

struct Fault {
  double t = kSetUp;
  Action action = Action::kKill;
  Target target;
  // These three are found out when the time comes, and override the target's index.
  enum class Pick : uint8_t { kNamed, kHolderOfKey, kEtcdLeader, kSameAsBefore } pick = Pick::kNamed;
  uint32_t key = 0;
  OpId after_ops = 0;  // In the set-up: how many of its operations come first.
  double amount = 0;   // For a sickness: the Mbit/s left, the percentage of packets lost, or the cores left.

  bool is_sickness() const {
    return action == Action::kThrottle || action == Action::kLose || action == Action::kStarve;
  }
};

// A time during which all servers and clients together have only a share of the cores that they were using.
struct Confinement {
  double from = 0;
  double to = 0;
  double share = 1;
  // These two are found out when the time comes.
  double cores_before = 0;
  uint32_t cores = 0;
};

struct Workload {
  std::string name;
  std::string scenario;  // That generated it, if one did.
  PoolShape pool;
  uint32_t clients = 1;  // Client c lives on the host of node c mod nodes.
  double warm_up = 0;    // What is due earlier is checked, but not measured.
  double end = 0;        // Of measuring.

  std::vector<std::string> keys;
  std::vector<Range> ranges;
  std::vector<std::string> labels = {""};  // Sorts of operations that a scenario reports apart.
  std::vector<Op> ops;
  std::vector<Fault> faults;
  // A cut is meant to hide a node from its own host's clients too, but stops only packets. So unless this is
  // set, a workload that has cuts shares no memory.
  bool cuts_spare_shared_memory = false;
  std::optional<Confinement> confinement;
  // If set, objects have so many layers of whole pages, and are stored through the bf16 coder.
  uint64_t coded_layers = 0;

  uint32_t AddKey(std::string key);
  uint8_t AddLabel(const std::string& label);  // Or finds it.

  // Each returns the new operation, with the library's default deadline, for the caller to adjust.
  Op& Add(double t, Kind kind, uint32_t client, uint32_t key);
  Op& Put(double t, uint32_t client, uint32_t key, uint64_t size);
  Op& Read(double t, uint32_t client, uint32_t key, std::span<const Range> wanted);

  // Adds an object to the read that was added last, so that one call fetches them all. Adjust the read's
  // deadline and label first, since the new operation copies them.
  void AlsoRead(uint32_t key, std::span<const Range> wanted);

  // Puts operations and faults in order of time. Those due together keep the order they were added in.
  void Sort();

  OpId SetUpCount() const;
  uint64_t CallBytes(OpId first) const;  // Of all the objects of the call that `first` starts.
  std::span<const Range> RangesOf(const Op& op) const {
    return {ranges.data() + op.first_range, op.range_count};
  }
  const std::string& LabelOf(const Op& op) const { return labels[op.label]; }
};

// One past the last byte that the ranges touch, or the largest number if that overflows.
uint64_t Reach(std::span<const Range> ranges);

}  // namespace rangewell::bench
