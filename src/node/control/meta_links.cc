#include "node/control/meta_links.h"

#include <spdlog/spdlog.h>

#include "base/jitter.h"
#include "wire/dial.h"

namespace rangewell::node {
namespace {

// The pause before the next dial is this share of the time for which the server has been lost.
constexpr int kLostPerPause = 4;
constexpr Duration kShortestRedialPause = 200ms;
constexpr Duration kRedialJitter = 100ms;
// A server that the others no longer name is dialed more rarely. They say so at once if it joins again.
constexpr Duration kUnnamedAfter = 2 * kHeartbeatInterval;
// Nodes learn of a new secret together, and a put fails if it loses touch with all its holders at once.
constexpr Duration kScatterRenewalsOver = 500ms;
constexpr Duration kForgetMetaAfter = 60s;
constexpr size_t kMaxLinks = 1024;
constexpr Duration kAnswerOverdueAfter = kHeartbeatInterval + 250ms;

}  // namespace

bool Link::InTouch(Time now) const {
  return answered && heartbeat.clock_ns() != 0 && channel->last_heard() > now - kAnswerOverdueAfter;
}

void MetaLinks::Start() {
  for (const std::string& address : config_.metas) Add(address);
}

void MetaLinks::Stop(const wire::Message& farewell) {
  for (Link& link : all()) {
    link.redial_->Cancel();
    if (!link.channel) continue;
    link.channel->Send(farewell);
    link.channel->FlushLast();
    if (link.answered) link.parting_ = std::move(link.channel);
    link.channel.reset();
    link.answered = false;
    hooks_.closed(link);
  }
}

bool MetaLinks::parting() const {
  return std::ranges::any_of(links_, [](const auto& link) { return link.second.parting_ != nullptr; });
}

Link* MetaLinks::Find(uint64_t number) const {
  const auto found = by_number_.find(number);
  return found != by_number_.end() ? found->second : nullptr;
}

void MetaLinks::TakeList(Link& link, const google::protobuf::RepeatedPtrField<std::string>& metas) {
  last_answer_ = loop_.Now();
  if (metas.empty()) return;
  ForgetList(link);
  link.metas_.assign(metas.begin(), metas.end());
  for (const std::string& address : metas) Add(address);
}

std::set<std::string> MetaLinks::Named() const {
  std::set<std::string> named;
  for (const auto& [address, link] : links_) {
    named.insert(link.metas_.begin(), link.metas_.end());
    if (loop_.Now() < link.last_named_ + kLease) named.insert(address);
  }
  return named;
}

void MetaLinks::ForgetList(Link& link) {
  for (const std::string& address : std::exchange(link.metas_, {})) {
    if (const auto named = links_.find(address); named != links_.end())
      named->second.last_named_ = loop_.Now();
  }
}

void MetaLinks::Add(const std::string& address) {
  if (links_.size() >= kMaxLinks && !links_.contains(address)) return;
  Link& link = links_[address];
  link.last_named_ = link.lost_at_ = loop_.Now();
  if (link.redial_) {
    if (!link.channel) link.redial_->Set(loop_.Now(), [this, &link] { Dial(link); });
    return;
  }
  link.address = address;
  link.number = ++last_number_;
  by_number_[link.number] = &link;
  link.redial_ = loop_.NewTimer();
  Dial(link);
}

std::string MetaLinks::Claims() const {
  const auto keys = access::KeysOf(config_.credentials);
  return keys->token ? keys->token->claims : "";
}

void MetaLinks::Dial(Link& link) {
  link.claims_ = Claims();
  link.channel = std::make_unique<wire::Channel>(
      loop_, wire::Dial(loop_, config_.credentials, link.address),
      [this, &link](wire::Message& message) {
        if (link.parting_) return;
        link.answered = true;
        hooks_.on_message(link, message);
      },
      [this, &link](const std::string& why) { Closed(link, why); });
  link.channel->LimitSilence(kSilenceLimit);
  hooks_.dialed(link);
}

void MetaLinks::Closed(Link& link, const std::string& why) {
  if (link.parting_) return link.parting_.reset();
  const Time now = loop_.Now();
  const bool news = std::exchange(link.last_fate_, why) != why;
  if (std::exchange(link.answered, false)) {
    spdlog::warn("lost the meta server {}: {}", link.address, why);
    link.lost_at_ = now;
  } else if (news) {
    spdlog::warn("cannot join the meta server {}, and will keep trying: {}", link.address, why);
  }
  link.channel.reset();
  link.inventory = {};
  ForgetList(link);
  hooks_.closed(link);

  const auto names_it = [&](const Link& other) { return std::ranges::count(other.metas_, link.address) > 0; };
  if (std::ranges::any_of(all(), names_it)) link.last_named_ = now;
  const bool configured = std::ranges::count(config_.metas, link.address) > 0;
  const bool others_answer = std::ranges::any_of(all(), &Link::answered);
  // By what servers have said, and not by the clock, which runs on while this node is paused.
  if (!configured && others_answer && last_answer_ > link.last_named_ + kForgetMetaAfter) {
    by_number_.erase(link.number);
    links_.erase(links_.find(link.address));
    return;
  }
  const Duration pause =
      others_answer && now - link.last_named_ > kUnnamedAfter
          ? kLongestRedialPause
          : std::clamp((now - link.lost_at_) / kLostPerPause, kShortestRedialPause, kHeartbeatInterval);
  link.redial_->Set(now + Between(pause - kRedialJitter, pause, loop_.Random()),
                    [this, &link] { Dial(link); });
}

void MetaLinks::FollowSecret() {
  const std::string claims = Claims();
  for (Link& link : all()) {
    if (!link.channel || link.claims_ == claims) continue;
    link.redial_->Set(loop_.Now() + Between(0s, kScatterRenewalsOver, loop_.Random()),
                      [this, &link] { Redial(link, "reconnecting with the pool's new secret"); });
  }
}

void MetaLinks::RedialAll(const std::string& why) {
  for (Link& link : all()) {
    if (link.channel) Redial(link, why);
  }
}

void MetaLinks::Redial(Link& link, const std::string& why) {
  link.last_named_ = loop_.Now();  // So that Closed keeps the link.
  link.channel->FlushLast();       // An owner that missed a response could take a new object for lost.
  Closed(link, why);
  link.redial_->Cancel();
  Dial(link);
}

}  // namespace rangewell::node
