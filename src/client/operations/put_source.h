// The bytes and checksums that a put's uploads send.
#pragma once

#include "base/limits.h"
#include "base/manifest.h"
#include "client/runtime/call.h"
#include "io/loop.h"

namespace rangewell::client {

// Whether an object travels as a transfer::SmallUpload.
inline bool IsSmallObject(uint64_t size, const std::string& attributes) {
  return size + attributes.size() <= kMaxSmallObjectBytes;
}

// It is shared, since an upload on another I/O thread may outlive its put.
class PutSource {
 public:
  // `access` is the call that lent the buffers.
  PutSource(std::vector<ConstBuffer> buffers, uint64_t size, std::string attributes,
            std::shared_ptr<Call> access)
      : buffers_(std::move(buffers)),
        size_(size),
        small_(IsSmallObject(size, attributes)),
        manifest_(buffers_, size, std::move(attributes)),
        access_(std::move(access)) {}

  // Comes before any upload. A small object is copied and checksummed here, once for all its replicas, since
  // its batch may outlive the call. False if the call has ended.
  bool Prepare(io::Loop& loop);

  uint64_t size() const { return size_; }
  bool small() const { return small_; }
  std::span<const ConstBuffer> data() const { return small_ ? std::span(&copied_, 1) : std::span(buffers_); }
  ManifestBuilder& manifest() { return manifest_; }
  Revocable* access() const { return access_.get(); }

 private:
  const std::vector<ConstBuffer> buffers_;
  const uint64_t size_;
  const bool small_;
  ManifestBuilder manifest_;
  const std::shared_ptr<Call> access_;
  std::unique_ptr<std::byte[]> copy_;
  ConstBuffer copied_;
};

}  // namespace rangewell::client
