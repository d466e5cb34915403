// Brings pieces of one version of an object into memory, verified, from any of several nodes. It carries out
// the scheduler's orders with one Fetch for each chunk. Reads, relay fills and repairs are all Downloads.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "transfer/jobs/fetch.h"
#include "transfer/schedule/dispatcher.h"

namespace rangewell::transfer {

// Another thread of the process, which can take some of the copying and checking of a large download.
class FetchThread {
 public:
  virtual ~FetchThread() = default;
  // Gives an id for CancelFetch. `done` is posted to `home` exactly once, when the fetch has stopped writing.
  virtual uint64_t StartFetch(FetchRequest request, io::Loop& home,
                              std::function<void(FetchResult)> done) = 0;
  virtual void CancelFetch(uint64_t id) = 0;
  // As ConnectionPool::Mention, on that thread's connections.
  virtual void Mention(std::string node, wire::Message message) = 0;
};

// Lives on one loop. It may be destroyed at any time unless it has used another thread: then only after
// OnEnd.
class Download {
 public:
  enum class Ending {
    kComplete,
    kStopped,
    kIdle,  // Nothing arrived for its `idle_limit`.
  };

  // The calls are made on the download's loop, and never from inside one of its methods. They may use those
  // methods, but only OnEnd may destroy it.
  class Observer {
   public:
    virtual ~Observer() = default;
    // A node that refused the request, could not be reached or sent damaged bytes is no longer a source.
    virtual void OnFetched(const std::string& node, const FetchResult& result) = 0;
    // Nothing more happens until it is given sources, or stopped.
    virtual void OnOutOfSources() = 0;
    // Nothing writes to the pieces any more.
    virtual void OnEnd(Ending ending) = 0;

    // A chunk is overdue, and no source is healthy. The download goes on waiting, and says this again later.
    virtual void OnStalled() {}
    // Follows a part that failed its check: whether the node has found the damage in its own memory.
    virtual void OnRechecked(const std::string& /*node*/, bool /*damaged*/) {}
    // With `report_progress`: every piece's bytes before `offset` are verified.
    virtual void OnVerified(uint64_t /*offset*/) {}
    // With `keep_residues`: a partly read part has passed its check.
    virtual void OnResidue(size_t /*part*/, uint32_t /*residue*/) {}
    // Null, or a less busy thread than the download's own.
    virtual FetchThread* SpareThread() { return nullptr; }
  };

  struct Options {
    Version version;
    Manifest::Ptr manifest;
    JobSpec job;                       // Its alignment is set from the manifest.
    Duration idle_limit{};             // If set.
    Duration idle_limit_if_filling{};  // Instead, while the source answers that the bytes are coming.
    uint32_t relay_depth = 0;          // These three are as in wire::Read.
    bool copy = false;
    bool accept_expired = false;
    Revocable* access = nullptr;  // As in FetchRequest.
    bool report_progress = false;
    bool keep_residues = false;
  };

  // The pieces are not empty. It begins when it is given sources.
  Download(ConnectionPool& connections, Dispatcher& dispatcher, Options options, Observer& observer);

  // Requests that are under way go on. `insist` is as in wire::Read.
  void SetSources(std::span<const Provider> sources, bool insist);
  // Leads to OnEnd, once.
  void Stop(Ending ending = Ending::kStopped);

  bool stopping() const { return ending_.has_value(); }
  bool has_sources() const { return has_sources_; }

  // Whether a source that is filling has kept it waiting long, at some time after `since`.
  bool KeptWaiting(Time since) const { return last_long_wait_ > since; }

 private:
  struct Request {
    explicit Request(Permit permit) : permit(std::move(permit)) {}

    Permit permit;
    std::vector<Piece> pieces;      // Unless the chunk has all of the job's.
    std::optional<Fetch> fetch;     // If it runs on this loop,
    FetchThread* thread = nullptr;  // and if not.
    uint64_t id_on_thread = 0;
    std::string node = {};  // In a long read.
  };
  using Requests = RecycledList<Request>;

  void Obey(Dispatcher::Orders orders);
  void Start(Permit permit);
  FetchRequest RequestFor(const Request& asking, std::span<const Piece> pieces);
  void Fetched(Requests::iterator request, const FetchResult& result);
  void NoteVerified(uint64_t begin, uint64_t end);
  void WatchForIdleness(Duration idle = 0s);
  void EndOnceQuiet();
  void End();

  ConnectionPool& connections_;
  io::Loop& loop_;
  const Options options_;
  Observer& observer_;
  const uint64_t id_;  // Tells a node which requests belong together.
  Lifetime lifetime_;
  Dispatcher::Job job_;
  Requests requests_;
  bool has_sources_ = false;
  bool insist_ = false;
  bool cut_short_ = false;   // A chunk has ended without its confirmation.
  uint64_t counted_by_ = 0;  // The permit whose request stands for the read, unless no node has counted it.
  // The nodes that expect further requests, each with the thread that last asked it, unless that is this one.
  std::map<std::string, FetchThread*> expecting_more_;
  std::optional<Ending> ending_;

  uint64_t verified_to_;
  std::map<uint64_t, uint64_t>
      verified_beyond_;    // From where to where, for chunks that are ahead of the rest.
  bool advanced_ = false;  // Since the idle timer was set.
  bool filling_ = false;   // As the last request to be late was told.
  std::optional<Time> last_long_wait_;
  std::unique_ptr<io::Timer> idle_timer_;
};

}  // namespace rangewell::transfer
