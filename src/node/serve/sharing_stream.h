// The node's end of a connection that shares memory. transport/shm/record_stream.h describes it.
#pragma once

#include <map>
#include <optional>

#include "io/memory/shared_memory.h"
#include "node/serve/sharing.h"
#include "transport/shm/record_stream.h"
#include "wire/requests.h"

namespace rangewell::node {

class SharingStream final : public transport::RecordStream {
 public:
  // `peer` is part of `inner`.
  SharingStream(io::Loop& loop, std::unique_ptr<io::Stream> inner, const wire::Principal& peer,
                Sharing& sharing)
      : RecordStream(loop, std::move(inner)), peer_(peer), sharing_(sharing) {}

  ~SharingStream() override;

  io::Moved Write(std::span<const iovec> from) override;
  io::Lending HowToLend(uint64_t bytes, size_t runs) const override;
  // Of buffers that lie in the arena it sends only the place, and hands the peer their slabs for good.
  io::Moved Lend(std::span<const iovec> from) override;

 private:
  ConstBuffer Handle(const transport::StreamRecord& record) override;
  void Consumed(size_t bytes) override;
  bool HandOver(const Arena::SharedSlab& slab);
  void OfferRing();
  void Credit();
  bool ChargeForDescriptor();
  bool HasSentAll();

  const wire::Principal& peer_;
  Sharing& sharing_;
  std::map<size_t, uint64_t> handed_over_;  // For each slab's index, its serial number then.
  Budget::Reservation unsent_descriptors_;
  size_t attached_ = 0;  // In this Lend.

  bool ring_asked_for_ = false;
  Budget::Reservation ring_reservation_;
  std::optional<io::MappedRange> ring_;
  size_t uncredited_ = 0;
};

}  // namespace rangewell::node
