#include "ledger/guard/survey.h"

#include <array>
#include <boost/asio/co_spawn.hpp>
#include <nlohmann/json.hpp>
#include <sstream>

#include "ledger/etcd/etcd_json.h"
#include "ledger/guard/http.h"

namespace rangewell::guard {
namespace {

namespace asio = boost::asio;
using nlohmann::json;
using Urls = std::vector<std::string>;

bool IsAt(const json& member, const std::string& url) {
  return std::ranges::count(member.at("peerURLs").get<Urls>(), url) > 0;
}

// A member may advertise `localhost`, as etcd does by default, and yet listen where its peers reach it.
// One that serves HTTP apart from gRPC does not advertise that port, which is likely to be this member's too.
Urls WaysTo(const json& member, const std::string& peer_url, const Urls& own_http_urls, const Urls& given) {
  const Urls advertised = member.value("clientURLs", Urls());
  Urls ways;
  const auto add = [&](const std::string& url) {
    if (std::ranges::count(ways, url) == 0) ways.push_back(url);
  };
  for (const std::string& url : given) add(url);
  // Another member's host may be down, and would take a timeout.
  std::ranges::stable_partition(ways,
                                [&](const std::string& url) { return WithHostOf(peer_url, url) == url; });
  for (const std::string& own : own_http_urls) {
    for (const std::string& url : advertised) add(WithHostOf(url, own));
    add(WithHostOf(peer_url, own));
  }
  for (const std::string& url : advertised) add(url);
  for (const std::string& url : advertised) add(WithHostOf(peer_url, url));
  return ways;
}

}  // namespace

std::optional<std::vector<Sighting>> Survey::Take() {
  const Urls asked = voters_;
  others_.clear();
  for (const std::string& url : asked) others_.push_back({url});
  AskAll(&Survey::Look);
  std::erase_if(others_, [](const Other& other) { return other.learner; });
  Urls voters;
  for (const Other& other : others_) voters.push_back(other.url);
  // Until it has had a quorum, etcd accepts a read and never answers. So none is sent unless it can matter.
  const bool voters_differ = std::ranges::any_of(others_, [&](const Other& other) {
    return other.sighting.state == Sighting::kRunning && !std::ranges::is_permutation(other.voters, voters);
  });
  if (voters_differ || std::ssize(Those(Sighting::kRunning)) >= Quorum(std::ssize(voters)))
    AskAll(&Survey::Read);
  if (!std::ranges::is_permutation(asked, voters_)) return std::nullopt;
  std::vector<Sighting> sightings;
  for (const Other& other : others_) sightings.push_back(other.sighting);
  return sightings;
}

Urls Survey::Those(Sighting::State state) const {
  Urls urls;
  for (const Other& other : others_) {
    if (other.sighting.state == state) urls.push_back(other.url);
  }
  return urls;
}

void Survey::AskAll(asio::awaitable<void> (Survey::*question)(Other&)) {
  size_t unanswered = others_.size();
  for (Other& other : others_)
    asio::co_spawn(context_, (this->*question)(other), [&](const std::exception_ptr&) { --unanswered; });
  while (unanswered > 0) context_.run_one();
}

asio::awaitable<void> Survey::Look(Other& other) {
  const std::optional<Answer> answer = co_await Ask(other.url, settings_.peer_tls, "/members", "");
  if (!answer) co_return;
  Sighting& sighting = other.sighting;
  std::istringstream words(answer->body);
  if (std::string word; words >> word >> sighting.log.term >> sighting.log.index && word == kHeldBack) {
    sighting.state = Sighting::kHeldBack;
    const bool joins = words >> word && word == kJoins;
    sighting.wins_ties = std::tie(joins, other.url) < std::tie(settings_.joins, settings_.self);
    co_return;
  }
  bool ours = false;
  for (const json& member : json::parse(answer->body)) {
    ours |= IsAt(member, settings_.self);
    if (!IsAt(member, settings_.self) && !member.value("isLearner", false))
      other.voters.push_back(member.at("peerURLs").at(0));
    if (!IsAt(member, other.url)) continue;
    other.id = member.at("id");
    other.learner = member.value("isLearner", false);
    other.client_urls = WaysTo(member, other.url, settings_.http_urls, http_urls_);
  }
  if (ours) sighting.state = Sighting::kRunning;
  other.learner &= ours;
}

asio::awaitable<void> Survey::Read(Other& other) {
  if (other.sighting.state != Sighting::kRunning) co_return;
  const std::array requests = {ledger::etcd::ProbeRequest(), ledger::etcd::StatusRequest()};
  for (const std::string& url : other.client_urls) {
    std::vector<ledger::etcd::Reply> replies;
    for (const ledger::etcd::Request& request : requests) {
      const std::optional<Answer> read = co_await Ask(url, settings_.client_tls, request.path, request.body);
      // From here, its URL may lead to some other etcd.
      auto reply = read && read->ok ? ledger::etcd::ParseReply(read->body) : std::nullopt;
      if (!reply || reply->member != other.id) break;
      replies.push_back(std::move(*reply));
    }
    if (replies.size() < requests.size()) continue;
    other.sighting.state = Sighting::kCurrent;
    other.sighting.log = {replies.front().term, replies.back().log_entries};
    voters_ = other.voters;  // Members may have been replaced since --initial-cluster was written.
    co_return;
  }
}

}  // namespace rangewell::guard
