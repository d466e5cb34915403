#include "node/control/meta_links.h"

#include <spdlog/spdlog.h>

#include "base/jitter.h"
#include "wire/dial.h"
#include "wire/fields.h"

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

}  // namespace

bool Link::InTouch(Time now) const {
  const Duration interval = rests() ? wire::kRestInterval : kHeartbeatInterval;
  return answered && heartbeat.clock_ns() != 0 &&
         now < channel->last_heard() + interval + wire::kHeartbeatSlack;
}

void MetaLinks::Start() {
  beats_ = StableHash(config_.advertise);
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
  for (Link& other : all()) {
    if (std::ranges::count(metas, other.address) == 0) Wake(other, kSilenceLimit);
  }
}

// A resting stream is slow to show that its server has gone, so it is tried when there is a sign of that.
void MetaLinks::Wake(Link& link, Duration allowed) const {
  if (!link.rests()) return;
  link.heartbeat.clear_rest();
  link.channel->LimitSilence(
      std::min(loop_.Now() - link.channel->last_heard() + allowed, wire::kRestingSilenceLimit));
}

std::vector<Link*> MetaLinks::Beat(bool may_rest) {
  ++beats_;
  std::vector<Link*> due;
  for (Link& link : all()) {
    if (link.rests()) rested_at_ = loop_.Now();
    if (!may_rest) Wake(link, kSilenceLimit - kHeartbeatInterval);
    if (!link.rests() || (beats_ + link.number) % wire::kBeatsPerRest == 0) due.push_back(&link);
  }
  return due;
}

Time MetaLinks::DisownedUntil(const Link& link) const {
  Time until = kLongAgo;
  for (const auto& [address, other] : links_) {
    if (other.metas_.empty() || std::ranges::count(other.metas_, link.address) > 0) continue;
    until = std::max(until, Time(Duration(other.heartbeat.node_clock_ns())) +
                                wire::FromMicros(other.heartbeat.confirmed_for_us()));
  }
  return until;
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
  link.heartbeat.clear_rest();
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
  link.uses.clear();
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
