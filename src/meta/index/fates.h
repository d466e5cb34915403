// Why keys have lately left a shard's index. See journal/explaining-a-miss.md.
//
// It lasts for one tenure, since under another owner a key may come and go again. What it does not know, it
// calls unknown.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/time.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

class Catalog;
struct Entry;

class Fates {
 public:
  // It remembers at least this many keys, or half as many as the index has, and at most twice that.
  static constexpr size_t kLeastRemembered = 2048;

  struct Known {
    wire::Fate fate = wire::FATE_UNKNOWN;
    std::optional<uint32_t> seconds_ago = {};

    const char* ToString() const;  // For people.
  };

  explicit Fates(const Catalog& catalog) : catalog_(catalog) {}

  void NoteErased(const Entry& entry);
  // For a key that is a miss. `entry` is null unless the index still has one.
  Known Of(std::string_view key, const Entry* entry) const;

 private:
  struct Record {
    uint32_t second : 29;  // Of the tenure.
    uint32_t fate : 3;
  };
  using Records = boost::unordered_flat_map<uint64_t, Record>;

  wire::Fate Judge(const Entry& entry) const;
  uint32_t Second() const;

  const Catalog& catalog_;
  Records newer_;
  Records older_;
};

}  // namespace rangewell::meta
