// The values of the calls that explain where objects are, and that change where they are kept.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rangewell/status.h"
#include "rangewell/types.h"

namespace rangewell {

enum class Tier {
  kUnknown,  // The holder did not say in time.
  kMemory,
  kDisk,  // Only there.
};

std::string_view ToString(Tier tier);

struct Explanation {
  struct Holder {
    std::string address;
    Tier tier = Tier::kUnknown;
    Duration pinned_for{};  // What is left of its pin, if it has one.
  };

  bool present = false;
  // If it is:
  uint64_t size = 0;
  std::vector<Holder> holders = {};
  std::optional<Duration> ttl = {};
  // If it is not:
  MissReason reason = MissReason::kUnknown;
  std::optional<Duration> gone_for = {};  // To the second, if that is known.
};

struct ResizeReport {
  struct Amount {
    uint64_t replicas = 0;
    uint64_t bytes = 0;
  };

  uint64_t memory_before = 0;
  uint64_t memory = 0;  // A node has whole slabs, so this may be a little under what was asked for.
  Amount moved;         // To other nodes.
  Amount shed;          // Given up while another node has the object.
  Amount left_on_disk;  // They left memory, and the node's drives have them.
  Amount evicted;       // These objects may be gone.
};

}  // namespace rangewell
