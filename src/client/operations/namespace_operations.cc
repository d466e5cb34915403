#include "client/operations/namespace_operations.h"

#include <fmt/format.h>

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr size_t kObjectsPerPage = 1000;
// A few keys among millions take long to find, so a page may end before it is full.
constexpr Duration kLongestPage = 250ms;
constexpr size_t kShardsClearedAtOnce = 8;

// For an answer that asking again would not change.
Status FailureOf(const wire::Response& response) {
  if (response.answer() == wire::NO_LEDGER && response.reason().empty())
    return {Code::kUnavailable,
            "the pool's ledger has lost its quorum or is too slow to reach: try again when it is back"};
  if (response.answer() == wire::DENIED) return {Code::kDenied, response.reason()};
  return {response.answer() == wire::INVALID ? Code::kInvalid : Code::kUnavailable, response.reason()};
}

}  // namespace

// A cursor is the next request.
Result<wire::List> ListOperation::FirstRequest(const std::string& name_space, const ListOptions& options) {
  if (options.prefix.size() > kMaxKeyBytes)
    return Status(Code::kInvalid, fmt::format("a prefix has at most {} bytes, as a key does", kMaxKeyBytes));
  const std::string prefix = name_space + "/" + options.prefix;
  wire::List request;
  request.set_prefix(prefix);
  if (!options.cursor.empty() && (!request.ParseFromString(options.cursor) || request.prefix() != prefix))
    return Status(Code::kInvalid,
                  "the cursor must be the `next` of a page with the same namespace and prefix");
  return request;
}

void ListOperation::Start() {
  const Time now = loop().Now();
  page_due_ = now + std::min(kLongestPage, (call_->deadline() - now) / 2);
  timer_ = loop().NewTimer();
  Ask();
}

void ListOperation::Ask() {
  wire::Message call;
  *call.mutable_list() = request_;
  context_.router.AskOwner(
      request_.shard(), call,
      lifetime_.Guard([this](const wire::Response& response, bool) { Refused(response); }),
      lifetime_.Guard([this](wire::Listing listing) { Take(std::move(listing)); }));
}

void ListOperation::Refused(const wire::Response& response) {
  if (response.answer() != wire::RETRY) return End(FailureOf(response));
  call_->Set(Status(Code::kTimeout, "the keys were not listed in time (" + response.reason() + ")"));
  timer_->Set(loop().Now() + backoff_.Next(loop()), [this] { Ask(); });
}

void ListOperation::Take(wire::Listing listing) {
  for (wire::Listing::Object& object : *listing.mutable_objects()) {
    page_.objects.push_back({std::move(*object.mutable_key()), object.size()});
    if (object.ttl_ms() != 0) page_.objects.back().ttl = std::chrono::milliseconds(object.ttl_ms());
  }
  if (!listing.has_next()) request_.set_shard(request_.shard() + 1);
  *request_.mutable_from() = listing.next();
  const bool more = std::cmp_less(request_.shard(), context_.router.map().shards_size());
  if (more && page_.objects.size() < kObjectsPerPage && loop().Now() < page_due_) return Ask();
  if (more) page_.next = request_.SerializeAsString();
  Finish(*call_, std::move(page_));
}

Status ClearOperation::TimedOut(const std::string& obstacle) {
  const std::string because = obstacle.empty() ? "" : " (" + obstacle + ")";
  return {Code::kTimeout,
          "the clear did not finish in time" + because + ", so some objects may be left: clear again"};
}

// The first shard goes alone, since the client may not know yet how many there are.
void ClearOperation::Begin() {
  Shard& shard = under_way_[begun_];
  shard.request.set_shard(begun_++);
  shard.request.set_prefix(prefix_);
  shard.timer = loop().NewTimer();
  Ask(shard, 0s);
}

void ClearOperation::Ask(Shard& shard, Duration delay) {
  shard.timer->Set(loop().Now() + delay, [this, &shard] {
    if (call_->revoked()) return;  // Its stamp may be later than puts that the caller has made since.
    wire::Message call;
    *call.mutable_clear_shard() = shard.request;
    context_.router.AskOwner(shard.request.shard(), call,
                             lifetime_.Guard([this, &shard](const wire::Response& response, bool heard) {
                               if (!heard && shard.found == 0) shard.request.clear_term();
                               shard.interrupted |= !heard && shard.found > 0;
                               Answered(shard, response);
                             }));
  });
}

void ClearOperation::Count(Shard& shard, const wire::Response& response) {
  uint64_t removed = shard.removed + response.removed();
  shard.found = std::max(shard.found, removed + response.to_remove());
  shard.interrupted |= shard.found > 0 && response.answer() == wire::EXISTS;
  if (shard.interrupted && response.answer() == wire::OK) removed = shard.found;
  progress_.objects += removed - std::exchange(shard.removed, removed);
}

void ClearOperation::Answered(Shard& shard, const wire::Response& response) {
  Count(shard, response);
  switch (response.answer()) {
    case wire::EXISTS:
      shard.request.set_term(response.term());
      *shard.request.mutable_before() = response.found_at();
      Ask(shard, 0s);
      break;
    case wire::QUEUED:
    case wire::RETRY:
      call_->Set(TimedOut(response.reason()));
      Ask(shard, response.answer() == wire::RETRY ? shard.backoff.Next(loop()) : 0s);
      break;
    case wire::OK:
      under_way_.erase(shard.request.shard());
      ++progress_.shards_cleared;
      break;
    default:
      return End(FailureOf(response));
  }
  progress_.shards = context_.router.map().shards_size();
  if (options_.on_progress) options_.on_progress(progress_);
  while (begun_ < progress_.shards && under_way_.size() < kShardsClearedAtOnce) Begin();
  if (!under_way_.empty()) return;
  context_.resolver.cache().ForgetPrefix(prefix_);
  Finish(*call_, Result<uint64_t>(progress_.objects));
}

}  // namespace rangewell::client
