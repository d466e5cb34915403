#include "client/lookup/lookup_batcher.h"

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr Duration kShortestHedge = 20ms;
constexpr Duration kLongestHedge = 150ms;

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

void LookupBatcher::Add(wire::Caller& server, wire::Lookup::Key key, Done done) {
  std::vector<Batch>& batches = batches_[server.address()];
  if (batches.empty() || batches.back().done.size() == kMaxKeysPerLookup) batches.emplace_back();
  *batches.back().call.mutable_lookup()->add_keys() = std::move(key);
  batches.back().done.push_back(std::move(done));
  if (!timer_->pending()) timer_->Set(loop_.Now(), [this] { Flush(); });
}

void LookupBatcher::Flush() {
  ++flushes_;
  for (auto& [address, batches] : std::exchange(batches_, {})) {
    wire::Caller& server = router_.CallerFor(address);
    for (Batch& batch : batches) {
      tallies_.Add(&Counters::lookups, batch.done.size());
      auto answered = [this, &server, sent = loop_.Now(),
                       done = std::move(batch.done)](wire::Message* answer) {
        bool whole =
            answer != nullptr && answer->placements().placements_size() == static_cast<int>(done.size());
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
    }
  }
}

Duration LookupBatcher::HedgeDelay() const {
  return std::clamp(3 * usual_wait_, kShortestHedge, kLongestHedge);
}

// One payment covers all the lookups that meet the same silence, so a server's fault costs a single hedge.
Time LookupBatcher::PayForHedge(const wire::Caller& owner, Time asked) {
  const Time free_from = std::min(asked, owner.silent_since()) + kLongestHedge;
  if (loop_.Now() >= free_from) return loop_.Now();
  Time& paid = paid_silences_.try_emplace(&owner, kLongAgo).first->second;
  if (paid != owner.silent_since() && !hedges_.Spend()) return free_from;
  paid = owner.silent_since();
  return loop_.Now();
}

}  // namespace rangewell::client
