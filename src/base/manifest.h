// What a reader needs to check an object: its size, a CRC32C for each part, and its attributes.
#pragma once

#include <array>
#include <cstring>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/parts.h"
#include "rangewell/types.h"

namespace rangewell {

// Immutable, and kept in the form in which it travels, since servers mostly pass it on.
class Manifest {
 public:
  using Ptr = std::shared_ptr<const Manifest>;

  static Ptr Make(uint64_t size, std::span<const uint32_t> checksums, std::string_view attributes);
  static Ptr Parse(std::string bytes);  // Null if malformed.
  static Ptr ParseIfDigest(std::string bytes, std::string_view digest) {
    Ptr manifest = Parse(std::move(bytes));
    return manifest && manifest->Digest() == digest ? manifest : nullptr;
  }

  const std::string& bytes() const { return bytes_; }
  const Parts& parts() const { return parts_; }
  uint64_t size() const { return parts_.object_size(); }
  std::string_view attributes() const { return std::string_view(bytes_).substr(OffsetOf(parts_.count())); }

  uint32_t checksum(size_t part) const {
    uint32_t value = 0;
    std::memcpy(&value, bytes_.data() + OffsetOf(part), sizeof value);
    return value;
  }

  // 16 bytes of its SHA-256. The ledger keeps this, so a manifest can be taken from anyone.
  std::string Digest() const;

 private:
  Manifest(std::string bytes, uint64_t size) : bytes_(std::move(bytes)), parts_(size) {}
  static size_t OffsetOf(size_t part) { return sizeof(uint64_t) + part * sizeof(uint32_t); }

  std::string bytes_;
  Parts parts_;
};

// Computes the checksums of an object that is given in pieces, a stretch at a time, so that a writer can
// checksum bytes just before it sends them and fetch them from memory only once. Several threads may use it.
class ManifestBuilder {
 public:
  // `data` outlives the builder.
  ManifestBuilder(std::span<const ConstBuffer> data, uint64_t size, std::string attributes);

  // Does nothing if another thread is at it, so threads that send the same bytes share the work.
  void AdvanceTo(uint64_t offset);
  // The same up to the end of `copy`, which is of the bytes from `offset` on, without reading the data.
  // False, and nothing is done, if some bytes before it are not yet checksummed.
  bool AdvanceThrough(uint64_t offset, ConstBuffer copy);
  const Manifest::Ptr& Finish();

 private:
  void Checksum(uint64_t end, const std::byte* copy_end = nullptr);

  std::mutex mutex_;
  std::span<const ConstBuffer> data_;  // What is not yet checksummed, but for `taken_` bytes of the first.
  size_t taken_ = 0;
  Parts parts_;
  std::string attributes_;
  uint64_t position_ = 0;
  uint32_t state_;
  std::vector<uint32_t> checksums_;
  Manifest::Ptr manifest_;
};

}  // namespace rangewell
