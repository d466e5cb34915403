// One read request to one node: ask, scatter the answer into its places, and check it as it comes.
#pragma once

#include <functional>
#include <optional>

#include "base/lifetime.h"
#include "base/part_checker.h"
#include "io/buffer_list.h"
#include "transfer/contact.h"
#include "wire/read_format.h"

namespace rangewell::transfer {

// A run of an object's bytes, and where it goes.
struct Piece {
  uint64_t offset = 0;
  uint64_t length = 0;
  std::byte* into = nullptr;

  uint64_t end() const { return offset + length; }
};

// Removes from sorted `pieces` whatever lies before `offset`.
void DropBefore(uint64_t offset, std::vector<Piece>& pieces);

// The request for sorted `pieces` of a version.
wire::Read ReadOf(const Version& version, std::span<const Piece> pieces);

struct FetchRequest {
  std::string node;
  Version version;
  Manifest::Ptr manifest;
  std::span<const Piece> pieces;  // Sorted and disjoint. They outlive the Fetch.
  Time deadline;
  Duration patience;    // How long the node may send nothing before the Fetch gives up.
  bool insist = false;  // These five are as in wire::Read.
  uint32_t relay_depth = 0;
  Duration most_delay{};
  bool background = false;
  bool at_leisure = false;
  // If set, is told whenever every piece's bytes before `offset` have been verified.
  std::function<void(uint64_t offset)> on_verified = {};
  // If set, is given the residue of each partly read part that has passed its check.
  std::function<void(size_t part, uint32_t residue)> on_residue = {};
};

struct FetchResult {
  enum Outcome {
    kDone,
    kLacks,  // The node does not hold the version.
    kBusy,
    kCrowded,
    kLoaded,
    kDenied,
    kBroken,  // No connection, or it closed.
    kSilent,
    kCorrupt,  // A part failed its check.
    kCancelled,
  };

  Outcome outcome = kCancelled;
  uint64_t verified_to = 0;  // Whatever the outcome, the pieces' bytes before this offset are good.
  uint64_t bytes_received = 0;
  size_t failed_part = 0;
  std::optional<wire::ReadHeader> header;
  bool shook_hands = false;  // Meanwhile the node finished a handshake, or let the line for connections move.
  Duration longest_silence{};
  Duration took{};
  std::string error;

  bool waited_on_relay() const { return outcome == kSilent && header && header->filling(); }
};

// Writes to the pieces only until it calls `done` or is destroyed. `done` may destroy it; `on_verified`
// may not. Neither runs inside the constructor.
class Fetch {
 public:
  Fetch(ConnectionPool& pool, FetchRequest request, std::function<void(FetchResult)> done);

  void Cancel() { Finish(FetchResult::kCancelled); }

 private:
  struct Expected {
    Span span;
    const std::byte* bytes;
    uint32_t residue = 0;
  };

  void Ask();
  void SendAndWait();
  void Receive();
  void ExpectMore();
  bool Absorb(size_t bytes);
  bool AbsorbHeader();
  void Broke();
  void WatchForSilence();
  bool HandshakeMayFinish() const;
  bool ConnectionSeemsDead() const;
  void ReleaseConnection(FetchResult::Outcome outcome);
  void Finish(FetchResult::Outcome outcome);

  io::Loop& loop_;
  FetchRequest request_;
  std::function<void(FetchResult)> done_;
  FetchResult result_;
  Contact contact_;

  SpanWalk<Piece> walk_;
  PartChecker checker_;
  wire::ReadHeader header_;
  io::BufferList buffers_;       // Where the next bytes go.
  std::vector<Expected> batch_;  // What they are.
  size_t checked_ = 0;           // How many of `batch_`.
  size_t unchecked_bytes_ = 0;   // Received, but not yet a whole span.

  bool shaking_hands_ = false;
  uint64_t receipted_ = 0;
  const Time began_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::transfer
