#include "meta/log/prefixes.h"

#include <cstring>

#include "base/digest.h"
#include "base/ids.h"

namespace rangewell::meta {
namespace {

void CountDown(auto& counts, const auto& key) {
  const auto found = counts.find(key);
  if (--found->second == 0) counts.erase(found);
}

}  // namespace

// Nobody can find another name with the same hash, and so remove another namespace's object.
KeyHash HashOfName(std::string_view name) {
  const std::string digest = DigestOf(name);
  KeyHash hash;
  std::memcpy(&hash.first, digest.data(), sizeof hash.first);
  std::memcpy(&hash.second, digest.data() + sizeof hash.first, sizeof hash.second);
  return hash;
}

std::string_view NamespacePrefixOf(std::string_view key) {
  return key.substr(0, NamespaceOf(key).size() + 1);
}

std::string_view FolderOf(std::string_view key) {
  const std::string_view name_space = NamespacePrefixOf(key);
  const size_t slash = key.find('/', name_space.size());
  return slash != std::string_view::npos ? key.substr(0, slash + 1) : name_space;
}

std::string NameOfClear(std::string_view prefix) {
  return std::string(prefix == NamespacePrefixOf(prefix) ? "" : "/").append(prefix);
}

std::string_view Prefixes::InName(std::string_view name) {
  return name.starts_with('/') ? name.substr(1) : "";
}

// Once receipts may depend on a tombstone, they depend on any later one that takes its place.
void Prefixes::Note(const KeyHash& hash, const Prefix& prefix) {
  const auto [noted, added] = by_hash_.try_emplace(hash, Noted{prefix.name_space(), 0, prefix.bytes()});
  if (added) ++lengths_[{prefix.name_space(), prefix.bytes()}];
  if (noted->second.folder != 0 || prefix.folder() == 0) return;
  noted->second.folder = prefix.folder();
  if (prefix.folder() != hash.first) ++guests_[prefix.folder()];
}

void Prefixes::Erase(const KeyHash& hash) {
  const auto found = by_hash_.find(hash);
  if (found == by_hash_.end()) return;
  const Noted& noted = found->second;
  CountDown(lengths_, std::pair(noted.name_space, noted.bytes));
  if (noted.folder != 0 && noted.folder != hash.first) CountDown(guests_, noted.folder);
  by_hash_.erase(found);
}

std::optional<Prefixes::Prefix> Prefixes::Find(const KeyHash& hash) const {
  const auto found = by_hash_.find(hash);
  if (found == by_hash_.end()) return std::nullopt;
  Prefix prefix;
  prefix.set_bytes(found->second.bytes);
  prefix.set_name_space(found->second.name_space);
  prefix.set_folder(found->second.folder);
  return prefix;
}

bool Prefixes::Any(uint64_t name_space, std::string_view key, absl::FunctionRef<bool(KeyHash)> ends) const {
  const auto end = lengths_.upper_bound({name_space, static_cast<uint32_t>(key.size())});
  return std::any_of(lengths_.lower_bound({name_space, 0}), end, [&](const auto& length) {
    return ends(HashOfName(NameOfClear(key.substr(0, length.first.second))));
  });
}

size_t Prefixes::CountGuests(absl::FunctionRef<bool(uint64_t)> kept) const {
  size_t count = 0;
  for (const auto& [folder, guests] : guests_) count += kept(folder) ? guests : 0;
  return count;
}

}  // namespace rangewell::meta
