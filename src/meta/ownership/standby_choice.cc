#include "meta/ownership/standby_choice.h"

namespace rangewell::meta {
namespace {

// A standby that is often slow would otherwise keep stalling puts.
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 8s;
constexpr Duration kForgivenAfter = 30s;

}  // namespace

void StandbyChoice::Advance() {
  const wire::Member* wanted = wire::StandbyOf(services_.membership.map(), log_.shard());
  const bool same = wanted != nullptr && wanted->id() == standby_;
  if (state_ == State::kCatchingUp || state_ == State::kNamed) {
    if (!same || services_.feed.IsInTheWay(log_.shard())) Drop();
  } else if (state_ == State::kNone && wanted != nullptr &&
             (!same || services_.loop.Now() >= dropped_at_ + rest_)) {
    Await(wanted->id());
  }
  if (wanted != nullptr && state_ != State::kNamed) services_.membership.NoteUnmirrored();
}

void StandbyChoice::Await(uint64_t member) {
  if (!services_.feed.WaitFor(log_.shard(), member)) return;
  if (std::exchange(standby_, member) != member) dropped_at_ = kLongAgo;
  state_ = State::kCatchingUp;
  services_.feed.WhenMirrored(log_.shard(), lifetime_.Guard([this] {
    if (state_ != State::kCatchingUp) return;
    state_ = State::kNamed;
    log_.Amend().head.set_standby(standby_);
  }));
}

void StandbyChoice::Drop() {
  if (std::exchange(state_, State::kLeaving) == State::kNamed) log_.Amend().head.clear_standby();
  log_.WhenCounted([this] {
    const Time now = services_.loop.Now();
    rest_ = now < dropped_at_ + kForgivenAfter ? std::min(2 * rest_, kLongestRest) : kShortestRest;
    dropped_at_ = now;
    services_.feed.StopWaiting(log_.shard());
    state_ = State::kNone;
    on_change_();
  });
}

}  // namespace rangewell::meta
