// A connection to a Rangewell pool.
//
// A Client may be used from many threads at once, but not across a fork(): a child connects anew. A fork or
// an exit waits for the library's threads to pause, and the program's own exit handlers may still make calls.
//
// Every call ends by its timeout, and once it has ended the library no longer touches the caller's buffers.
// The Async forms return at once and call `done` exactly once, on a library thread: `done` must not block or
// destroy the Client, and the buffers must stay valid until it runs. Destroying a Client ends the calls in
// flight as kUnavailable.
//
// A call has at most 65,536 keys, 4,194,304 ranges and as many buffers. Even ReadAsync sorts its ranges on
// the caller's thread, which for millions takes a while, though never past the timeout.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "rangewell/keeping.h"
#include "rangewell/status.h"
#include "rangewell/types.h"
#include "rangewell/view.h"

namespace rangewell {

struct ClientOptions {
  std::string name_space = "default";  // The same key in two namespaces names two objects.
  int threads = 0;                     // Threads that move bytes. 0 picks a number to suit the machine.
  Duration connect_timeout = std::chrono::seconds(5);

  // For a pool that has a secret: a token, or a file that holds one. If both are empty, RANGEWELL_TOKEN_FILE
  // or else RANGEWELL_TOKEN is used. Files are read again when they change, so a running client follows them.
  std::string token = {};
  std::string token_file = {};
  // Turns TLS on: the certificates (PEM) of the authorities to trust. If empty, RANGEWELL_TLS_CA is used.
  std::string tls_ca_file = {};

  // Bytes to and from a node on this host pass through shared memory where they can. Setting
  // RANGEWELL_SHARED_MEMORY=0 has the same effect as false.
  bool shared_memory = true;
};

class Client {
 public:
  template <typename T>
  using Done = std::function<void(T)>;

  // `address` is a comma-separated list of meta servers (HOST:PORT), which should follow the pool's `ID@`.
  // Then, or with a token that names the pool, any one is enough. Otherwise each must answer, or be known to
  // the others.
  static Result<std::unique_ptr<Client>> Connect(std::string_view address, const ClientOptions& options = {});
  ~Client();

  // Stores the concatenation of `data`. True means that every replica is complete. False means that the
  // key already exists, and nothing was changed.
  Result<bool> Put(std::string_view key, std::vector<ConstBuffer> data, PutOptions options = {});
  void PutAsync(std::string_view key, std::vector<ConstBuffer> data, PutOptions options,
                Done<Result<bool>> done);

  // Stores many objects side by side, so that they are committed together. Each gets the outcome that Put
  // would give it, in order: the call is not atomic. Of a repeated key, the first wins. If any key or size is
  // malformed, all are kInvalid and nothing is changed.
  std::vector<Result<bool>> PutMany(std::vector<ObjectPut> objects, PutManyOptions options = {});
  void PutManyAsync(std::vector<ObjectPut> objects, PutManyOptions options,
                    Done<std::vector<Result<bool>>> done);

  // A read succeeds whole or fails whole. After a failure the buffers' contents are undefined.
  Status Read(std::string_view key, std::vector<Range> ranges, Buffer into, ReadOptions options = {});
  Status Read(std::vector<ObjectRead> objects, ReadOptions options = {});
  void ReadAsync(std::vector<ObjectRead> objects, ReadOptions options, Done<Status> done);
  // As ReadAsync, except that a read which is refused at once, as busy or invalid, returns that and never
  // calls `done`. In an overload the library's threads wait for processors, so this tells the caller sooner.
  Status TryReadAsync(const std::vector<ObjectRead>& objects, ReadOptions options, Done<Status> done);

  // Verifies ranges of an object where they lie, in the memory of this host's node, and keeps them there for
  // as long as the View exists. The ranges ascend and do not overlap, and there are at most 65,536. One
  // library thread checks a view, so open several at once for more speed.
  //
  // Read the object instead after kUnavailable, which comes at once if this host has no replica or shares no
  // memory, and after kBusy. A client may have 1,024 views, of objects that fill a quarter of the node.
  Result<View> OpenView(std::string_view key, const std::vector<Range>& ranges, ViewOptions options = {});
  void OpenViewAsync(std::string_view key, const std::vector<Range>& ranges, ViewOptions options,
                     Done<Result<View>> done);

  // Up to 1,024 keys are looked up in one round trip. Each gets its own result.
  Result<ObjectInfo> Stat(std::string_view key, StatOptions options = {});
  std::vector<Result<ObjectInfo>> StatMany(std::vector<std::string> keys, StatOptions options = {});
  void StatAsync(std::vector<std::string> keys, StatOptions options,
                 Done<std::vector<Result<ObjectInfo>>> done);

  // True if the object was there. Either way, no read that starts afterwards returns it. This can take
  // 11 s, a lease and its margin, if one of its holders is silent.
  Result<bool> Remove(std::string_view key, Duration timeout = std::chrono::seconds(15));
  void RemoveAsync(std::string_view key, Duration timeout, Done<Result<bool>> done);
  // Here and below, a request to `stop` ends the call as its timeout would, and may run `done` on the thread
  // that asks.
  void RemoveAsync(std::string_view key, Duration timeout, const std::stop_token& stop,
                   Done<Result<bool>> done);

  // A Stat that gives false for a miss.
  Result<bool> Contains(std::string_view key, StatOptions options = {});

  // One page of this namespace's objects, in no useful order. An object that exists from the first page to
  // the last is listed exactly once. One that is put, removed or evicted meanwhile may or may not be.
  Result<ListPage> List(const ListOptions& options = {});
  void ListAsync(const ListOptions& options, Done<Result<ListPage>> done);

