// The values that calls take and return.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace rangewell {

using Duration = std::chrono::nanoseconds;
using Buffer = std::span<std::byte>;
using ConstBuffer = std::span<const std::byte>;

// Names one successful put. A key that is removed and written again has a new version.
struct Version {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const Version&) const = default;
  std::string ToString() const;  // 32 hexadecimal digits
  static std::optional<Version> Parse(std::string_view text);
};

// `count` runs of `length` bytes. The first starts at `offset`, and each next one `stride` further on.
struct Range {
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t stride = 0;
  uint64_t count = 1;
};

// What to read from one object. The bytes of `ranges`, in the order given, fill the buffers of `into`, in
// the order given. Ranges may be unsorted, empty, repeated or overlapping; buffers may not overlap.
struct ObjectRead {
  std::string key;
  std::vector<Range> ranges;
  std::vector<Buffer> into;
  std::optional<Version> version = {};  // If set, any other version is a miss.
};

struct ReadOptions {
  Duration timeout = std::chrono::seconds(5);

  // Read from a node even after its lease has run out, and so read on while no meta server runs,
  // where other reads fail within 10 s. The gain in hits was not measured. It is off because the
  // read may then return a version that has been removed. Turn it on for keys that name their content. See
  // journal/engines-prefix-layer.md.
  bool accept_expired = false;

  // Fail as kUnavailable at once, instead of waiting for the pool to recover, when nobody can say yet whether
  // the object exists: its meta server is being replaced and the standby does not know the key, all its
  // holders are down, or it is being removed. In the simulator, such a call ends within 50 ms during a
  // takeover, and not after 2 to 3.5 s. It is off because it gives up hits that waiting would get. Turn it on
  // if you would rather compute than wait. See journal/failing-fast.md.
  bool fail_fast = false;

  // Called, on a library thread, whenever more has arrived: the first `bytes` bytes that `object` (an index
  // into the read's objects) puts into its buffers are verified and final.
  std::function<void(size_t object, uint64_t bytes)> on_progress = {};
};

struct PutOptions {
  Duration timeout = std::chrono::seconds(30);
  // 0 means the pool's default, of which a full pool may later shed all but one. A number that is given here
  // is kept until the object is evicted.
  uint32_t replicas = 0;
  std::string attributes = {};  // Stored with the object and returned by Stat. At most 256 KiB.

  // Called, on a library thread, with how many of the object's bytes have been sent to every replica.
  std::function<void(uint64_t bytes)> on_progress = {};

  // The object is a miss once this long has passed since it was stored. It is above zero, and at most 3,650
  // days. Without it, the object stays until it is removed or evicted.
  std::optional<Duration> ttl = {};
};

// One object of a PutMany: the concatenation of `data`, and attributes as in PutOptions.
struct ObjectPut {
  std::string key;
  std::vector<ConstBuffer> data;
  std::string attributes = {};
};

struct PutManyOptions {
  Duration timeout = std::chrono::seconds(30);  // For the whole call.
  uint32_t replicas = 0;                        // 0 means the pool's default.
  std::optional<Duration> ttl = {};             // For each object, as in PutOptions.
};

struct StatOptions {
  Duration timeout = std::chrono::seconds(5);
  // Gains nothing: it has no effect, since a cache cannot know of a remove. It remains so that callers
  // compile, and there is no reason to turn it on. See journal/bugs/stale-stat.md.
  bool cached = false;
  bool accept_expired = false;  // As in ReadOptions. Any cached placement then saves the lookup.
  bool fail_fast = false;       // As in ReadOptions.
};

struct ObjectInfo {
  uint64_t size = 0;
  Version version;
  // Addresses of the nodes that hold a replica. An older object may have just one, and then becomes a miss if
  // that node dies.
  std::vector<std::string> holders;
  std::string attributes;
  std::string owner;  // The meta server that answers for the key, as far as this client knows.
};

struct ListOptions {
  std::string prefix = {};                      // Only keys that begin with it are listed.
  std::string cursor = {};                      // The `next` of the page before, or empty for the first page.
  Duration timeout = std::chrono::seconds(30);  // For this page.
};

struct ListedObject {
  std::string key;
  uint64_t size = 0;
  std::optional<Duration> ttl = {};  // The time until it expires, if it does.
};

struct ListPage {
  std::vector<ListedObject> objects;  // About a thousand at most. There may be none, and yet more pages.
  std::string next = {};              // Empty after the last page.
};

struct ClearProgress {
  uint32_t shards = 0;
  uint32_t shards_cleared = 0;
  uint64_t objects = 0;  // Removed so far.
};

struct ClearOptions {
  Duration timeout = std::chrono::minutes(10);
  std::function<void(const ClearProgress&)> on_progress = {};  // Called on a library thread.
};

struct DrainProgress {
  uint64_t replicas = 0;  // What the node held when the call began.
  uint64_t bytes = 0;
  uint64_t replicas_left = 0;
  uint64_t bytes_left = 0;
};

struct DrainOptions {
  Duration timeout = std::chrono::hours(1);
  std::function<void(const DrainProgress&)> on_progress = {};  // Called on a library thread.
};

struct ForgetOptions {
  Duration timeout = std::chrono::seconds(15);
  bool dry_run = false;  // Gives the same answer, and changes nothing.
};

