#include "transport/tcp/tcp_transport.h"

#include "wire/fields.h"
#include "base/trial.h"

namespace rangewell::transport {

Transport::Progress TcpTransport::Receive(IncomingChunk& chunk) {
  if (chunk.complete()) return AwaitConfirmation(chunk);
  if (!chunk.BeginStep()) return chunk.revoked() ? Progress::kRevoked : Progress::kWait;
  const io::Moved moved = chunk.ReadFrom(stream_);
  if (moved.bytes == 0) return moved.closed ? Progress::kBroken : Progress::kWait;
  if (chunk.revoked()) return Progress::kRevoked;
  const size_t mark = Knob(LOWAT, 0) * kKiB;
  stream_.WakeOnlyFor(mark > 0 && !chunk.ended() && chunk.least_to_come() >= mark ? mark : 1);
  // Even a failed check waits to be confirmed, since it may only mean that the node has hung up.
  const bool lent = chunk.header() && chunk.header()->to_be_confirmed();
  if (lent && chunk.complete()) {
    writer_.Add(wire::AckMessage(chunk.bytes(), stream_.socket().since_arrival()));
    return Progress::kWait;
  }
  if (!lent) chunk.Vouch();
  if (chunk.ended() || chunk.damaged_part()) return Progress::kEnded;
  return chunk.wanted() == 0 ? Progress::kMore : Progress::kWait;
}

Transport::Progress TcpTransport::AwaitConfirmation(IncomingChunk& chunk) {
  wire::Message message;
  const wire::Progress progress = reader_.Next(stream_, message);
  if (progress == wire::Progress::kWait) return Progress::kWait;
  if (progress == wire::Progress::kFailed || !message.has_response() ||
      message.response().answer() != wire::OK)
    return Progress::kBroken;
  chunk.Vouch();
  return Progress::kEnded;
}

}  // namespace rangewell::transport
