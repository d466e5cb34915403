#include "ledger/etcd/etcd_vetting.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "ledger/sleep.h"

namespace rangewell::ledger::etcd {
namespace {

namespace asio = boost::asio;

constexpr Duration kInterval = 1s;
constexpr Duration kIntervalAtFirst = 25ms;
constexpr Duration kTimeout = 1s;
constexpr Duration kLookForAnswersEvery = 10ms;

// The meta servers' renewals are here, so two histories differ here within a moment of parting. Each cell
// costs etcd some time, so their counts of writes, which come last, are left out.
const Scan kBusiestCells = {"rangewell/watched/", "rangewell/watched/writes/"};

}  // namespace

Vetting::Vetting(asio::io_context& context, const std::vector<Address>& addresses) : context_(context) {
  for (const Address& address : addresses)
    candidates_.push_back({Member({address.name, address.credentials}), address.standing});
  if (candidates_.size() > 1) asio::co_spawn(context, Run(), asio::detached);
}

asio::awaitable<void> Vetting::Run() {
  for (;; co_await Sleep(cluster_ != 0 ? kInterval : kIntervalAtFirst)) {
    co_await AskAll(ProbeRequest());
    if (cluster_ == 0) {
      co_await ChooseWithoutMajority();
    } else {
      co_await CompareHistories();
    }
    Publish();
  }
}

asio::awaitable<void> Vetting::AskAll(Request request) {
  for (Candidate& candidate : candidates_) {
    candidate.asked = true;
    candidate.reply.reset();
    asio::co_spawn(context_, Ask(candidate, request), asio::detached);
  }
  while (std::ranges::any_of(candidates_, &Candidate::asked)) co_await Sleep(kLookForAnswersEvery);
}

// A majority decides as soon as it has answered, so that a silent member delays no start.
asio::awaitable<void> Vetting::Ask(Candidate& candidate, Request request) {
  Exchange exchange = co_await candidate.member.Call(request, std::chrono::steady_clock::now() + kTimeout);
  candidate.asked = false;
  candidate.reply = std::move(exchange.reply);
  if (!candidate.reply) {
    if (cluster_ == 0) Complain(candidate, exchange.error);
    co_return;
  }
  if (!candidate.reply->lacks_revision) candidate.cluster = candidate.reply->cluster;
  const auto agrees = [&](const Candidate& other) {
    return other.reply && other.cluster == candidate.cluster;
  };
  if (IsMajority(std::ranges::count_if(candidates_, agrees))) cluster_ = candidate.cluster;
  Publish();
}

// The list may leave members out, or name some that are gone. A cluster that nobody contradicts will do, if
// it is large enough to be the one that is meant.
asio::awaitable<void> Vetting::ChooseWithoutMajority() {
  const auto witness = std::ranges::find_if(candidates_, [](auto& one) { return one.reply.has_value(); });
  if (witness == candidates_.end()) co_return;
  const Request request = MemberListRequest();
  const Exchange list = co_await witness->member.Call(request, std::chrono::steady_clock::now() + kTimeout);
  if (!list.reply) co_return;
  const bool contradicted = std::ranges::any_of(candidates_, [&](const Candidate& other) {
    return other.reply && other.cluster != list.reply->cluster;
  });
  if (!contradicted && IsMajority(list.reply->members)) {
    cluster_ = list.reply->cluster;
  } else {
    Complain(*witness,
             "most of the listed members are not known to be in its cluster: start them, or mend --ledger");
  }
}

asio::awaitable<void> Vetting::CompareHistories() {
  std::vector<uint64_t> revisions;
  for (const Candidate& candidate : candidates_) {
    if (candidate.reply && candidate.cluster == cluster_) revisions.push_back(candidate.reply->page.revision);
  }
  if (!IsMajority(revisions.size())) co_return;
  std::ranges::sort(revisions);
  const uint64_t revision = revisions[revisions.size() / 2];
  co_await AskAll(ScanRequest(kBusiestCells, revision));

  for (const Candidate& model : candidates_) {
    const auto agrees = [&](const Candidate& other) {
      return model.reply && other.reply && other.cluster == cluster_ && !other.reply->lacks_revision &&
             other.reply->page.cells == model.reply->page.cells;
    };
    if (!agrees(model) || !IsMajority(std::ranges::count_if(candidates_, agrees))) continue;
    for (Candidate& candidate : candidates_) {
      if (candidate.reply) candidate.diverged = !agrees(candidate);
    }
    co_return;
  }
}

void Vetting::Publish() {
  for (Candidate& candidate : candidates_) {
    const bool foreign = cluster_ != 0 && candidate.cluster != 0 && candidate.cluster != cluster_;
    if (foreign || candidate.diverged) {
      Complain(candidate,
               fmt::format("it {} than most of the members, so it is not used. Stop it, and replace it "
                           "as docs/etcd.md says",
                           foreign ? "is in another cluster" : "has other contents"));
    }
    candidate.standing->cluster = cluster_;
    candidate.standing->shunned = foreign || candidate.diverged;
  }
}

void Vetting::Complain(Candidate& candidate, const std::string& complaint) {
  if (std::exchange(candidate.complaint, complaint) != complaint)
    spdlog::warn("etcd at {}: {}", candidate.member.name(), complaint);
}

}  // namespace rangewell::ledger::etcd
