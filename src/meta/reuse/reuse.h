// What the hit rate of this server's shards would be in a pool of another size. journal/planning-capacity.md
// has the trials.
//
// Bytes that are read are hits, and bytes that are put are misses. The put of a key that was used before
// would have been a hit in a pool large enough to keep it. A read would have been a miss in one too small.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <functional>

#include "access/grant.h"
#include "io/loop.h"
#include "meta/reuse/key_stack.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

class Reuse {
 public:
  // `room` says how many objects of this server's shards the pool can hold.
  Reuse(io::Loop& loop, std::function<double()> room) : loop_(loop), ask_room_(std::move(room)) {}

  // Keys have their namespaces.
  void NoteRead(std::string_view key, uint64_t bytes, uint64_t expires_ms);
  void NotePut(std::string_view key, uint64_t bytes, uint64_t expires_ms);
  void NoteTouch(std::string_view key);
  void NoteRemove(std::string_view key);  // No room would have kept it.

  void Describe(const access::Grant& grant, wire::Description& description);

 private:
  // In bytes. The last three are the puts that twice, four times and any amount of room would have spared.
  enum Count { kRead, kPut, kLostAtHalf, kSparedAtTwice, kSparedAtFourTimes, kSparedAtAll, kCounts };
  using Counts = std::array<double, kCounts>;

  struct Tally {
    void Add(const Counts& added);
    void Fade(double share);
    void CopyTo(wire::ReuseFigures& figures) const;

    double seen = 0;
    Counts counts = {};
  };

  void Refresh();
  std::optional<double> Use(std::string_view key, uint64_t expires_ms);  // As a multiple of the room.
  void Add(std::string_view key, const Counts& counts);

  io::Loop& loop_;
  const std::function<double()> ask_room_;
  Time refreshed_ = loop_.Now();
  double room_ = 1;
  KeyStack stack_;
  Tally all_;
  absl::btree_map<std::string, Tally, std::less<>> name_spaces_;
};

}  // namespace rangewell::meta
