// Asks the other members how they stand.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <optional>
#include <string>
#include <vector>

#include "ledger/guard/etcd_settings.h"
#include "ledger/guard/rule.h"

namespace rangewell::guard {

// At its peer port, a member that is held back answers with this word and where its log ends.
inline constexpr char kHeldBack[] = "held-back";
inline constexpr char kJoins[] = "joins";  // And then this, if it cannot be the first with an empty disk.

class Survey {
 public:
  Survey(boost::asio::io_context& context, const EtcdSettings& settings, std::vector<std::string> http_urls)
      : context_(context), settings_(settings), http_urls_(std::move(http_urls)), voters_(settings.others) {}

  // Of each of the other voters. None if it has just learned that those are not the ones that it asked.
  std::optional<std::vector<Sighting>> Take();

  // The peer URLs of those that were in this state the last time.
  std::vector<std::string> Those(Sighting::State state) const;

 private:
  struct Other {
    std::string url;
    Sighting sighting = {};
    // These are as a member that runs gives them.
    uint64_t id = 0;
    bool learner = false;
    std::vector<std::string> client_urls = {};
    std::vector<std::string> voters = {};
  };

  void AskAll(boost::asio::awaitable<void> (Survey::*question)(Other&));
  boost::asio::awaitable<void> Look(Other& other);
  boost::asio::awaitable<void> Read(Other& other);

  boost::asio::io_context& context_;
  const EtcdSettings& settings_;
  const std::vector<std::string> http_urls_;  // Of any of the members, as the operator gave them.
  std::vector<std::string> voters_;           // But for this member.
  std::vector<Other> others_;
};

}  // namespace rangewell::guard
