// What a caller asked for, when, and what it got.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "check/caller_memory.h"
#include "rangewell/keeping.h"
#include "rangewell/types.h"
#include "world/process.h"

namespace rangewell::sim {

struct Call {
  enum class Kind { kPut, kRead, kStat, kRemove, kClear, kList, kPin, kPrefetch, kExplain };

  // One object of a read.
  struct Piece {
    std::string key;
    std::vector<Range> ranges;
    std::optional<Version> version = {};
    std::shared_ptr<CallerMemory> memory = {};
    std::string announced = {};  // What on_progress said was final, as it was then.
  };

  Kind kind;
  int client = 0;
  std::string key;  // Of a read's first piece. A clear or a listing has none.
  Duration timeout{};

  std::string data;                  // Put.
  std::string attributes;            // Put.
  uint32_t replicas = 0;             // Put.
  std::optional<Duration> ttl = {};  // Put. It may be set until time passes.
  std::vector<Piece> pieces;
  std::string prefix = {};  // Clear.
  Duration pin_for{};
  bool accept_expired = false;
  bool fail_fast = false;  // Read and stat. It may be set until time passes.

  const Process* process = nullptr;
  Instant start = kForever;
  Instant end = kForever;  // Stays so if the client dies first.
  Status status;
  bool yes = false;  // The put stored the object, or the remove found it.
  ObjectInfo info;
  Explanation explanation = {};           // One of an absent object comes with a miss.
  std::vector<ListedObject> listed = {};  // From all pages.
  uint64_t cleared = 0;
  std::function<void()> then = [] {};  // Runs once the answer has been checked.

  bool ended() const { return end != kForever; }
  bool ok() const { return ended() && status.ok(); }
  bool refused() const;  // A put that is said to have changed nothing.
  const char* verb() const;
  std::string ToString() const;
};

}  // namespace rangewell::sim
