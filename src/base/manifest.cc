#include "base/manifest.h"

#include "base/check.h"
#include "base/crc.h"
#include "base/digest.h"
#include "base/limits.h"

namespace rangewell {

static_assert(std::endian::native == std::endian::little, "integers are sent as they lie in memory");

Manifest::Ptr Manifest::Make(uint64_t size, std::span<const uint32_t> checksums,
                             std::string_view attributes) {
  RW_CHECK(checksums.size() == Parts(size).count());
  std::string bytes(reinterpret_cast<const char*>(&size), sizeof size);
  bytes.append(reinterpret_cast<const char*>(checksums.data()), checksums.size_bytes()).append(attributes);
  return Ptr(new Manifest(std::move(bytes), size));
}

Manifest::Ptr Manifest::Parse(std::string bytes) {
  uint64_t size = 0;
  if (bytes.size() < sizeof size) return nullptr;
  std::memcpy(&size, bytes.data(), sizeof size);
  if (size > kMaxObjectBytes) return nullptr;
  size_t fixed = OffsetOf(Parts(size).count());
  if (bytes.size() < fixed || bytes.size() - fixed > kMaxAttributeBytes) return nullptr;
  return Ptr(new Manifest(std::move(bytes), size));
}

std::string Manifest::Digest() const { return DigestOf(bytes_); }

ManifestBuilder::ManifestBuilder(std::span<const ConstBuffer> data, uint64_t size, std::string attributes)
    : data_(data), parts_(size), attributes_(std::move(attributes)), state_(crc::kStart) {}

void ManifestBuilder::AdvanceTo(uint64_t offset) {
  // What was skipped earlier is caught up with a little at a time, so that no call takes long.
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock)
    Checksum(std::min(offset, position_ + 2 * kMiB));
}

bool ManifestBuilder::AdvanceThrough(uint64_t offset, ConstBuffer copy) {
  const std::lock_guard lock(mutex_);
  if (position_ < offset) return false;
  Checksum(offset + copy.size(), copy.data() + copy.size());
  return true;
}

void ManifestBuilder::Checksum(uint64_t end, const std::byte* copy_end) {
  while (position_ < end) {
    uint64_t part_end = parts_.End(checksums_.size());
    size_t length = std::min<uint64_t>(data_.front().size() - taken_, std::min(part_end, end) - position_);
    const std::byte* bytes =
        copy_end != nullptr ? copy_end - (end - position_) : data_.front().data() + taken_;
    state_ = crc::Extend(state_, {bytes, length});
    position_ += length;
    taken_ += length;
    if (taken_ == data_.front().size()) {
      data_ = data_.subspan(1);
      taken_ = 0;
    }
    if (position_ == part_end) {
      checksums_.push_back(~state_);
      state_ = crc::kStart;
    }
  }
}

const Manifest::Ptr& ManifestBuilder::Finish() {
  const std::lock_guard lock(mutex_);
  if (!manifest_) {
    Checksum(parts_.object_size());
    manifest_ = Manifest::Make(parts_.object_size(), checksums_, attributes_);
  }
  return manifest_;
}

}  // namespace rangewell
