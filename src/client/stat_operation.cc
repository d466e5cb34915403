#include "client/stat_operation.h"

#include <fmt/format.h>

#include "base/ids.h"
#include "base/limits.h"

namespace rangewell::client {
namespace {

// The lookups of other calls queue behind these, here and at the meta servers.
constexpr size_t kMostKeysAtOnce = 4 * kMaxKeysPerLookup;
constexpr size_t kAttributeBytesPerTurn = 4 * kMiB;

}  // namespace

StatOperation::StatOperation(Context& context, std::string_view name_space, std::vector<std::string> keys,
                             StatOptions options, Time began, std::function<void(Results)> done)
    : context_(context),
      name_space_(name_space),
      keys_(std::move(keys)),
      options_(options),
      began_(began),
      done_(std::move(done)) {
  results_.reserve(keys_.size());
  if (keys_.size() <= kMaxKeysPerCall) return;
  // This is still the caller's thread, so however many there are, they hold up no other call.
  results_.assign(keys_.size(), Status(Code::kInvalid,
                                       fmt::format("a stat has at most {} keys: split it", kMaxKeysPerCall)));
  keys_.clear();
}

void StatOperation::Start() {
  next_turn_ = loop().NewTimer();
  deadline_ = loop().NewTimer();
  deadline_->Set(began_ + options_.timeout, [this] {
    End({Code::kTimeout, "no meta server answered in time"});
  });
  TakeTurn();
}

void StatOperation::TakeTurn() {
  std::vector<Resolver::Request> lookups;
  while (results_.size() < keys_.size() && waiting_ < kMostKeysAtOnce) Begin(keys_[results_.size()], lookups);
  if (!lookups.empty()) context_.resolver.Resolve(std::move(lookups));
  TakeAnswers();
  bool all_begun = results_.size() >= keys_.size();
  if (all_begun && waiting_ == 0) return End(Status());
  if (!answers_.empty() || (!all_begun && waiting_ < kMostKeysAtOnce)) TakeTurnSoon();
}

void StatOperation::TakeAnswers() {
  size_t enough = attribute_bytes_ + kAttributeBytesPerTurn;
  for (; !answers_.empty() && attribute_bytes_ < enough; answers_.pop_front()) {
    const auto& [index, placement] = answers_.front();
    results_[index] = placement.ok() ? Describe(keys_[index], **placement) : placement.status();
    --waiting_;
  }
}

Result<ObjectInfo> StatOperation::Describe(const std::string& key, const Placement& placement) {
  if (options_.fail_fast && placement.holders_down) return HoldersDown();
  std::string_view attributes = placement.manifest->attributes();
  if (attribute_bytes_ + attributes.size() > kMaxAttributeBytesPerStat) {
    return Status(Code::kInvalid, fmt::format("a stat returns at most {} MiB of attributes: split it",
                                              kMaxAttributeBytesPerStat / kMiB));
  }
  attribute_bytes_ += attributes.size();
  const wire::Caller* owner = context_.router.RouteFor(*QualifiedKey(name_space_, key)).owner;
  return ObjectInfo{placement.manifest->size(), placement.version, placement.Holders(),
                    std::string(attributes), owner != nullptr ? owner->address() : ""};
}

void StatOperation::TakeTurnSoon() {
  if (!next_turn_->pending()) next_turn_->Set(loop().Now(), [this] { TakeTurn(); });
}

void StatOperation::Begin(std::string_view key, std::vector<Resolver::Request>& lookups) {
  size_t index = results_.size();
  results_.emplace_back(Status());
  ++waiting_;
  Result<std::string> qualified = QualifiedKey(name_space_, key);
  if (!qualified.ok()) {
    answers_.emplace_back(index, qualified.status());
    return;
  }
  if (options_.cached || options_.accept_expired) {
    PlacementPtr cached = context_.resolver.Cached(*qualified, began_, options_.accept_expired);
    if (cached && !(options_.fail_fast && cached->holders_down)) {
      answers_.emplace_back(index, std::move(cached));
      return;
    }
  }
  lookups.push_back({std::move(*qualified), began_, began_ + options_.timeout, !options_.cached, &loop(),
                     lifetime_.Guard([this, index](Result<PlacementPtr> found) {
                       answers_.emplace_back(index, std::move(found));
                       TakeTurnSoon();
                     }),
                     options_.fail_fast});
}

void StatOperation::End(Status status) {
  TakeAnswers();
  for (size_t index = 0; waiting_ > 0; ++index) {
    if (results_[index].ok() || !results_[index].status().ok()) continue;
    results_[index] = status;
    --waiting_;
  }
  if (results_.size() < keys_.size()) results_.resize(keys_.size(), status);
  Finish(done_, std::move(results_));
}

}  // namespace rangewell::client
