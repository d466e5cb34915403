// Keeps a bulk transfer from delaying reads.
//
// Left to itself, TCP fills every queue on the path, and a read that shares a link then waits behind that
// queue and gets half of the link. A transfer that has only a little in flight still fills an idle link,
// but as soon as a read's bytes queue ahead of it, its round trips lengthen and it gives way.
#pragma once

#include <deque>

#include "transfer/link_gauge.h"

namespace rangewell::transfer {

class SendWindow {
 public:
  // On a slow link, where all windows are at their least, transfers share it in proportion to their weights.
  SendWindow(LinkGauge& gauge, Time now, uint64_t weight = 1);
  SendWindow(const SendWindow&) = delete;
  ~SendWindow() { --gauge_.windows; }

  // How much more may be sent before the next receipt.
  size_t Room() const;
  void Sent(size_t bytes, Time now);
  // `held` is how long the bytes and their receipt waited for processors, at both ends together.
  void Received(uint64_t total, Duration held, Time now);

 private:
  struct Burst {
    uint64_t begin;
    Time sent;
  };

  double ShareKept(uint64_t whole, Duration slack) const;
  void Resize(Time now);

  LinkGauge& gauge_;
  const uint64_t weight_;
  uint64_t size_ = 0;
  Duration held_{};  // Lately.
  Duration trip_{};  // Lately, without that.
  Duration least_trip_ = Duration::max();
  Time probing_until_ = kLongAgo;
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  std::deque<Burst> unreceived_;  // Of which no byte has been confirmed.
  Burst timing_since_{0, kNever};
};

}  // namespace rangewell::transfer
