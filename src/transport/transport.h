// The seam between a fetch or an upload, and the way in which bytes move between a node and this process.
//
// A fetch decides whom to ask, and for how long to wait. A transport moves the answer into an IncomingChunk,
// and says when its bytes are known to have come from memory that the node had not yet reused. tcp/ does that
// for sockets, with or without TLS, and shm/ for a node on this host.
#pragma once

#include "transport/incoming_chunk.h"
#include "transport/outgoing_object.h"

namespace rangewell::transport {

// Belongs to one connection, and takes one chunk at a time. Destroying both cancels the chunk. A transport
// writes to the caller's memory only under a CallerMemory::Use, so that says when the memory is quiet.
class Transport {
 public:
  enum class Progress {
    kMore,     // Receive may be called again at once.
    kWait,     // Call it when the connection has been flushed and is readable.
    kEnded,    // The chunk has its whole answer, which may be a refusal or damaged, or has met nonsense.
    kBroken,   // The connection has closed.
    kRevoked,  // The caller has taken its memory back.
  };

  virtual ~Transport() = default;

  // Whether a chunk may be for a view.
  virtual bool maps_memory() const = 0;
  // Takes one step of the answer to the request that the connection has sent.
  virtual Progress Receive(IncomingChunk& chunk) = 0;
  // Sends the frames that the connection has queued, and then up to `most` of the object's bytes.
  virtual OutgoingObject::Step Send(OutgoingObject& object, size_t most) = 0;
};

}  // namespace rangewell::transport