// Totals since the client connected.
struct Counters {
  uint64_t reads = 0;
  uint64_t puts = 0;
  uint64_t lookups = 0;         // Keys looked up at a meta server, renewals included.
  uint64_t renewals = 0;        // Those of the lookups that no call waited for.
  uint64_t requests = 0;        // Read requests sent to nodes.
  uint64_t bytes_received = 0;  // From nodes, in answer to read requests.
  uint64_t bytes_sent = 0;      // To nodes, by puts.
  uint64_t retries = 0;         // Read requests that followed a refused, broken or silent one.
  uint64_t failed_checks = 0;   // Parts that did not match their checksum, and so were not delivered.
  uint64_t misses = 0;
  uint64_t busy = 0;
  uint64_t timeouts = 0;
  uint64_t views = 0;  // That have been opened.
  // How much of bytes_received and bytes_sent passed through shared memory. The rest went through sockets.
  uint64_t shared_bytes_received = 0;
  uint64_t shared_bytes_sent = 0;
};

struct NodeStatus {
  std::string address;
  std::string domain;
  bool up = false;
  bool draining = false;
  uint64_t memory = 0;
  uint64_t used = 0;          // Pages in use, in bytes.
  uint64_t object_bytes = 0;  // The sizes of its replicas.
  uint64_t replicas = 0;
  uint64_t relay_bytes = 0;
  uint64_t evictions = 0;
  uint64_t sheds = 0;  // Spare replicas given up to make room. They are not counted as evictions.
  uint64_t bytes_read = 0;
  uint64_t bytes_written = 0;
  uint64_t read_rate = 0;  // Bytes in the last second.
  uint64_t write_rate = 0;
  uint64_t incoming = 0;        // Replicas that are being written or copied to it.
  uint64_t stranded = 0;        // Replicas that its drain has nowhere to put.
  bool reached = true;          // False if a meta server that hears it has not got through to its address.
  bool restarting = false;      // It is not up, but has lately said that it will be back with its replicas.
  bool drive_left_out = false;  // It has been drained, but for a drive that it had and that the pool awaits.
  bool unproved = false;        // It has a drive that stays out until `rangewell recover` is told.
  // What it kept through its last restart,
  uint64_t kept_replicas = 0;
  uint64_t kept_bytes = 0;
  uint64_t abandoned_replicas = 0;  // and what was left for it that it could not keep.
  uint64_t disk = 0;                // Room on its drives,
  uint64_t disk_used = 0;           // and the sizes of the replicas there.

  // A meta server's word can be seconds old. With these, a drain tells a report from an earlier one.
  uint64_t incarnation = 0;  // New for every run of the node.
  int64_t clock_ns = 0;      // The node's own, when it reported.
  uint64_t drain_order = 0;  // The last order to drain, or to cancel a drain, that it obeyed.
};

struct MetaStatus {
  std::string address;
  bool up = false;
  uint32_t shards = 0;  // Those it owns and is serving.
  uint64_t objects = 0;
  uint64_t under_replicated = 0;  // Objects that lost a replica to a failure and wait for a repair.
  uint64_t single_copy = 0;       // Objects with one replica, which become misses if its node dies.
  uint64_t repairs = 0;
  uint64_t lookups = 0;
};

// These two add up the nodes that are up. Each counts hits and evictions from its own start.
struct NamespaceStatus {
  std::string name;
  uint64_t bytes = 0;         // The sizes of its replicas, in memory or on disk.
  uint64_t memory_bytes = 0;  // Those that count against its quota.
  uint64_t quota = 0;         // 0 if it has none.
  uint64_t replicas = 0;
  uint64_t hits = 0;       // A read counts once at each node that serves some of it.
  uint64_t evictions = 0;  // Of replicas, for room or for its quota.
};

struct TierStatus {
  std::string name;  // "memory" or "disk"
  uint64_t capacity = 0;
  uint64_t bytes = 0;
  uint64_t hits = 0;
  uint64_t evictions = 0;  // Those from memory may have stayed on a disk.
  // The rest are recent, and 0 until there is something to go by.
  double wait_p50_s = 0;            // Of read requests: at the median node,
  double wait_p99_s = 0;            // and at the worst.
  double eviction_age_s = 0;        // How long the median replica had gone unused when it was evicted.
  double writes_per_day = 0;        // Wear: how often the drives are written over,
  double writes_per_day_limit = 0;  // and their budget for that.
};

// What the hit rate would be with other amounts of room, which is memory and disks alike. It is the bytes
// read over those read and put, in about the last hour, since a cache's user puts what it has missed.
struct CapacityPlan {
  uint64_t memory = 0;  // Of the nodes that are up.
  uint64_t disk = 0;
  double at_half = 0;
  double now = 0;
  double at_twice = 0;
  double at_four_times = 0;
  double unbounded = 0;
};

struct PoolStatus {
  std::string pool_id;
  uint32_t shards = 0;
  uint32_t replicas = 0;  // The default for puts.
  // Every shard is being served, every meta server that answered sees the same nodes as up, and `awaited` is
  // empty.
  bool serving = false;
  bool halted = false;  // A meta server cannot trust its ledger. The first advice says why, and what to do.
  std::vector<MetaStatus> metas;
  std::vector<NodeStatus> nodes;
  // Silent meta servers that removes and puts of earlier keys wait for. See Client::Forget.
  std::vector<std::string> awaited;
  std::vector<NamespaceStatus> namespaces;  // Those that the token names, the largest first.
  std::vector<TierStatus> tiers;
  std::vector<std::string> advice;  // For people.
};

}  // namespace rangewell
