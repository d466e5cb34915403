#include "client/operations/put/suggested_nodes.h"

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr Duration kGoodFor = 1s;
// A Place also has the owner tell readers that the key is on its way. That is worth more than a round trip to
// a put that may wait for its link, unless it is one of a stream.
constexpr Duration kGoodForLargerFor = 50ms;
// Once a put has found its key taken, more will, and each would send its bytes in vain.
constexpr Duration kPause = 1s;
constexpr Duration kOwnerOverdueAfter = 250ms;

}  // namespace

void SuggestedNodes::AskOwner(const std::string& key, wire::Message& call, bool may_stay_here,
                              Router::Answered done) {
  const uint64_t key_hash = StableHash(key);
  const wire::Caller* owner = router_.RouteFor(key_hash).owner;
  if (owner == nullptr || !(call.has_place() || call.has_commit()))
    return router_.AskOwner(key_hash, call, std::move(done));
  if (auto nodes = call.has_place() ? Take(*owner, call.place(), may_stay_here) : std::nullopt)
    return done(std::move(*nodes), true);
  const uint32_t replicas = call.commit().exact_replicas() ? call.commit().holders_size() : 0;
  router_.AskOwner(key_hash, call,
                   [this, owner, replicas, of_commit = call.has_commit(), done = std::move(done)](
                       wire::Response answer, bool heard) {
                     Note(owner, replicas, of_commit, answer);
                     done(std::move(answer), heard);
                   });
}

std::optional<wire::Response> SuggestedNodes::Take(const wire::Caller& owner, const wire::Place& place,
                                                   bool may_stay_here) {
  const auto found = suggestions_.find(&owner);
  if (found == suggestions_.end()) return std::nullopt;
  wire::Response& nodes = found->second.nodes;
  const Time now = loop_.Now();
  const auto suggested = [&](const std::string& node) { return std::ranges::count(nodes.nodes(), node) > 0; };
  // A put whose owner is away had better wait with nothing written, and nothing in doubt.
  if (now >= found->second.until || std::ranges::any_of(place.avoid(), suggested) ||
      !owner.last_error().empty() || owner.silent_since() < now - kOwnerOverdueAfter) {
    suggestions_.erase(found);
    return std::nullopt;
  }
  const uint64_t charge = std::max(place.size(), kLeastUnplacedBytes);
  const bool too_large =
      charge > kMaxSmallObjectBytes && now >= found->second.until - kGoodFor + kGoodForLargerFor;
  if (!may_stay_here || too_large || place.replicas() != found->second.replicas ||
      charge > std::min(nodes.reusable_bytes(), kMostUnplacedBytes))
    return std::nullopt;
  std::optional answer = nodes;
  nodes.set_reusable_bytes(nodes.reusable_bytes() - charge);
  return answer;
}

// After a fault the next suggestion is followed at once. Asking for each put would make an overloaded pool
// slower still.
void SuggestedNodes::Note(const wire::Caller* owner, uint32_t replicas, bool of_commit,
                          const wire::Response& answer) {
  const Time now = loop_.Now();
  if (answer.answer() == wire::EXISTS) {
    suggestions_.clear();
    paused_until_ = now + kPause;
  } else if (of_commit && answer.answer() != wire::OK) {
    suggestions_.erase(owner);
  } else if (answer.reusable_bytes() > 0 && now >= paused_until_) {
    Suggestion& suggestion = suggestions_[owner];
    suggestion.nodes = answer;
    suggestion.replicas = replicas;
    suggestion.until = now + kGoodFor;
  }
}

}  // namespace rangewell::client
