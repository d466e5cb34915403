#include "client/operations/stat_operation.h"

#include <fmt/format.h>

#include "base/ids.h"
#include "base/limits.h"

namespace rangewell::client {
namespace {

// The lookups of other calls queue behind these, here and at the meta servers.
constexpr size_t kMaxKeysAtOnce = 4 * kMaxKeysPerLookup;
constexpr size_t kAttributeBytesPerTurn = 4 * kMiB;

PlacementPtr Cached(Context& context, const std::string& key, StatOptions options, Time now) {
  if (!options.accept_expired) return nullptr;
  PlacementPtr cached = context.resolver.Cached(key, now);
  return cached && options.fail_fast && cached->holders_down ? nullptr : cached;
}

ObjectInfo InfoOf(const Placement& placement, std::string owner) {
  return {placement.manifest->size(), placement.version, placement.Holders(),
          std::string(placement.manifest->attributes()), std::move(owner)};
}

}  // namespace

void StatOperation::AnswerFromCache(Context& context, std::string_view name_space,
                                    const std::vector<std::string>& keys, StatOptions options, Time now,
                                    Results& results) {
  for (size_t i = 0, bytes = 0; i < std::min(keys.size(), kMaxKeysAtOnce) && bytes < kAttributeBytesPerTurn;
       ++i) {
    if (const Result<std::string> key = QualifiedKey(name_space, keys[i]); !key.ok()) {
      results[i] = key.status();
    } else if (const PlacementPtr cached = Cached(context, *key, options, now)) {
      results[i] = InfoOf(*cached, "");
      bytes += results[i]->attributes.size();
    }
  }
}

StatOperation::StatOperation(Context& context, std::string_view name_space, std::vector<std::string> keys,
                             StatOptions options, Time began, CallPtr<Results> call)
    : context_(context),
      name_space_(name_space),
      keys_(std::move(keys)),
      options_(options),
      began_(began),
      call_(std::move(call)) {}

void StatOperation::Start() {
  next_turn_ = loop().NewTimer();
  TakeTurn();
}

void StatOperation::TakeTurn() {
  std::vector<Resolver::Request> lookups;
  while (begun_ < keys_.size() && waiting_ < kMaxKeysAtOnce) Begin(keys_[begun_], lookups);
  if (!lookups.empty()) context_.resolver.Resolve(std::move(lookups));
  TakeAnswers();
  bool all_begun = begun_ == keys_.size();
  if (all_begun && waiting_ == 0) return Finish();
  if (!answers_.empty() || (!all_begun && waiting_ < kMaxKeysAtOnce)) TakeTurnSoon();
}

void StatOperation::TakeAnswers() {
  size_t enough = attribute_bytes_ + kAttributeBytesPerTurn;
  for (; !answers_.empty() && attribute_bytes_ < enough; answers_.pop_front()) {
    const auto& [index, placement] = answers_.front();
    Result<ObjectInfo> result = placement.ok() ? Describe(keys_[index], **placement) : placement.status();
    call_->Update([&](Results& results) { results[index] = std::move(result); });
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
  return InfoOf(placement, owner != nullptr ? owner->address() : "");
}

void StatOperation::TakeTurnSoon() {
  if (!next_turn_->pending()) next_turn_->Set(loop().Now(), [this] { TakeTurn(); });
}

void StatOperation::Begin(std::string_view key, std::vector<Resolver::Request>& lookups) {
  size_t index = begun_++;
  ++waiting_;
  Result<std::string> qualified = QualifiedKey(name_space_, key);
  if (!qualified.ok()) {
    answers_.emplace_back(index, qualified.status());
    return;
  }
  if (PlacementPtr cached = Cached(context_, *qualified, options_, began_)) {
    answers_.emplace_back(index, std::move(cached));
    return;
  }
  lookups.push_back({std::move(*qualified), began_, began_ + options_.timeout, /*fresh=*/true, &loop(),
                     lifetime_.Guard([this, index](Result<PlacementPtr> found) {
                       answers_.emplace_back(index, std::move(found));
                       TakeTurnSoon();
                     }),
                     options_.fail_fast, /*certain=*/!options_.accept_expired});
}

void StatOperation::End(Status status) {
  Fail(*call_, status);
  Finish();
}

}  // namespace rangewell::client
