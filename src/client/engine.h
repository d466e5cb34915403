// The client without its threads: it checks each call's input, and launches an operation for it on an I/O
// thread.
#pragma once

#include <memory>

#include "access/credentials.h"
#include "client/operations/put/as_of.h"
#include "io/loop.h"
#include "rangewell/client.h"

namespace rangewell::wire {
class ObjectCall;
}

namespace rangewell::client {

struct Context;

// The calls are those of Client, and may be made from any thread. It is made and destroyed while its loops
// are not running.
class Engine {
 public:
  template <typename T>
  using Done = Client::Done<T>;

  // `timer_loop` ends calls at their deadlines, so it should have nothing else to do. With a `pool_id`
  // it uses no other pool.
  Engine(const std::vector<io::Loop*>& loops, io::Loop& timer_loop, std::vector<std::string> metas,
         std::string name_space, const access::CredentialsPtr& credentials, bool shared_memory = true,
         uint64_t pool_id = 0);
  ~Engine();

  // From now on a request to stop a call does nothing. It waits for those that other threads are making, and
  // comes before EndCalls wherever there are such threads.
  void IgnoreStops();
  // Ends the calls in flight as their deadlines would, once the loops have stopped for good.
  void TimeOutCalls();
  // Ends the calls in flight, once the loops have stopped for good. Views stay open until they are
  // released, which must be before it is destroyed.
  void EndCalls();

  // Succeeds as soon as one meta server has answered, and its pool must be the one that was meant.
  void Reach(Duration timeout, Done<Status> done);

  void PutAsync(std::string_view key, std::vector<ConstBuffer> data, PutOptions options,
                Done<Result<bool>> done, AsOf as_of = {});
  void PutManyAsync(std::vector<ObjectPut> objects, PutManyOptions options,
                    Done<std::vector<Result<bool>>> done, AsOf as_of = {});
  void ReadAsync(const std::vector<ObjectRead>& objects, ReadOptions options, Done<Status> done);
  void OpenViewAsync(std::string_view key, const std::vector<Range>& ranges, ViewOptions options,
                     Done<Result<View>> done);
  // Takes `done` only if it returns OK.
  Status TryReadAsync(const std::vector<ObjectRead>& objects, ReadOptions options, Done<Status>& done);
  void StatAsync(std::vector<std::string> keys, StatOptions options,
                 Done<std::vector<Result<ObjectInfo>>> done);
  void RemoveAsync(std::string_view key, Duration timeout, Done<Result<bool>> done,
                   const std::stop_token& stop = {});
  void ListAsync(const ListOptions& options, Done<Result<ListPage>> done);
  void ClearAsync(ClearOptions options, Done<Result<uint64_t>> done, const std::stop_token& stop = {});
  void ClearPrefixAsync(std::string_view prefix, ClearOptions options, Done<Result<uint64_t>> done,
                        const std::stop_token& stop = {});
  void ExplainAsync(std::vector<std::string> keys, Duration timeout,
                    Done<std::vector<Result<Explanation>>> done, const std::stop_token& stop = {});
  void PinAsync(std::vector<std::string> keys, Duration duration, Duration timeout,
                Done<std::vector<Result<bool>>> done, const std::stop_token& stop = {});
  void PrefetchAsync(std::vector<std::string> keys, Duration timeout, Done<std::vector<Result<bool>>> done,
                     const std::stop_token& stop = {});
  Status Touch(const std::vector<std::string>& chain);
  void ForgetAsync(std::string_view process, ForgetOptions options, Done<Result<bool>> done);
  void DrainAsync(std::string_view node, bool cancel, DrainOptions options, Done<Status> done,
                  const std::stop_token& stop = {});
  void ResizeAsync(std::string_view node, uint64_t memory, Duration timeout, Done<Result<ResizeReport>> done,
                   const std::stop_token& stop = {});
  void SetQuotaAsync(std::string_view name_space, std::optional<uint64_t> bytes, Duration timeout,
                     Done<Status> done, const std::stop_token& stop = {});
  void QuotaAsync(std::string_view name_space, Duration timeout, Done<Result<std::optional<uint64_t>>> done);
  void DescribeAsync(Duration timeout, Done<Result<PoolStatus>> done);
  void PlanAsync(std::optional<std::string> name_space, Duration timeout, Done<Result<CapacityPlan>> done);
  Counters counters() const;

 private:
  void Clear(std::string_view prefix, ClearOptions options, Done<Result<uint64_t>> done,
             const std::stop_token& stop);
  template <typename T>
  void CallAboutObjects(const wire::ObjectCall& request, std::vector<std::string> keys, Duration timeout,
                        Done<std::vector<Result<T>>> done, const std::stop_token& stop);
  void CallAboutQuota(std::string_view name_space, bool set, std::optional<uint64_t> bytes, Duration timeout,
                      Done<Result<std::optional<uint64_t>>> done, const std::stop_token& stop = {});
  template <typename T>
  void Reject(std::type_identity_t<T> answer, Done<T> done);
  Time Now() const;

  std::string name_space_;
  std::unique_ptr<Context> context_;
};

}  // namespace rangewell::client
