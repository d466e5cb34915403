// One of a client's loops, with the calls and transfers that run on it.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <mutex>

#include "client/runtime/call.h"
#include "rangewell/status.h"
#include "transfer/jobs/download.h"
#include "transfer/jobs/small_uploads.h"

namespace rangewell::client {

class IoThread;

// The work for one call of the public API. It is made on the caller's thread, and lives on an I/O thread from
// Start.
class Operation : public boost::intrusive::list_base_hook<> {
 public:
  virtual ~Operation() = default;
  virtual void Start() = 0;
  // Ends the call with `status` at once. No fetch of its is running.
  virtual void End(Status status) = 0;
  // The deadline has ended its call, so it is to stop and tidy up.
  virtual void Abandon() { End({Code::kTimeout, ""}); }

  // For an operation that watches its own progress. This is called once it has run for kFirstCheck or half of
  // its time, and then at the time that it returns.
  virtual Time CheckProgress() { return kNever; }
  static constexpr Duration kFirstCheck = 20ms;  // Most calls are over by then.

 protected:
  IoThread& io_thread() const { return *io_thread_; }
  io::Loop& loop() const;

  // Destroys the operation, and ends its call with the answer that the call holds, or with `answer`.
  void Finish();
  template <typename T>
  void Finish(CallFor<T>& call, std::type_identity_t<T> answer) {
    call.Set(std::move(answer));
    Finish();
  }

 private:
  friend class IoThread;

  void CheckOrEndAt(Time when);

  std::shared_ptr<Call> call_;  // Null if it only helps another operation.
  std::unique_ptr<io::Timer> timer_;
  IoThread* io_thread_ = nullptr;
};

class IoThread final : public transfer::FetchThread {
 public:
  IoThread(io::Loop& loop, access::CredentialsPtr credentials, transfer::Dispatcher& dispatcher,
           transport::LocalNodes* local_nodes);

  io::Loop& loop() const { return connections_.loop(); }
  transfer::ConnectionPool& connections() { return connections_; }
  transfer::SmallUploads& small_uploads() { return small_uploads_; }

  // These may be used from any thread.
  void Launch(std::unique_ptr<Operation> operation, std::shared_ptr<Call> call = nullptr);
  bool full() const;
  bool crowded() const;  // It is far from full, but work that can go elsewhere or wait should.
  // Its operations, and the transfers that it runs for other I/O threads'.
  int load() const { return load_; }
  uint64_t StartFetch(transfer::FetchRequest request, io::Loop& home,
                      std::function<void(transfer::FetchResult)> done) override;
  void CancelFetch(uint64_t id) override;
  void Mention(std::string node, wire::Message message) override;

  // For shutting down, with the loops stopped. The first is done on every I/O thread before the second on
  // any.
  void DropFetches() { fetches_.clear(); }
  void EndOperations();

 private:
  friend class Operation;

  transfer::ConnectionPool connections_;
  transfer::SmallUploads small_uploads_;
  std::atomic<uint64_t> last_id_ = 0;
  std::atomic<int> load_ = 0;
  std::map<uint64_t, std::unique_ptr<transfer::Fetch>> fetches_;
  std::mutex mutex_;
  boost::intrusive::list<Operation> operations_;  // Guarded by `mutex_`. It owns them.
};

inline io::Loop& Operation::loop() const { return io_thread_->loop(); }

}  // namespace rangewell::client
