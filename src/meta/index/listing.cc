#include "meta/index/listing.h"

#include <bit>

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// Lookups wait for one step at most.
constexpr size_t kEntriesPerStep = 256;
constexpr size_t kKeyBytesPerStep = 32 * kKiB;

// The roundest number above `low` and not above `high`. A hash itself would give away another tenant's key.
uint64_t RoundBetween(uint64_t low, uint64_t high) { return high & ~(std::bit_floor(low ^ high) - 1); }

// False if it is too soon to say whether the object exists.
bool AddIfItExists(Catalog& catalog, const Entry& entry, wire::Listing& listing) {
  if (entry.phase == Entry::kPreparing) return true;
  const uint64_t now_ms = catalog.UnixMillis();
  const Catalog::Standing standing = catalog.StandingOf(entry);
  if (standing == Catalog::Standing::kLost) return !catalog.UnheardOf(&entry).may_be_heard;
  if (standing == Catalog::Standing::kUnknown || !entry.described) return false;
  wire::Listing::Object& object = *listing.add_objects();
  object.set_key(entry.key.substr(NamespaceOf(entry.key).size() + 1));
  object.set_size(entry.size);
  if (entry.origin.expires_ms != 0) object.set_ttl_ms(std::max(entry.origin.expires_ms, now_ms + 1) - now_ms);
  return true;
}

wire::Message TooSoon() {
  return wire::ResponseMessage(wire::RETRY, "a node that may hold some of the keys has not been heard from");
}

}  // namespace

wire::Message ListObjects(Catalog& catalog, const wire::List& list) {
  if (const Catalog::Unheard unknown = catalog.UnheardOf(nullptr); unknown.awaited || unknown.may_be_heard)
    return TooSoon();
  wire::Message answer;
  wire::Listing& listing = *answer.mutable_listing();
  uint64_t hash = list.from().hash();
  std::string key = list.from().key();
  for (size_t passed = 0, bytes = 0; const Entry *entry = catalog.tenure().index()->Seek(hash, key);
       ++passed) {
    const uint64_t earlier = std::exchange(hash, StableHash(entry->key));
    const bool wanted = entry->key.starts_with(list.prefix());
    const bool enough = passed >= kEntriesPerStep || bytes >= kKeyBytesPerStep;
    if (wanted && (enough || !AddIfItExists(catalog, *catalog.Find(entry->key), listing))) {
      listing.mutable_next()->set_hash(hash);
      listing.mutable_next()->set_key(entry->key);
      return passed > 0 ? answer : TooSoon();
    }
    if (enough && hash != earlier) {
      listing.mutable_next()->set_hash(RoundBetween(earlier, hash));
      break;
    }
    // Anyone can make many keys with one hash, so those of others are skipped together.
    if (wanted) {
      bytes += key.assign(entry->key).append(1, '\0').size();
    } else if (entry->key < list.prefix()) {
      key = list.prefix();
    } else {
      key.clear();
      if (++hash == 0) break;
    }
  }
  return answer;
}

}  // namespace rangewell::meta
