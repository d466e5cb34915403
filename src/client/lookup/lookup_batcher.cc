#include "client/lookup/lookup_batcher.h"

#include <ranges>

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr Duration kShortestHedge = 20ms;
constexpr Duration kLongestHedge = 150ms;
constexpr Duration kSlownessLasts = 1s;
constexpr size_t kBatchesKept = 8;

// Stands in for what a server did not answer, or answered with something else. Unless denied, it says RETRY.
wire::Placement NoPlacement(const wire::Caller& server, const wire::Message* answer) {
  wire::Placement none;
  none.set_reason("the meta server " + server.address() + ": " + server.last_error());
  if (answer == nullptr ? server.denied() : answer->response().answer() == wire::DENIED) {
    none.set_answer(wire::DENIED);
    if (answer != nullptr) none.set_reason(answer->response().reason());
  }
  return none;
}

}  // namespace

wire::Lookup::Key& LookupBatcher::Add(wire::Caller& server, Done done) {
  const auto latest_first = std::span(batches_).first(gathered_) | std::views::reverse;
  const auto found = std::ranges::find(latest_first, &server, &Batch::server);
  const bool has_room = found != latest_first.end() && found->done.size() < kMaxKeysPerLookup;
  if (!has_room && gathered_++ == batches_.size()) batches_.emplace_back();
  Batch& batch = has_room ? *found : batches_[gathered_ - 1];
  batch.server = &server;
  batch.done.push_back(std::move(done));
  if (!timer_->pending()) timer_->Set(loop_.Now(), [this] { Flush(); });
  return *batch.call.mutable_lookup()->add_keys();
}

void LookupBatcher::Flush() {
  ++flushes_;
  for (Batch& batch : std::span(batches_).first(std::exchange(gathered_, 0))) {
    wire::Caller& server = *batch.server;
    tallies_.Add(&Counters::lookups, batch.done.size());
    auto answered = [this, &server, sent = loop_.Now(),
                     done = std::exchange(batch.done, {})](wire::Message* answer) {
      bool whole =
          answer != nullptr && answer->placements().placements_size() == static_cast<int>(done.size());
      if (loop_.Now() - sent >= kLongestHedge) NoteSlow(server);
      if (whole && loop_.Now() - sent < HedgeDelay()) hedges_.Earn();
      if (whole) usual_wait_ += (std::min(loop_.Now() - sent, kLongestHedge) - usual_wait_) / 16;
      for (size_t i = 0; i < done.size(); ++i) {
        if (whole) {
          done[i](*answer->mutable_placements()->mutable_placements(static_cast<int>(i)));
        } else {
          wire::Placement none = NoPlacement(server, answer);
          done[i](none);
        }
      }
    };
    router_.Call(server, batch.call, kTimeout, std::move(answered));
    batch.call.clear_forward_to();
    batch.call.mutable_lookup()->clear_keys();
  }
  batches_.resize(std::min(batches_.size(), kBatchesKept));
}

void LookupBatcher::NoteSlow(const wire::Caller& server) {
  if (std::exchange(last_slow_, &server) != &server) two_were_slow_ = one_was_slow_;
  one_was_slow_ = loop_.Now();
}

bool LookupBatcher::ServersOverloaded(Time now) const { return now < two_were_slow_.load() + kSlownessLasts; }

Duration LookupBatcher::HedgeDelay() const {
  return std::clamp(3 * usual_wait_, kShortestHedge, kLongestHedge);
}

// One payment covers all the lookups that meet the same silence, so a server's fault costs a single hedge.
// A long silence needs none, unless it is usual: each such hedge would then make more lookups that late.
Time LookupBatcher::PayForHedge(const wire::Caller& owner, Time asked) {
  const Time free_from =
      std::min(asked, owner.silent_since()) + (ServersOverloaded(loop_.Now()) ? kTimeout : kLongestHedge);
  if (loop_.Now() >= free_from) return loop_.Now();
  Time& paid = paid_silences_.try_emplace(&owner, kLongAgo).first->second;
  if (paid != owner.silent_since() && !hedges_.Spend()) return free_from;
  paid = owner.silent_since();
  return loop_.Now();
}

}  // namespace rangewell::client
