#include "meta/index/index.h"

#include "base/check.h"
#include "wire/fields.h"

namespace rangewell::meta {

namespace {

constexpr Duration kPackEvery = 1ms;

}  // namespace

void OpenEntries::NoteUse(OpenEntry& entry) {
  Forget(entry);
  by_use_.push_back(entry);
  if (by_use_.size() <= most_ || timer_->pending()) return;
  timer_->Set(loop_.Now() + kPackEvery, [this] { turns_.Run(tenant_, [this] { PackOldest(); }); });
}

void OpenEntries::PackOldest() {
  while (by_use_.size() > most_) {
    const OpenEntry& oldest = by_use_.front();
    by_use_.pop_front();
    oldest.index->Pack(oldest);
  }
}

void OpenEntries::Forget(OpenEntry& entry) {
  if (entry.is_linked()) by_use_.erase(by_use_.iterator_to(entry));
}

void Index::Prefetch(Entries::const_iterator& slot) const {
  constexpr size_t kCacheLine = 64;
  if (slot == entries_.end()) return;
  for (size_t line = 0; line < 3; ++line) __builtin_prefetch(slot->entry + line * kCacheLine);
  ++slot;
}

Entry* Index::Open(Entries::const_iterator slot) const {
  if (slot == entries_.end()) return nullptr;
  if (slot->is_packed()) {
    auto entry = std::make_unique<OpenEntry>();
    entry->index = this;
    slot->packed()->UnpackInto(*entry);
    Free(*slot);
    slot->entry = reinterpret_cast<char*>(entry.release());
  }
  if (open_) open_->NoteUse(*slot->open());
  return slot->open();
}

void Index::Pack(const Entry& entry) const {
  PackedEntry::Ptr packed = PackedEntry::Of(entry);
  if (!packed) return;
  const Slot& slot = *entries_.find(Wanted(entry.key));
  Free(slot);
  slot.entry = reinterpret_cast<char*>(packed.release()) + 1;
}

void Index::Free(const Slot& slot) const {
  if (slot.is_packed()) return PackedEntry::Free()(slot.packed());
  if (open_) open_->Forget(*slot.open());
  delete slot.open();
}

Entry* Index::Find(std::string_view key) const { return Open(entries_.find(Wanted(key))); }

Index::Entries::const_iterator Index::After(const std::optional<std::string>& key) const {
  return key ? entries_.upper_bound(Wanted(*key)) : entries_.begin();
}

Entry* Index::Next(const std::optional<std::string>& key) const { return Open(After(key)); }

Entry* Index::Seek(uint64_t hash, std::string_view key) const {
  return Open(entries_.lower_bound(Wanted(hash, key)));
}

Entry& Index::Add(const std::string& key) {
  auto entry = std::make_unique<OpenEntry>();
  entry->index = this;
  entry->key = key;
  entry->serial = ++last_serial_;
  const auto [slot, added] = entries_.insert(Slot{StableHash(key), reinterpret_cast<char*>(entry.release())});
  RW_CHECK(added);
  return *Open(slot);
}

void Index::Erase(Entry& entry) {
  const auto found = entries_.find(Wanted(entry.key));
  const Slot slot = *found;
  entries_.erase(found);
  Free(slot);
}

void Index::EraseSome(size_t most) {
  auto end = entries_.begin();
  for (; end != entries_.end() && most > 0; ++end, --most) Free(*end);
  entries_.erase(entries_.begin(), end);
}

void Index::SetKnown(NodeId node, bool known) {
  if (node >= known_.size()) known_.resize(node + 1);
  known_[node] = known;
}

bool Index::Suggest(const std::string& key, Roster& roster, wire::Placement& placement) const {
  const Entry* entry = Find(key);
  if (entry == nullptr || entry->phase == Entry::kPreparing || entry->phase == Entry::kRetiring ||
      std::ranges::none_of(entry->copies, &Copy::expected))
    return false;

  placement.Clear();
  placement.set_answer(wire::OK);
  wire::SetVersion(placement.mutable_version(), entry->version);
  placement.set_digest(entry->digest.str());
  placement.set_more_holders(true);
  for (const Copy& copy : entry->copies) {
    if (!copy.expected()) continue;
    AddOnce(*placement.mutable_holders(), roster[copy.node].address());
    if (roster.IsWorthAwaiting(roster[copy.node])) placement.set_holder_restarting(true);
  }
  return true;
}

void NoteHolder(Entry& entry, NodeId holder, const wire::Inventory::Item& item) {
  const Version version = wire::VersionOf(item.version());
  if (std::exchange(entry.version, version) != version) entry.copies.clear();
  entry.digest = item.digest();
  entry.AddCopyOn(holder).state = Copy::kHeld;
}

void AddOnce(google::protobuf::RepeatedPtrField<std::string>& addresses, const std::string& address) {
  if (std::ranges::count(addresses, address) == 0) *addresses.Add() = address;
}

}  // namespace rangewell::meta
