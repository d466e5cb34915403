// An entry at rest: one block, which has its key and only those bytes in which it differs from a blank entry.
// So a mirror pays nothing for what only an owner knows.
#pragma once

#include <memory>
#include <string_view>

#include "meta/index/entry.h"

namespace rangewell::meta {

class PackedEntry {
 public:
  struct Free {
    void operator()(PackedEntry* packed) const { ::operator delete(packed); }
  };
  using Ptr = std::unique_ptr<PackedEntry, Free>;

  // Null if something may refer to the entry by its address, or it is so large that packing would gain
  // little.
  static Ptr Of(const Entry& entry);

  std::string_view key() const { return {bytes(), key_size_}; }
  // `entry` is new, or has only been unpacked into.
  void UnpackInto(Entry& entry) const;

 private:
  PackedEntry() = default;

  const char* bytes() const { return reinterpret_cast<const char*>(this + 1); }

  uint16_t key_size_ = 0;
  uint16_t manifest_size_ = 0;
  uint8_t copies_ = 0;
  uint8_t members_ = 0;  // Of its replica set.
};

}  // namespace rangewell::meta
