#include "client/operations/put/put_retries.h"

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::client {
namespace {

constexpr int kMaxIdleDoublings = 4;
constexpr int kMaxSecondChances = 5;
// Each node that refuses costs two round trips, so trying them all would make "busy" slow in a large or
// loaded pool. The search for room ends when this many nodes more than the replicas have refused, and it has
// taken so long.
constexpr size_t kSpareRefusals = 2;
constexpr Duration kSeekRoomFor = 50ms;
constexpr int kMaxReplacements = 2;
// Each of the node's heartbeats leads to one.
constexpr Duration kAwaitRecheckFor = kHeartbeatInterval * 3 / 2;

}  // namespace

void PutRetries::UploadFailed(const std::string& node, const wire::Response& response) {
  const bool lacked_credit = response.answer() == wire::RETRY;  // That is no fault of the node's.
  if (!lacked_credit) failed_nodes_.push_back(node);
  // A node's first silence may be just a connection that died while idle, so it is never the last chance.
  if (response.answer() == wire::UNAVAILABLE) {
    ++silences_;
    if (silent_nodes_.insert(node).second) --second_chances_;
  }
  last_failure_ = {lacked_credit ? wire::UNAVAILABLE : response.answer(),
                   "the node " + node + " did not take its replica: " + response.reason()};
}

wire::Response PutRetries::LastFailure() const {
  return wire::ResponseMessage(last_failure_.answer, last_failure_.reason).response();
}

bool PutRetries::GiveSecondChance() {
  if (second_chances_++ == kMaxSecondChances) return false;
  failed_nodes_.clear();
  return true;
}

Duration PutRetries::idle_timeout() const {
  return kFirstIdleTimeout * (1 << std::min(silences_, kMaxIdleDoublings));
}

bool PutRetries::SoughtRoomEnough(size_t replicas, Time now) {
  first_refused_ = std::min(first_refused_, now);
  return ++refusals_ >= replicas + kSpareRefusals && now - first_refused_ >= kSeekRoomFor;
}

// The node may have been mended just before this put began.
bool PutRetries::AwaitsRecheck(Time now) {
  rechecking_since_ = std::min(rechecking_since_, now);
  return now < rechecking_since_ + kAwaitRecheckFor;
}

bool PutRetries::NodesMayBeReturning(Time now) const {
  return now < owner_silent_at_ + kSilenceLimit + kLongestRedialPause;
}

bool PutRetries::ReplacedEnough() { return ++replacements_ >= kMaxReplacements; }

}  // namespace rangewell::client
