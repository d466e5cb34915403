#include "meta/index/index.h"

#include "base/check.h"
#include "wire/fields.h"

namespace rangewell::meta {

Entry* Index::Find(std::string_view key) const {
  const auto found = entries_.find(Wanted(key));
  return found != entries_.end() ? found->entry.get() : nullptr;
}

Index::Entries::const_iterator Index::After(const std::optional<std::string>& key) const {
  return key ? entries_.upper_bound(Wanted(*key)) : entries_.begin();
}

Entry* Index::Next(const std::optional<std::string>& key) const {
  const auto found = After(key);
  return found != entries_.end() ? found->entry.get() : nullptr;
}

Entry* Index::Seek(uint64_t hash, std::string_view key) const {
  const auto found = entries_.lower_bound(Wanted(hash, key));
  return found != entries_.end() ? found->entry.get() : nullptr;
}

Entry& Index::Add(const std::string& key) {
  auto entry = std::make_unique<Entry>();
  entry->key = key;
  entry->serial = ++last_serial_;
  const auto [place, added] = entries_.insert(Slot{StableHash(key), std::move(entry)});
  RW_CHECK(added);
  return *place->entry;
}

void Index::Erase(Entry& entry) { entries_.erase(entries_.find(Wanted(entry.key))); }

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
