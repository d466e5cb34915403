#include "storage/memory/stored_object.h"

#include "base/check.h"
#include "base/crc.h"
#include "base/limits.h"

namespace rangewell::storage {
namespace {

// An extent's residue costs reading about one mark's worth of bytes. A small object has short extents, which
// would otherwise cost more beside them than in them.
// In a large one, fewer marks make a write cheaper, since each takes a call to checksum its bytes.
int MarkShift(uint64_t size) { return size < 1 * kMiB ? 8 : size < 16 * kMiB ? 10 : 12; }

}  // namespace

StoredObject::StoredObject(std::shared_ptr<Arena> arena, std::span<const PageRun> runs, uint64_t size,
                           std::string name_space)
    : PagedBytes(std::move(arena), runs, size),
      name_space_(std::move(name_space)),
      parts_(size),
      mark_shift_(MarkShift(size)),
      marks_(std::make_unique_for_overwrite<uint32_t[]>((size >> mark_shift_) + 1)) {}

// Nothing is worked out afresh, so that any damage still shows.
ObjectRef StoredObject::HeirOf(const ObjectRef& object) {
  ObjectRef heir =
      std::make_shared<StoredObject>(object->arena(), PageRuns(), object->size(), object->name_space_);
  heir->SetTables(object->marks(), object->manifest_, object->manifest_checksum_);
  heir->predecessor_ = object;
  return heir;
}

void StoredObject::SetTables(std::span<const uint32_t> marks, Manifest::Ptr manifest,
                             uint32_t manifest_checksum) {
  RW_CHECK(marks.size() == this->marks().size());
  std::ranges::copy(marks, marks_.get());
  manifest_ = std::move(manifest);
  manifest_checksum_ = manifest_checksum;
}

bool StoredObject::viewed() const {
  const auto predecessor = predecessor_.lock();
  return views > 0 || (predecessor && predecessor->views > 0);
}

size_t StoredObject::Overhead() const {
  constexpr size_t kHeadersAndManifest = 192;
  return sizeof(StoredObject) + kHeadersAndManifest + (bytes_with_pages() >> mark_shift_) * sizeof(uint32_t) +
         runs().size() * (sizeof(PageRun) + sizeof(uint32_t));
}

uint32_t StoredObject::Mark(size_t part) {
  NoteFilled(parts_.Begin(part));
  uint32_t state = crc::kStart;
  for (uint64_t offset = parts_.Begin(part), end = parts_.End(part); offset < end; offset += mark_bytes()) {
    state = marks_[offset >> mark_shift_] = Extend(state, offset, std::min(end, offset + mark_bytes()));
  }
  return ~state;
}

void StoredObject::set_manifest(Manifest::Ptr manifest) {
  manifest_ = std::move(manifest);
  manifest_checksum_ = ChecksumOf(*manifest_);
}

bool StoredObject::ManifestIntact() const { return manifest_checksum_ == ChecksumOf(*manifest_); }

bool StoredObject::Intact(size_t part) const {
  uint32_t state = crc::kStart;
  for (uint64_t offset = parts_.Begin(part), end = parts_.End(part); offset < end; offset += mark_bytes()) {
    state = Extend(state, offset, std::min(end, offset + mark_bytes()));
    if (state != marks_[offset >> mark_shift_]) return false;
  }
  return ~state == manifest_->checksum(part);
}

}  // namespace rangewell::storage
