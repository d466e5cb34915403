// Decides which of the listed etcd members to believe.
//
// A member that answers is in touch with a quorum, but that need not be the pool's. It may have been started
// as a cluster of its own, or have kept a history that the others have since replaced. Its answers would look
// like those of a ledger that was wiped. So a member is used only while it agrees with a majority.
#pragma once

#include <deque>

#include "ledger/etcd/etcd_member.h"

namespace rangewell::ledger::etcd {

class Vetting {
 public:
  // Keeps each address's `standing` up to date, on the thread of `context`.
  Vetting(boost::asio::io_context& context, const std::vector<Address>& addresses);

 private:
  struct Candidate {
    Member member;
    std::shared_ptr<Standing> standing;
    std::optional<Reply> reply = {};  // To the latest question.
    std::string complaint = {};
    uint64_t cluster = 0;  // That it last answered for.
    bool diverged = false;
    bool asked = false;
  };

  boost::asio::awaitable<void> Run();
  boost::asio::awaitable<void> AskAll(Request request);
  boost::asio::awaitable<void> Ask(Candidate& candidate, Request request);
  boost::asio::awaitable<void> ChooseWithoutMajority();
  boost::asio::awaitable<void> CompareHistories();
  void Publish();
  static void Complain(Candidate& candidate, const std::string& complaint);
  bool IsMajority(size_t count) const { return count > candidates_.size() / 2; }

  boost::asio::io_context& context_;
  std::deque<Candidate> candidates_;
  uint64_t cluster_ = 0;  // The pool's, once that is known.
};

}  // namespace rangewell::ledger::etcd
