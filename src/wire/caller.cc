#include "wire/caller.h"

#include "wire/dial.h"

namespace rangewell::wire {
namespace {

// TCP backs off for longer and longer while a path is cut, so a new connection notices a heal sooner.
constexpr Duration kRedialAfter = 1500ms;
constexpr Duration kIdleFrom = 100ms;

}  // namespace

void Caller::Open() {
  const uint64_t token = token_.Changes();
  // One that was open before the silence began may have died while it was idle, as when its server rebooted.
  const bool doubtful = channel_ && !retired_ && timed_out_ && silent_since_ != kNever &&
                        channel_->last_heard() + kIdleFrom < silent_since_;
  if (doubtful || (channel_ && token != token_of_channel_)) {
    retired_ = std::move(channel_);
    last_retired_id_ = last_id_;
  }
  if (retired_ && (waiting_.empty() || waiting_.begin()->first > last_retired_id_)) retired_.reset();
  if (channel_) return;
  token_of_channel_ = token;
  channel_ = std::make_unique<Channel>(
      loop_, Dial(loop_, credentials_, address_), [this](Message& answer) { Answered(answer); },
      [this, token](const std::string& why) { token == token_of_channel_ ? HangUp(why) : retired_.reset(); });
}

void Caller::Call(Message& call, Duration timeout, Done done) {
  Open();
  uint64_t id = ++last_id_;
  call.set_id(id);
  channel_->Send(call);
  Time now = loop_.Now();
  silent_since_ = std::min(silent_since_, now);
  Waiting& waiting = waiting_[id] = {std::move(done), loop_.NewTimer()};
  waiting.timer->Set(now + timeout, [this, id] { TimedOut(id); });
}

void Caller::RepeatOnNewConnections(const Message& call, Duration every) {
  std::unique_ptr<io::Timer>& timer = waiting_.at(call.id()).repeat;
  if (!timer) timer = loop_.NewTimer();
  timer->Set(loop_.Now() + every, [this, call, every] {
    if (waiting_.size() == 1) {  // Otherwise the connection is in use.
      if (!retired_ || last_retired_id_ < call.id()) retired_ = std::move(channel_);
      last_retired_id_ = last_id_;
      channel_.reset();
      Open();
      channel_->Send(call);
    }
    RepeatOnNewConnections(call, every);
  });
}

void Caller::Answered(Message& answer) {
  if (answer.id() == 0 && on_news_) return on_news_(answer);
  denied_ = timed_out_ = false;
  last_error_.clear();
  auto waiting = waiting_.extract(answer.id());
  silent_since_ = waiting_.empty() ? kNever : loop_.Now();
  if (waiting) waiting.mapped().done(&answer);
}

void Caller::TimedOut(uint64_t id) {
  timed_out_ = true;
  nobody_listens_ = false;
  if (loop_.Now() - std::max(silent_since_, channel_->last_heard()) >= kRedialAfter &&
      silent_since_ != kNever) {
    return HangUp("it does not answer");
  }
  // A call that its deadline cut short says less than the failure before it.
  if (last_error_.empty()) last_error_ = "it does not answer";
  denied_ = false;
  waiting_.extract(id).mapped().done(nullptr);
}

void Caller::HangUp(const std::string& why) {
  last_error_ = why;
  // A call on the retired channel may have been carried out.
  const bool any_retired = !waiting_.empty() && waiting_.begin()->first <= last_retired_id_;
  denied_ = channel_ && channel_->stream().denied() && !any_retired;
  nobody_listens_ = channel_ && channel_->nobody_listens();
  channel_.reset();
  retired_.reset();
  auto alive = lifetime_.Watch();
  auto failed = std::exchange(waiting_, {});
  for (auto& [id, waiting] : failed) {
    if (!alive.expired()) waiting.done(nullptr);
  }
}

}  // namespace rangewell::wire
