#include "node/repair/shedder.h"

#include "node/repair/roll_call.h"
#include "node/store/spare_offers.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

// Any node may be a keeper, and a handshake costs as much as hundreds of questions.
constexpr size_t kMaxIdleConnections = 1024;
constexpr Duration kAskAgainAfter = 500ms;
// For a keeper that is asking its own meta servers first. Each pause is twice the last.
constexpr Duration kFirstPause = 2ms;
constexpr int kMaxPauses = 5;

}  // namespace

Shedder::Shedder(io::Loop& loop, access::CredentialsPtr credentials, size_t max_connections, Store& store,
                 io::Callback on_news)
    : loop_(loop),
      store_(store),
      on_news_(std::move(on_news)),
      connections_(loop, std::move(credentials), std::min(kMaxIdleConnections, max_connections / 8)) {}

void Shedder::Ask(const std::string& keeper) {
  if (const auto found = exchanges_.find(keeper); found != exchanges_.end() && found->second.question) return;
  if (std::vector<Spare> spares = store_.spares().TakeOffers(keeper); !spares.empty())
    Send(keeper, std::move(spares));
}

void Shedder::Send(const std::string& keeper, std::vector<Spare> spares) {
  wire::Message message;
  wire::WillKeep& question = *message.mutable_will_keep();
  for (const Spare& spare : spares) {
    wire::WillKeep::Replica& replica = *question.add_replicas();
    wire::SetVersion(replica.mutable_version(), spare.version);
    replica.set_fingerprint(spare.fingerprint);
    replica.set_for_repair(spare.for_repair);
  }
  const Time now = loop_.Now();
  Exchange& exchange = exchanges_[keeper];
  exchange.question = std::make_unique<transfer::NodeRequest>(
      connections_, keeper, std::move(message), RollCall::kTimeout,
      std::bind_front(&Shedder::Answered, this, keeper, std::move(spares), now));
  if (!exchange.timer) exchange.timer = loop_.NewTimer();
  exchange.timer->Set(now + kSilentAfter, [this, keeper] {
    Silent(keeper);
    on_news_();
  });
}

void Shedder::Silent(const std::string& keeper) {
  store_.spares().NoteSilence(keeper);
  exchanges_.at(keeper).doubts_end = kLongAgo;
}

void Shedder::Answered(const std::string& keeper, const std::vector<Spare>& spares, Time asked,
                       const wire::Response* response) {
  Exchange& exchange = exchanges_.at(keeper);
  if (response != nullptr && response->answer() == wire::RETRY && exchange.pauses < kMaxPauses) {
    return exchange.timer->Set(loop_.Now() + kFirstPause * (1 << exchange.pauses++),
                               [this, keeper, spares] { Send(keeper, spares); });
  }
  exchange.pauses = 0;
  exchange.question.reset();
  std::set<Version> kept;
  if (response == nullptr || response->kept_size() != std::ssize(spares)) {
    Silent(keeper);
  } else {
    for (int i = 0; i < response->kept_size(); ++i) {
      if (response->kept(i)) kept.insert(spares[i].version);
    }
    if (loop_.Now() >= exchange.doubts_end) {
      exchange.doubts_end = kNever;
      store_.spares().EndDoubts(keeper);
    }
  }
  store_.spares().Shed(keeper, kept, asked + RollCall::kAnswersGoodFor);
  if (store_.spares().StillDoubts(keeper)) {
    const Time again = loop_.Now() + kAskAgainAfter;
    exchange.doubts_end = std::min(exchange.doubts_end, again);
    // A question about nothing shows whether the keeper is there, and no put waits for it.
    exchange.timer->Set(again, [this, keeper] { Send(keeper, store_.spares().TakeOffers(keeper)); });
  } else {
    exchanges_.erase(keeper);
  }
  Ask(keeper);
  on_news_();
}

}  // namespace rangewell::node
