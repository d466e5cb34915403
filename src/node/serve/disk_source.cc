#include "node/serve/span_source.h"
#include "storage/disk/disk_read.h"

namespace rangewell::node {
namespace {

// Spans come in order, so the part that is asked about never matters before the next one's is here.
class DiskSource final : public SpanSource {
 public:
  DiskSource(const storage::DiskRef& copy, std::vector<Extent> extents)
      : parts_(copy->manifest->parts()), read_(copy, std::move(extents)) {}

  const Parts& parts() const override { return parts_; }
  bool MayLend() const override { return false; }
  bool ready(size_t /*part*/) const override { return read_.ready(); }
  bool ended() const override { return read_.failed(); }

  uint32_t Add(const Span& /*span*/, io::BufferList& buffers) override {
    const auto [bytes, residue] = read_.Next();
    buffers.Add(bytes.data(), bytes.size());
    return residue;
  }

  // All that was added has been sent by now.
  void WhenReady(size_t /*part*/, io::Loop& loop, io::Callback callback) override {
    read_.Release();
    read_.WhenReady([&loop, callback = std::move(callback)] { loop.Post(callback); });
  }

 private:
  const Parts parts_;
  storage::DiskRead read_;
};

}  // namespace

std::unique_ptr<SpanSource> SpanSource::Of(const storage::DiskRef& copy, std::span<const Extent> extents) {
  return std::make_unique<DiskSource>(copy, std::vector(extents.begin(), extents.end()));
}

}  // namespace rangewell::node
