// Tracks what a node is sending to other hosts. From that it tells a reader when a crowd already wants the
// same object, and when the link has a queue that the reader would rather avoid.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "base/recycling.h"
#include "io/loop.h"
#include "node/serve/recent_reads.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

// Nobody tells a node how fast its link is, and a write returns long before its bytes have left. So transfers
// are timed until the reader's acknowledgement, and those that overlap are charged equal shares of the time.
// Safe to use from any thread.
class EgressTracker {
 private:
  struct Flow {
    double bytes;
    double share_at_start;
    Time began;
    std::atomic<Time> last_sent;
  };

 public:
  // The answer to one request. It counts as in flight for as long as it exists.
  class Transfer {
   public:
    // `bytes` is the size of this request alone.
    Transfer(EgressTracker& egress, const wire::Read& read, uint64_t bytes);
    Transfer(const Transfer&) = delete;
    ~Transfer();

    // OK, QUEUED or CROWDED. The last is never said to a read that has been admitted before.
    wire::Answer answer() const { return answer_; }
    // The version has lately taken more of the link than one object should.
    bool hot() const { return hot_; }
    // Whether its time is needed to keep the link's rate known.
    bool wants_ack() const { return wants_ack_; }

    void Sent(Time now) { flow_->last_sent.store(now, std::memory_order_relaxed); }
    // The reader has it all, so its time says something, less the `held` for which the reader was busy.
    void Delivered(Duration held) { held_ = held; }

   private:
    EgressTracker& egress_;
    wire::Answer answer_ = wire::OK;
    bool hot_ = false;
    bool wants_ack_ = false;
    RecycledList<Flow>::iterator flow_;
    std::optional<Duration> held_;
  };

  explicit EgressTracker(const io::Loop& clock) : clock_(clock) {}

  // Reads from the node's own host need no admission, and are added by their sessions.
  RecentReads& reads() { return reads_; }

 private:
  static constexpr int kMaxSparedInARow = 15;  // So that the rate stays known.

  // What is wanted of one version.
  struct Demand {
    // To the reads that have been admitted, and to those of the latest reader alone. Both drain with time.
    double bytes_owed = 0;
    double owed_to_latest = 0;
    uint64_t latest_reader = 0;
    uint64_t latest_offset = 0;
    // These two are sums that fade with time. Calls by which one reader works through the object count as one
    // read.
    double bytes = 0;
    double reads = 0;
    Time as_of;
  };

  double seconds_per_byte() const { return recent_seconds_ / recent_bytes_; }
  Time Advance();
  Demand& DemandFor(const Version& version, Time now);
  bool Crowded(const wire::Read& read, const Demand& demand) const;
  void Admit(const wire::Read& read, double bytes, Demand& demand);
  Duration DelayFor(double bytes, Time now) const;
  bool SpareAck(double bytes, Time now);
  void Learn(const Flow& flow, Duration held, Time now);

  const io::Loop& clock_;
  RecentReads reads_;
  std::mutex mutex_;
  RecycledList<Flow> flows_;
  double share_ = 0;  // The seconds of link that a transfer would have had, if it had always been in flight.
  Time advanced_;
  // Of recent transfers. Until there are some, the link is taken to be slow, so that a crowd is noticed.
  double recent_bytes_ = 10'000;
  double recent_seconds_ = 0.001;
  Time spared_until_ = kLongAgo;  // A leaky bucket of the transfers that went without acknowledgements.
  int spared_in_a_row_ = kMaxSparedInARow;
  std::map<Version, Demand> demands_;
  Demand untracked_;  // Stands in when the table is full.
  Time swept_;
};

}  // namespace rangewell::node
