#include "storage/memory/stored_object.h"

#include "base/check.h"
#include "base/crc.h"
#include "base/limits.h"

namespace rangewell::storage {
namespace {

constexpr uint64_t kLargeFrom = 1 * kMiB;

// An extent's residue costs reading about one mark's worth of bytes. A small object has short extents, which
// would otherwise cost more beside them than in them.
// In a large one, fewer marks make a write cheaper, since each takes a call to checksum its bytes.
int MarkShift(uint64_t size) { return size < kLargeFrom ? 8 : size < 16 * kMiB ? 10 : 12; }

}  // namespace

StoredObject::StoredObject(std::shared_ptr<Arena> arena, std::span<const PageRun> runs, uint64_t size,
                           std::string name_space)
    : PagedBytes(std::move(arena), runs, size),
      name_space_(std::move(name_space)),
      parts_(size),
      mark_shift_(MarkShift(size)),
      marks_(std::make_unique_for_overwrite<uint32_t[]>((size >> mark_shift_) + 1)) {}

// Nothing is worked out afresh, so that any damage still shows.
Pin StoredObject::HeirOf(const Pin& object) {
  Pin heir = std::make_shared<StoredObject>(object->arena(), PageRuns(), object->size(), object->name_space_);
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

void StoredObject::Fill(uint64_t offset, ConstBuffer bytes) {
  ForEachBuffer(offset, offset + bytes.size(), [&](Buffer room) {
    std::memcpy(room.data(), bytes.data(), room.size());
    bytes = bytes.subspan(room.size());
  });
}

uint32_t StoredObject::FillAndMark(size_t part, const std::byte* from) {
  const uint64_t begin = parts_.Begin(part);
  const uint64_t end = parts_.End(part);
  static const bool off = getenv("RW_NO_FUSE");
  if (off || size() < kLargeFrom) {
    Fill(begin, {from, end - begin});
    return Mark(part);
  }
  uint32_t state = crc::kStart;
  for (uint64_t offset = begin; offset < end;) {
    for (Buffer room = At(offset, end); !room.empty();) {
      const size_t length = std::min(room.size(), MarkAfter(offset + 1) - offset);
      state = crc::CopyAndExtend(state, {from + (offset - begin), length}, room.data(),
                                 crc::Stores::kBypassCache);
      marks_[offset >> mark_shift_] = state;
      room = room.subspan(length);
      offset += length;
    }
  }
  NoteFilled(begin);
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

void StoredObject::PrefetchEdges(const Extent& extent) const {
  constexpr size_t kCacheLine = 64;
  auto prefetch = [](Buffer bytes) {
    for (size_t i = 0; i < bytes.size(); i += kCacheLine) {
      __builtin_prefetch(&bytes[i]);
      asm volatile("");  // g++ deletes a loop that only prefetches.
    }
  };
  uint64_t next_mark = MarkAfter(extent.end());
  ForEachBuffer(MarkBefore(extent.offset), extent.offset, prefetch);
  ForEachBuffer(extent.end(), std::min(size(), next_mark), prefetch);
  __builtin_prefetch(&marks_[(next_mark >> mark_shift_) - 1]);
}

}  // namespace rangewell::storage
