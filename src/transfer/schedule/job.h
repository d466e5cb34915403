// What the scheduler is told about a transfer, and what it answers. A job is one transfer of one object's
// bytes: a read, a relay's fill, a repair, or the sending of one replica.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "transfer/schedule/chunk_queue.h"

namespace rangewell::transfer {

enum class JobKind {
  kRead,    // Or a relay's fill. It is in the foreground, unless it is long and has time to spare.
  kRepair,  // These two are always in the background.
  kUpload,
};

// The call that a job belongs to. All of a call's jobs are scheduled as if they were one.
struct Call {
  Time issued;
  uint64_t bytes = 0;
};

struct JobSpec {
  bool upload() const { return kind == JobKind::kUpload; }

  std::span<const Piece> pieces;  // These three are as in ChunkQueue.
  uint64_t bytes = 0;
  uint64_t alignment = 1;
  JobKind kind = JobKind::kRead;
  std::optional<Call> call{};  // Without one, the job stands alone.
  Time deadline = kNever;
  Duration min_timeout{};  // A chunk is not overdue before it is this late.
};

// A node that may be asked for a job's chunks.
struct Provider {
  std::string_view address;
  bool local = false;  // It is on this host, so its bytes cross no link.
  int rank = 0;        // A source is used only while those of lower ranks are unhealthy.
  double weight = 1;   // Among sources that are otherwise equal, each is chosen in proportion to this.
};

// Permission to move one chunk.
struct Permit {
  uint64_t id = 0;
  std::string node;
  Chunk chunk;
  Time check_at;         // If it has not ended by then, the scheduler wants to hear how far it is.
  uint64_t outlook = 0;  // About how many bytes the job expects to ask this node for, these included.
  Duration max_delay{};  // If set, the node should decline the chunk rather than delay it by more.
  Duration distance{};   // The round trip to the node.
};

// How far a chunk has got.
struct Progress {
  uint64_t bytes = 0;
  Time last_byte;        // Or its start, if there has been none.
  Duration excused{};    // Spent on a handshake that was advancing, or waiting for this process's thread.
  bool filling = false;  // The node is a relay, and said that it has yet to get some of these bytes.
};

// What to do about a chunk that has not ended when it was expected to.
struct Decision {
  bool abort = false;
  Time check_at;         // Unless it is aborted.
  bool stalled = false;  // The chunk is overdue, and the job has no healthy source left.
};

// How a chunk ended.
struct Reply {
  enum Outcome {
    kDelivered,
    kAborted,
    kDeclined,  // It would have been delayed by more than the grant allowed.
    kRefused,   // The node is alive, but is of no use to this job.
    kUnreachable,
  };

  Outcome outcome = kAborted;
  uint64_t good_to = 0;  // The chunk's bytes before this offset need not be moved again.
  uint64_t bytes = 0;    // That crossed the wire. The times below are set only if some did.
  Time sent;
  Time first_byte;
  Time last_byte;
  // How long the first and the last byte lay in a host, waiting for a processor.
  Duration first_held{};
  Duration last_held{};
  bool filling = false;   // As in Progress.
  bool advanced = false;  // Some bytes seemed good, even if they must be moved again.
};

}  // namespace rangewell::transfer
