// One read request to one node: ask, have the connection's transport take the answer, and give up if it is
// late.
#pragma once

#include <functional>
#include <optional>

#include "base/revocable.h"
#include "transfer/contact.h"
#include "transfer/schedule/job.h"
#include "wire/read_format.h"

namespace rangewell::transfer {

// The request for sorted `pieces` of a version.
wire::Read ReadOf(const Version& version, std::span<const Piece> pieces);

struct FetchRequest {
  std::string node;
  Version version;
  Manifest::Ptr manifest;
  std::span<const Piece> pieces;  // Sorted and disjoint. They outlive the Fetch.
  // If set, the pieces may be touched only under this, which outlives the Fetch. Once it has been revoked
  // the Fetch receives nothing more, and waits to be cancelled.
  Revocable* access = nullptr;
  Time deadline;
  uint64_t call_bytes = UINT64_MAX;  // That its call reads in all, if that is known.
  uint64_t read_id = 0;              // These nine are as in wire::Read.
  bool counted = false;
  bool long_read = false;
  uint64_t read_bytes = 0;
  Duration max_delay{};
  bool insist = false;
  bool copy = false;
  uint32_t relay_depth = 0;
  bool accept_expired = false;
  // Lets the node send without a copy. That adds a round trip, and nothing is verified before the end.
  bool will_confirm = false;
  // If set, the pieces have no places. The bytes stay in the node's memory, and this is filled with where
  // they lie. A Fetch that is done then keeps its connection, and so the node keeps the pages, until EndView.
  View* view = nullptr;
  uint64_t viewer = 0;  // As in wire::Read.
  // If the Fetch has not ended at this time, it asks `on_late` whether to go on, and when to ask again.
  Time check_at = kNever;
  std::function<Decision(const Progress&)> on_late = {};
  // If set, is told whenever every piece's bytes before `offset` have been verified.
  std::function<void(uint64_t offset)> on_verified = {};
  // If set, is given the residue of each partly read part that has passed its check.
  std::function<void(size_t part, uint32_t residue)> on_residue = {};
};

struct FetchResult {
  enum Outcome {
    kDone,
    kLacks,  // The node does not hold the version.
    kNoLease,
    kBusy,
    kCrowded,
    kLoaded,
    kQueued,
    kDenied,
    kNotShared,  // It is for a view, and the node cannot share that memory with this process.
    kBroken,     // No connection, or it closed.
    kOverdue,    // `on_late` aborted it.
    kCorrupt,    // A part failed its check.
    kCancelled,
  };

  Outcome outcome = kCancelled;
  uint64_t verified_to = 0;  // Whatever the outcome, the pieces' bytes before this offset are good.
  size_t failed_part = 0;
  std::optional<wire::ReadHeader> header;
  Reply timing;  // Its bytes and times are set.
  std::string error;

  // Whether asking the same node again would be in vain, at least for now.
  bool rules_out_node() const {
    return outcome != kDone && outcome != kQueued && outcome != kOverdue && outcome != kCancelled;
  }
};

// Writes to the pieces only until it calls `done` or is destroyed. `done` may destroy it; `on_verified`
// may not. Neither runs inside the constructor.
class Fetch {
 public:
  Fetch(ConnectionPool& pool, FetchRequest request, std::function<void(FetchResult)> done);

  void Cancel() { Finish(FetchResult::kCancelled); }
  void EndView();

 private:
  void Ask();
  void SendAndWait();
  bool Receive();  // False if the fetch has ended, and so may be gone.
  void NoteArrival(Time woke);
  void Ended();
  void Broke();
  void CheckAt(Time when);
  void Check(Time due);
  bool HandshakeMayFinish() const;
  bool ConnectionSeemsDead() const;
  void ReleaseConnection(FetchResult::Outcome outcome);
  void Finish(FetchResult::Outcome outcome);

  io::Loop& loop_;
  FetchRequest request_;
  std::function<void(FetchResult)> done_;
  FetchResult result_;
  Contact contact_;
  transport::IncomingChunk chunk_;

  bool shaking_hands_ = false;
  bool asked_ = false;  // The whole request has been written.
  // Whether the stream has a callback that refers to this.
  bool awaits_input_ = false;
  bool awaits_room_ = false;
  Time began_;
  Duration opening_took_{};  // Until the first byte, the time in which the connection was getting ready.
  Duration held_up_{};       // By which this thread has been late to look.
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace rangewell::transfer
