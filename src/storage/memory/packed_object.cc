#include "storage/memory/packed_object.h"

#include <algorithm>

#include "base/limits.h"

namespace rangewell::storage {
namespace {

// Packing saves about 400 bytes, and costs a copy of the tables each time that the object is opened.
constexpr uint64_t kMaxPackedSize = 64 * kKiB;
constexpr size_t kMaxPackedAttributes = 1 * kKiB;

// All but the size, which the record has.
ConstBuffer TailOf(const Manifest& manifest) {
  return std::as_bytes(std::span(manifest.bytes())).subspan(sizeof(uint64_t));
}

}  // namespace

std::optional<size_t> PackedObject::SizeFor(const StoredObject& object) {
  if (object.size() > kMaxPackedSize || object.runs().size() > UINT8_MAX ||
      object.manifest()->attributes().size() > kMaxPackedAttributes)
    return std::nullopt;
  return sizeof(PackedObject) + object.runs().size_bytes() + object.marks().size_bytes() +
         TailOf(*object.manifest()).size();
}

PackedObject::PackedObject(const StoredObject& object)
    : MemoryCopy{.packed = true},
      run_count_(static_cast<uint8_t>(object.runs().size())),
      attribute_bytes_(static_cast<uint16_t>(object.manifest()->attributes().size())),
      manifest_checksum_(object.manifest_checksum()) {}

PackedObject::Ptr PackedObject::Pack(StoredObject& object) {
  Ptr packed(::new (operator new(*SizeFor(object))) PackedObject(object));
  auto* next = reinterpret_cast<std::byte*>(packed.get() + 1);
  for (const ConstBuffer table :
       {std::as_bytes(object.runs()), std::as_bytes(object.marks()), TailOf(*object.manifest())})
    next = std::ranges::copy(table, next).out;
  object.ReleasePages();
  return packed;
}

ObjectRef PackedObject::Unpack(std::shared_ptr<Arena> arena, std::string_view name_space,
                               uint64_t size) const {
  ObjectRef object = std::make_shared<StoredObject>(std::move(arena), runs(), size, std::string(name_space));
  const std::span marks(reinterpret_cast<const uint32_t*>(runs().data() + run_count_),
                        object->marks().size());
  const std::span checksums(marks.data() + marks.size(), object->parts().count());
  const std::string_view attributes(reinterpret_cast<const char*>(checksums.data() + checksums.size()),
                                    attribute_bytes_);
  object->SetTables(marks, Manifest::Make(size, checksums, attributes), manifest_checksum_);
  return object;
}

}  // namespace rangewell::storage
