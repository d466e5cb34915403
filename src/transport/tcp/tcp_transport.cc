#include "transport/tcp/tcp_transport.h"

namespace rangewell::transport {

Transport::Progress TcpTransport::Receive(IncomingChunk& chunk) {
  if (!chunk.BeginStep()) return chunk.revoked() ? Progress::kRevoked : Progress::kWait;
  const io::Moved moved = chunk.ReadFrom(stream_);
  if (moved.bytes == 0) return moved.closed ? Progress::kBroken : Progress::kWait;
  if (chunk.revoked()) return Progress::kRevoked;
  chunk.Vouch();
  if (chunk.ended() || chunk.damaged_part()) return Progress::kEnded;
  return chunk.wanted() == 0 ? Progress::kMore : Progress::kWait;
}

}  // namespace rangewell::transport
