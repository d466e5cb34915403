#include "transport/shm/shm_transport.h"

namespace rangewell::transport {

Transport::Progress ShmTransport::Receive(IncomingChunk& chunk) {
  if (!chunk.BeginStep()) return chunk.revoked() ? Progress::kRevoked : Progress::kWait;
  chunk.wants_one_copy() ? void(chunk.ReadFrom(stream_)) : AbsorbInPlace(chunk);
  if (chunk.revoked()) return Progress::kRevoked;
  if (stream_.failed()) return Progress::kBroken;
  chunk.Vouch();
  if (chunk.ended() || chunk.damaged_part()) return Progress::kEnded;
  return chunk.wanted() == 0 ? Progress::kMore : Progress::kWait;
}

void ShmTransport::AbsorbInPlace(IncomingChunk& chunk) {
  bool by_reference = false;
  do {
    const MappingStream::InPlace some = stream_.ReadInPlace(chunk.wanted());
    if (some.bytes.empty()) break;
    chunk.Absorb(some.bytes, some.mapping);
    by_reference |= some.mapping != nullptr;
  } while (chunk.wanted() > 0 && stream_.HasInput() && !chunk.revoked());
  if (by_reference) stream_.FailIfReferencesEnded();
}

OutgoingObject::Step ShmTransport::Send(OutgoingObject& object, size_t most) {
  using Step = OutgoingObject::Step;
  const Buffer room = writer_.queued() == 0 && !getenv("RW_NO_INPLACE") ? stream_.RoomInRing() : Buffer();
  if (room.empty()) return object.Write(stream_, writer_, most);
  const size_t copied = object.CopyTo(room.first(std::min(room.size(), most)));
  if (copied == 0) return Step::kRevoked;
  return stream_.WroteInRing(copied).closed ? Step::kBroken : Step::kWait;
}

}  // namespace rangewell::transport
