// The bytes of one version on one node, and the table from which residues are made.
#pragma once

#include <memory>
#include <vector>

#include "base/crc.h"
#include "base/manifest.h"
#include "base/parts.h"
#include "storage/memory/paged_bytes.h"

namespace rangewell::storage {

inline uint32_t ChecksumOf(const Manifest& manifest) {
  return crc::Extend(crc::kStart, std::as_bytes(std::span(manifest.bytes())));
}

// One thread fills a part and calls Mark on it. After that the part never changes, and any thread may read
// it.
class StoredObject : public PagedBytes {
 public:
  StoredObject(std::shared_ptr<Arena> arena, std::span<const PageRun> runs, uint64_t size,
               std::string name_space = "");

  // A complete object's like, which has no pages until they are bequeathed to it.
  static std::shared_ptr<StoredObject> HeirOf(const std::shared_ptr<StoredObject>& object);
  // Whether it is an heir, and the object that it took over from is still in use.
  bool has_predecessor() const { return !predecessor_.expired(); }

  using PagedBytes::ReleasePages;

  const std::string& name_space() const { return name_space_; }
  const Parts& parts() const { return parts_; }

  // As Arena has it.
  bool BeginLoanToKernel() const { return MayLend() && arena()->BeginLoanToKernel(name_space(), runs()); }

  // Notes the running checksum through a part that has been filled, and returns the part's checksum.
  uint32_t Mark(size_t part);

  // Whether a part's bytes and marks still agree with the manifest.
  bool Intact(size_t part) const;

  int mark_shift() const { return mark_shift_; }

  const Manifest::Ptr& manifest() const { return manifest_; }
  void set_manifest(Manifest::Ptr manifest);
  // Whether the manifest is still as it was set.
  bool ManifestIntact() const;

  // All that a complete object has beside its bytes, for making its like without working anything out afresh.
  std::span<const uint32_t> marks() const { return {marks_.get(), MarkAfter(size()) >> mark_shift_}; }
  uint32_t manifest_checksum() const { return manifest_checksum_; }
  void SetTables(std::span<const uint32_t> marks, Manifest::Ptr manifest, uint32_t manifest_checksum);

  // This rises when its memory is wanted for a put. Whoever has had an ObjectRef since before should then
  // give it up.
  uint32_t preemptions() const { return preemptions_; }
  void Preempt() { ++preemptions_; }

  // A view lasts for as long as its client likes, so evicting its object gains nothing.
  mutable std::atomic<uint32_t> views = 0;
  bool viewed() const;  // Itself, or its predecessor.

  // The memory that it takes outside the arena so far, not counting its manifest.
  size_t Overhead() const;

 private:
  uint64_t mark_bytes() const { return uint64_t{1} << mark_shift_; }
  uint64_t MarkBefore(uint64_t offset) const { return offset >> mark_shift_ << mark_shift_; }
  uint64_t MarkAfter(uint64_t offset) const { return MarkBefore(offset + mark_bytes() - 1); }

  const std::string name_space_;
  Parts parts_;
  // For every run of 2^mark_shift_ bytes, the CRC state from the start of its part to its end.
  int mark_shift_;
  std::unique_ptr<uint32_t[]> marks_;
  std::weak_ptr<const StoredObject> predecessor_;
  Manifest::Ptr manifest_;
  uint32_t manifest_checksum_ = 0;
  std::atomic<uint32_t> preemptions_ = 0;
};

// While any ObjectRef exists, the object's memory is not reused.
using ObjectRef = std::shared_ptr<StoredObject>;

}  // namespace rangewell::storage
