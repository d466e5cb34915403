// Where the bytes of one answer come from: a replica in memory or on a drive, or a relay.
#pragma once

#include "base/recycling.h"
#include "node/relay/relay.h"
#include "node/storage_names.h"
#include "storage/disk/disk_copy.h"

namespace rangewell::node {

// Is given the spans of a SpanWalk in order, and keeps their memory from being reused.
class SpanSource : public Recycled {
 public:
  static std::unique_ptr<SpanSource> Of(ObjectRef replica);
  static std::unique_ptr<SpanSource> Of(std::shared_ptr<Relay> relay, Relay::Supply supply);
  static std::unique_ptr<SpanSource> Of(const storage::DiskRef& copy, std::span<const Extent> extents);
  virtual ~SpanSource() = default;

  virtual const Parts& parts() const = 0;
  // As PagedBytes has it.
  virtual bool MayLend() const = 0;
  // A hint that these bytes will soon be added.
  virtual void Expect(const Extent&) const {}
  // For a span whose part is ready. The result is its residue, if it needs one.
  virtual uint32_t Add(const Span& span, io::BufferList& buffers) = 0;
  // How many unsent bytes it may have to read for one residue, if that is many.
  virtual uint64_t residue_cost() const { return 0; }

  // A relay's bytes, or a drive's, may still be on their way. If it is `ended`, they will not come.
  virtual bool ready(size_t /*part*/) const { return true; }
  virtual bool ended() const { return false; }
  virtual void WhenReady(size_t /*part*/, io::Loop& loop, io::Callback callback) {
    loop.Post(std::move(callback));
  }
};

}  // namespace rangewell::node
