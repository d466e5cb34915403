#include "transport/tcp/tcp_transport.h"

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::transport {
namespace {

// A reader that keeps up would be woken for every packet, which costs the sender as much as sending it. Only
// a fast path is asked for a chunk as large as this.
constexpr size_t kBytesPerWaking = 512 * kKiB;

size_t BytesWorthWakingFor(const IncomingChunk& chunk) {
  const bool flowing = chunk.header() && !chunk.header()->filling();
  return flowing && chunk.least_to_come() >= kBytesPerWaking ? kBytesPerWaking : 1;
}

}  // namespace

Transport::Progress TcpTransport::Receive(IncomingChunk& chunk) {
  if (chunk.complete()) return AwaitConfirmation(chunk);
  if (!chunk.BeginStep()) return chunk.revoked() ? Progress::kRevoked : Progress::kWait;
  const io::Moved moved = chunk.ReadFrom(stream_);
  if (moved.bytes == 0) return moved.closed ? Progress::kBroken : Progress::kWait;
  if (chunk.revoked()) return Progress::kRevoked;
  stream_.WakeOnlyFor(BytesWorthWakingFor(chunk));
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
