// What a node is sending to other hosts: how long that will take, and which versions it is spent on.
#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/ids.h"
#include "io/loop.h"
#include "transfer/link_gauge.h"

namespace rangewell::node {

// Nobody tells a node how fast its link is, and a write returns long before its bytes have left. So each
// transfer is timed until the reader's receipt, and those that overlap are charged equal shares of the time.
// Safe to use from any thread.
class Outflow {
 private:
  struct Flow {
    Version version;
    double bytes;
    double share_at_start;
    Time began;
    std::atomic<Time> last_sent;
  };

 public:
  // What a new transfer finds.
  struct Outlook {
    Duration delay{};         // How much longer it will take, sharing the link with what is in flight.
    bool measured = false;    // The delay rests on transfers like these, not on a guess.
    bool overloaded = false;  // A read has just been refused as busy.
    Duration same_version{};  // The time that the link already owes to its version.
    bool hot = false;         // That version has lately taken more of the link than one object should.
  };

  // Counts as in flight for as long as it exists.
  class Transfer {
   public:
    Transfer(Outflow& outflow, const Version& version, uint64_t bytes);
    Transfer(const Transfer&) = delete;
    ~Transfer();

    const Outlook& outlook() const { return outlook_; }

    void Sent(Time now) { flow_->last_sent.store(now, std::memory_order_relaxed); }

    // Whether it is too brief, on a link too quiet, to be worth a receipt. If so it is counted without one.
    bool SpareReceipt();

    // The reader has it all, so its time says something, less the `held` for which the reader was busy.
    void Delivered(Duration held) { held_ = held; }

   private:
    Outflow& outflow_;
    Outlook outlook_;
    std::list<Flow>::iterator flow_;
    std::optional<Duration> held_;
  };

  explicit Outflow(const io::Loop& clock) : clock_(clock) {}

  void RefusedAsBusy(Time now) { refused_.store(now, std::memory_order_relaxed); }
  transfer::LinkGauge& gauge() { return gauge_; }

 private:
  static constexpr int kMostSparedInARow = 15;  // So that the rate stays known.

  // Sums that fade with time.
  struct Heat {
    double seconds = 0;
    double reads = 0;
    Time as_of;

    void FadeTo(Time now);
  };

  Time Advance();
  Outlook Survey(const Version& version, double bytes, Time now);
  void Learn(const Flow& flow, Duration held, Time now);
  void Warm(const Flow& flow, Time now);

  const io::Loop& clock_;
  transfer::LinkGauge gauge_;
  std::atomic<Time> refused_ = kLongAgo;
  std::mutex mutex_;
  std::list<Flow> flows_;
  double share_ = 0;  // The seconds of link that a transfer would have had, if it had always been in flight.
  Time advanced_;
  // Of recent transfers. Until there are some, the link is taken to be slow, so that a crowd is noticed.
  double recent_bytes_ = 10'000;
  double recent_seconds_ = 0.001;
  Time spared_until_ = kLongAgo;  // A leaky bucket of the transfers that went without receipts.
  int spared_in_a_row_ = kMostSparedInARow;
  std::unordered_map<Version, Heat, VersionHash> heat_;
  Time swept_;
};

}  // namespace rangewell::node
