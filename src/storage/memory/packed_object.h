// A small object that nobody is using, in the least memory from which its StoredObject can be made again.
#pragma once

#include <memory>

#include "storage/memory/stored_object.h"

namespace rangewell::storage {

// What a MemoryTier keeps for a replica.
struct MemoryCopy {
  const bool packed;
};

// Its runs, marks, checksums and attributes follow it in one allocation. Nothing is worked out afresh on the
// way in or out, so that any damage still shows.
class PackedObject : public MemoryCopy {
 public:
  using Ptr = std::unique_ptr<PackedObject>;

  // For a complete object: the bytes that it would take, or nothing if it is too large to be worth packing.
  static std::optional<size_t> SizeFor(const StoredObject& object);
  // Takes the object's pages, which it does not free by itself.
  static Ptr Pack(StoredObject& object);
  // The result owns the pages.
  ObjectRef Unpack(std::shared_ptr<Arena> arena, std::string_view name_space, uint64_t size) const;

  std::span<const PageRun> runs() const { return {reinterpret_cast<const PageRun*>(this + 1), run_count_}; }

  // Pack allocates more than sizeof, so the size must not be passed on.
  static void* operator new(size_t bytes) { return ::operator new(bytes); }
  static void operator delete(void* memory) { ::operator delete(memory); }

 private:
  explicit PackedObject(const StoredObject& object);

  const uint8_t run_count_;
  const uint16_t attribute_bytes_;
  const uint32_t manifest_checksum_;
};

}  // namespace rangewell::storage
