#include "meta/index/packed_entry.h"

#include <cstring>
#include <type_traits>

namespace rangewell::meta {
namespace {

constexpr size_t kMaxPackedBytes = 2 * kKiB;

static_assert(sizeof(Entry) == sizeof(EntryState) + 2 * sizeof(std::string) + sizeof(Entry::manifest_charge) +
                                   sizeof(Entry::copies) + sizeof(Entry::replica_set) +
                                   sizeof(Entry::in_agenda) + sizeof(Entry::repair_ticket),
              "packing would lose the new member: put it in EntryState, or pack it here");

template <typename T>
using BytesOf = std::array<uint8_t, sizeof(T)>;

template <typename T>
const BytesOf<T>& Blank() {
  static_assert(std::is_trivially_copyable_v<T>);
  static const BytesOf<T> blank = [] {
    static const T value{};
    BytesOf<T> bytes{};
    std::memcpy(bytes.data(), &value, sizeof value);
    return bytes;
  }();
  return blank;
}

template <typename T>
constexpr size_t kMostSqueezed = sizeof(T) + (sizeof(T) + 7) / 8;

// For each eight bytes, a mask of those that differ from the blank's, and then those bytes.
template <typename T>
char* Squeeze(const T& value, char* out) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(&value);
  const BytesOf<T>& blank = Blank<T>();
  for (size_t first = 0; first < sizeof(T); first += 8) {
    char* const mask_at = out++;
    unsigned mask = 0;
    for (size_t i = first; i < std::min(first + 8, sizeof(T)); ++i) {
      const unsigned differs = bytes[i] != blank[i] ? 1 : 0;
      *out = static_cast<char>(bytes[i]);
      out += differs;
      mask |= differs << (i - first);
    }
    *mask_at = static_cast<char>(mask);
  }
  return out;
}

template <typename T>
T Expand(const char*& in) {
  BytesOf<T> bytes = Blank<T>();
  for (size_t first = 0; first < sizeof(T); first += 8) {
    for (unsigned mask = static_cast<uint8_t>(*in++); mask != 0; mask &= mask - 1)
      bytes[first + std::countr_zero(mask)] = *in++;
  }
  return std::bit_cast<T>(bytes);
}

}  // namespace

PackedEntry::Ptr PackedEntry::Of(const Entry& entry) {
  const size_t set_bytes = entry.replica_set.size() * sizeof(Incarnation);
  const size_t most = entry.key.size() + entry.manifest.size() + set_bytes + kMostSqueezed<EntryState> +
                      entry.copies.size() * kMostSqueezed<Copy>;
  static_assert(kMaxPackedBytes / sizeof(Incarnation) <= UINT8_MAX + 1, "the counts must fit");
  if (entry.phase != Entry::kLive || entry.in_agenda.is_linked() || entry.repair_ticket ||
      entry.manifest_charge || most > kMaxPackedBytes)
    return nullptr;

  std::array<char, kMaxPackedBytes> scratch;  // NOLINT(*-member-init): only what is written is kept.
  char* end = std::ranges::copy(entry.key, scratch.data()).out;
  end = std::ranges::copy(entry.manifest, end).out;
  end = std::copy_n(reinterpret_cast<const char*>(entry.replica_set.data()), set_bytes, end);
  end = Squeeze<EntryState>(entry, end);
  for (const Copy& copy : entry.copies) end = Squeeze(copy, end);

  const size_t size = end - scratch.data();
  Ptr packed(new (::operator new(sizeof(PackedEntry) + size)) PackedEntry());
  packed->key_size_ = entry.key.size();
  packed->manifest_size_ = entry.manifest.size();
  packed->copies_ = entry.copies.size();
  packed->members_ = entry.replica_set.size();
  std::memcpy(const_cast<char*>(packed->bytes()), scratch.data(), size);
  return packed;
}

void PackedEntry::UnpackInto(Entry& entry) const {
  entry.key = key();
  const char* in = bytes() + key_size_;
  entry.manifest.assign(in, manifest_size_);
  in += manifest_size_;
  entry.replica_set.resize(members_);
  std::memcpy(entry.replica_set.data(), in, members_ * sizeof(Incarnation));
  in += members_ * sizeof(Incarnation);
  static_cast<EntryState&>(entry) = Expand<EntryState>(in);
  entry.copies.resize(copies_);
  for (Copy& copy : entry.copies) copy = Expand<Copy>(in);
}

}  // namespace rangewell::meta
