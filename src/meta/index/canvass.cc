#include "meta/index/canvass.h"

namespace rangewell::meta {
namespace {

constexpr Duration kShortestPause = 20ms;
constexpr Duration kPausePerNode = 500us;
constexpr size_t kMaxQuestionBytes = 8 * kKiB;
constexpr Duration kAskAgainAfter = 100ms;
constexpr Duration kKeepFor = 2s;  // With the pace, this bounds the memory.

}  // namespace

bool Canvass::Lookup(const std::string& key, wire::Placement& placement) {
  Want(key);
  return found_.Suggest(key, roster_, placement);
}

void Canvass::Want(const std::string& key) {
  if (question_.lookup().keys_size() == kMaxKeysPerLookup || question_bytes_ >= kMaxQuestionBytes) return;
  const Time now = loop_.Now();
  Entry* entry = found_.Find(key);
  if (entry != nullptr && now < entry->last_used + kAskAgainAfter) return;
  if (entry == nullptr) entry = forget_at_.emplace_back(now + kKeepFor, &found_.Add(key)).second;
  entry->last_used = now;
  question_.mutable_lookup()->add_keys()->set_key(key);
  question_bytes_ += key.size();
  if (!ask_timer_->pending()) ask_timer_->Set(std::max(now, next_question_), [this] { Ask(); });
  if (!forget_timer_->pending()) ForgetOld();
}

void Canvass::Ask() {
  for (const NodeInfo& node : roster_.nodes()) {
    if (node.up() && !node.backlogged()) node.channel->Send(question_);
  }
  question_.Clear();
  question_bytes_ = 0;
  next_question_ = loop_.Now() + Pause();
}

Duration Canvass::Pause() const {
  return std::max(kShortestPause, kPausePerNode * static_cast<int64_t>(roster_.count_up()));
}

bool Canvass::Awaits(const std::string& key) const {
  const Entry* entry = found_.Find(key);
  const Time oldest = loop_.Now() + kKeepFor - Pause() - kAskAgainAfter;
  for (auto asked = forget_at_.rbegin(); asked != forget_at_.rend() && asked->first > oldest; ++asked) {
    if (asked->second == entry) return true;
  }
  return false;
}

void Canvass::TakeReport(NodeId holder, const wire::Inventory::Item& item) {
  if (Entry* entry = found_.Find(item.key())) NoteHolder(*entry, holder, item);
}

void Canvass::ForgetOld() {
  for (; !forget_at_.empty() && forget_at_.front().first <= loop_.Now(); forget_at_.pop_front())
    found_.Erase(*forget_at_.front().second);
  if (!forget_at_.empty()) forget_timer_->Set(forget_at_.front().first, [this] { ForgetOld(); });
}

}  // namespace rangewell::meta
