// Which of the objects that a drive's summaries list are still held. A summary is never rewritten when an
// object is dropped, so this is what keeps that object from coming back.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace rangewell::storage {

// No two listings have the same, even on two copies of a drive that have been written to since.
struct ListingId {
  uint64_t run = 0;     // Random, and new each time that a node opens the drive.
  uint64_t serial = 0;  // The objects that it had saved there before.

  bool operator==(const ListingId&) const = default;
};

class LiveSet {
 public:
  // A bit for each serial number from 8 * `first_byte` on. Several may have one id, so that a copy which
  // stays where it is for months does not cost a bit for each later one.
  struct Run {
    uint64_t id = 0;
    uint64_t first_byte = 0;
    std::string bits = {};
  };

  LiveSet() = default;
  explicit LiveSet(std::vector<Run> runs) : runs_(std::move(runs)) {}

  bool Contains(const ListingId& id) const;
  void Add(const ListingId& id);
  void Remove(const ListingId& id);
  void Trim();  // Frees what listings took that have been removed.

  const std::vector<Run>& runs() const { return runs_; }  // In the order in which they were added.

 private:
  std::vector<Run> runs_;
};

}  // namespace rangewell::storage
