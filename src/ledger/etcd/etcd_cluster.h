// Sends each call to one etcd member, and moves to another when that one stops being useful.
//
// A paused or cut-off member gives no error, and a proposal that was forwarded to a leader which then
// vanished is never answered. So while any call is slow or failing, every member is probed, and the calls
// that can no longer succeed are ended long before their deadlines. Used on one thread.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <optional>
#include <vector>

#include "ledger/etcd/etcd_member.h"

namespace rangewell::ledger::etcd {

class Cluster {
 public:
  // A silent member is left after about five times the usual wait, or five times `longest_usual_wait`.
  Cluster(boost::asio::io_context& context, const std::vector<Address>& addresses,
          Duration longest_usual_wait);

  // Never sends a request twice unless it is repeatable.
  boost::asio::awaitable<std::optional<Reply>> Call(Request request, Deadline deadline);

 private:
  struct Candidate {
    Member member;
    bool probing = false;
    Deadline answered_probe_of{};  // When the last probe that it answered was sent.
  };

  void Answered(Deadline sent);
  Duration AtLeast(Duration least) const;
  void ProbeAll();
  boost::asio::awaitable<void> Probe(Candidate& candidate);
  boost::asio::awaitable<void> ProbeWhileSlow(std::weak_ptr<void> call);

  boost::asio::io_context& context_;
  const Duration longest_usual_wait_;
  std::deque<Candidate> candidates_;
  Candidate* current_;
  uint64_t term_ = 0;
  Duration usual_wait_{};
  bool failing_ = false;
};

}  // namespace rangewell::ledger::etcd
