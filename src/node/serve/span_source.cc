#include "node/serve/span_source.h"

#include "storage/memory/object_cursor.h"

namespace rangewell::node {
namespace {

class ReplicaSource final : public SpanSource {
 public:
  explicit ReplicaSource(ObjectRef replica) : replica_(std::move(replica)) {}

  const Parts& parts() const override { return replica_->parts(); }
  bool MayLend() const override { return replica_->MayLend(); }
  void Expect(const Extent& extent) const override { ahead_.PrefetchEdges(extent); }

  uint32_t Add(const Span& span, io::BufferList& buffers) override {
    bytes_.ForEachBuffer(span.offset, span.offset + span.length,
                         [&](ConstBuffer bytes) { buffers.Add(bytes.data(), bytes.size()); });
    return residues_.Add(span);
  }

 private:
  const ObjectRef replica_;
  const storage::ObjectCursor ahead_{*replica_};
  const storage::ObjectCursor bytes_{*replica_};
  storage::ResidueMaker residues_{*replica_};
};

class RelaySource final : public SpanSource {
 public:
  RelaySource(std::shared_ptr<Relay> relay, Relay::Supply supply)
      : relay_(std::move(relay)), supply_(std::move(supply)) {}

  const Parts& parts() const override { return relay_->parts(); }
  uint64_t residue_cost() const override { return parts().part_size(); }
  bool ready(size_t part) const override { return supply_.PartialCopyFor(part).ready(part); }
  bool ended() const override { return relay_->ended(); }

  bool MayLend() const override {
    return std::ranges::all_of(supply_.stretches,
                               [](const auto& stretch) { return stretch.partial_copy->MayLend(); });
  }

  uint32_t Add(const Span& span, io::BufferList& buffers) override {
    if (!reader_) reader_.emplace(supply_.PartialCopyFor(span.part), span.part);
    reader_->Add(span, buffers);
    const uint32_t residue = span.needs_residue ? reader_->Residue() : 0;
    if (span.ends_part) reader_.reset();
    return residue;
  }

  void WhenReady(size_t part, io::Loop& loop, io::Callback callback) override {
    relay_->WhenReady(supply_.PartialCopyFor(part), part, loop, std::move(callback));
  }

 private:
  const std::shared_ptr<Relay> relay_;
  const Relay::Supply supply_;
  std::optional<PartialCopy::PartReader> reader_;
};

}  // namespace

std::unique_ptr<SpanSource> SpanSource::Of(ObjectRef replica) {
  return std::make_unique<ReplicaSource>(std::move(replica));
}

std::unique_ptr<SpanSource> SpanSource::Of(std::shared_ptr<Relay> relay, Relay::Supply supply) {
  return std::make_unique<RelaySource>(std::move(relay), std::move(supply));
}

}  // namespace rangewell::node