  // Removes every object of this namespace, and says how many. Once it has succeeded, no read that starts
  // returns an object whose put had returned before the call. Puts may go on meanwhile. It waits for a silent
  // holder as Remove does. After a failure, any of the objects may be gone, or go later: call it again. The
  // count may be short if a server failed meanwhile, or another clear was under way.
  Result<uint64_t> Clear(ClearOptions options = {});
  void ClearAsync(ClearOptions options, Done<Result<uint64_t>> done);
  void ClearAsync(ClearOptions options, const std::stop_token& stop, Done<Result<uint64_t>> done);
  // The same for the objects whose keys begin with `prefix`, which has 1 to 256 bytes.
  Result<uint64_t> ClearPrefix(std::string_view prefix, ClearOptions options = {});
  void ClearPrefixAsync(std::string_view prefix, ClearOptions options, const std::stop_token& stop,
                        Done<Result<uint64_t>> done);

  // These three give each key its own outcome, in order. If the input is malformed, all are kInvalid and
  // nothing is changed.
  //
  // Where each object is, or else why it is gone. It asks the holders, and is no use of the object.
  std::vector<Result<Explanation>> Explain(std::vector<std::string> keys,
                                           Duration timeout = std::chrono::seconds(5));
  void ExplainAsync(std::vector<std::string> keys, Duration timeout, const std::stop_token& stop,
                    Done<std::vector<Result<Explanation>>> done);
  // Keeps objects in memory for at least `duration`, of up to 30 days. It shortens no pin, but 0 ends one. A
  // key is kBusy if its namespace's budget for pins is used up. A remove or a ttl still ends the object.
  std::vector<Result<bool>> Pin(std::vector<std::string> keys, Duration duration,
                                Duration timeout = std::chrono::seconds(15));
  void PinAsync(std::vector<std::string> keys, Duration duration, Duration timeout,
                const std::stop_token& stop, Done<std::vector<Result<bool>>> done);
  // Brings objects from their holders' disks into memory, and counts as a use. It evicts nothing, so a key is
  // kBusy if there is no other way to make room.
  std::vector<Result<bool>> Prefetch(std::vector<std::string> keys,
                                     Duration timeout = std::chrono::seconds(30));
  void PrefetchAsync(std::vector<std::string> keys, Duration timeout, const std::stop_token& stop,
                     Done<std::vector<Result<bool>>> done);

  // Counts up to 4,096 objects as just used, without reading them. They are taken to be a chain in which each
  // is useless without those before it, so the earlier ones are kept longer. It returns at once, ignores
  // absent keys, and may have no effect while a server is failing, or far behind with earlier touches.
  Status Touch(const std::vector<std::string>& chain);

  // Moves every replica off a node, named by its address. Once this succeeds the node can be stopped with no
  // loss. It takes nothing new until it restarts or the drain is cancelled, even if this call fails or times
  // out. A drain that would leave too few failure domains for a put is refused, as kUnavailable.
  Status Drain(std::string_view node, DrainOptions options = {});
  void DrainAsync(std::string_view node, DrainOptions options, Done<Status> done);
  void DrainAsync(std::string_view node, DrainOptions options, const std::stop_token& stop,
                  Done<Status> done);
  Status CancelDrain(std::string_view node, Duration timeout = std::chrono::seconds(15));
  void CancelDrainAsync(std::string_view node, Duration timeout, Done<Status> done);
  void CancelDrainAsync(std::string_view node, Duration timeout, const std::stop_token& stop,
                        Done<Status> done);

  // Gives a running node that much memory, until it restarts. To shrink, it moves replicas to other nodes,
  // last copies first, and evicts only what has nowhere to go. After a failure it has some size between the
  // two. It needs an admin's token for every namespace.
  Result<ResizeReport> Resize(std::string_view node, uint64_t memory,
                              Duration timeout = std::chrono::hours(1));
  void ResizeAsync(std::string_view node, uint64_t memory, Duration timeout, const std::stop_token& stop,
                   Done<Result<ResizeReport>> done);

  // Declares that the meta server or node at this address is dead, so that no change waits for it. If it
  // still runs beyond a partition, readers there may see removed objects. Returns false if the pool counts on
  // no such process, and kInvalid if the pool still hears it. The address "absent" means every node that has
  // been away for longer than a lease.
  Result<bool> Forget(std::string_view address, ForgetOptions options = {});

  // Limits the memory that a namespace's replicas take, in all the nodes together. Past it, the namespace's
  // least recently used ones are evicted. No value takes the limit away. It needs an admin's token.
  Status SetQuota(std::string_view name_space, std::optional<uint64_t> bytes,
                  Duration timeout = std::chrono::seconds(15));
  void SetQuotaAsync(std::string_view name_space, std::optional<uint64_t> bytes, Duration timeout,
                     Done<Status> done);
  void SetQuotaAsync(std::string_view name_space, std::optional<uint64_t> bytes, Duration timeout,
                     const std::stop_token& stop, Done<Status> done);
  Result<std::optional<uint64_t>> Quota(std::string_view name_space,
                                        Duration timeout = std::chrono::seconds(15));
  void QuotaAsync(std::string_view name_space, Duration timeout, Done<Result<std::optional<uint64_t>>> done);

  Result<PoolStatus> Describe(Duration timeout = std::chrono::seconds(2));
  void DescribeAsync(Duration timeout, Done<Result<PoolStatus>> done);
  // For the reads and puts of one namespace, or of all. It is kMiss if there have been none lately.
  Result<CapacityPlan> Plan(std::optional<std::string> name_space = {},
                            Duration timeout = std::chrono::seconds(2));
  Counters counters() const;

 private:
  friend struct DatedPuts;
  struct Impl;
  explicit Client(std::shared_ptr<Impl> impl);
  std::shared_ptr<Impl> impl_;  // Shared with open views.
};

}  // namespace rangewell
