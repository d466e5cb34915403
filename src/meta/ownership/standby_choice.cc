#include "meta/ownership/standby_choice.h"

namespace rangewell::meta {
namespace {

// A standby that is often slow would otherwise keep stalling puts.
constexpr Duration kNameAgainAfter = 1s;

}  // namespace

const wire::View::Server* StandbyChoice::Choose() {
  Feed& feed = services_.feed;
  const wire::Member* wanted = wire::StandbyOf(services_.membership.map(), log_.shard());
  const bool same = wanted != nullptr && wanted->id() == standby_.id();
  if (state_ == State::kCatchingUp || state_ == State::kNamed) {
    if (!same || feed.IsInTheWay(log_.shard())) state_ = State::kUnwanted;
  } else if (state_ == State::kNone && wanted != nullptr &&
             (!same || services_.loop.Now() >= dropped_at_ + kNameAgainAfter) &&
             feed.WaitFor(log_.shard(), wanted->id())) {
    state_ = State::kCatchingUp;
    standby_.set_id(wanted->id());
    standby_.set_address(wanted->address());
    feed.WhenMirrored(log_.shard(), lifetime_.Guard([this] {
      if (state_ == State::kCatchingUp) state_ = State::kNamed;
      on_change_();
    }));
  }
  if (wanted != nullptr && state_ != State::kNamed) services_.membership.NoteUnmirrored();
  return state_ == State::kNamed ? &standby_ : nullptr;
}

void StandbyChoice::Logged() {
  if (state_ != State::kUnwanted) return;
  state_ = State::kLeaving;
  log_.WhenCounted([this] {
    state_ = State::kNone;
    dropped_at_ = services_.loop.Now();
    services_.feed.StopWaiting(log_.shard());
    on_change_();
  });
}

}  // namespace rangewell::meta
