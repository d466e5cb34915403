// The placements that a client has been granted. Safe to use from any thread.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/fading_count.h"
#include "base/manifest.h"
#include "base/time.h"

namespace rangewell::client {

// A node that a read may use.
struct Source {
  std::string address;
  bool relay = false;
  bool nearby = false;    // On this host, so that it costs no link.
  bool assigned = false;  // The owner has made it a source for this client's sake.
  double weight = 1;      // How many sources it stands for. A relay may be a sample of many.
};

struct Placement {
  Version version;
  Manifest::Ptr manifest;
  std::vector<Source> sources;
  bool more_holders = false;       // May exist than are among the sources.
  bool holders_down = false;       // As in wire::Placement.
  bool holder_restarting = false;  // The same.
  bool without_ledger = false;     // The same.
  uint32_t relay_count = 0;
  float demand = 0;  // As in wire::Placement.
  Time asked;
  bool latest = false;  // When it was granted. A standby cannot know that.

  // An older one is just as safe, since a node serves nothing that has been removed. But it may lack sources.
  static constexpr Duration kRecentFor = 10s;
  bool IsRecent(Time now) const { return now < asked + kRecentFor; }
  std::vector<std::string> Holders() const;
  bool HasSourceBeyond(const Placement& other) const;
};
using PlacementPtr = std::shared_ptr<const Placement>;

class PlacementCache {
 public:
  struct Found {
    PlacementPtr placement;
    bool renew = false;  // It is in use and is getting old. Only one caller is told so at a time.
  };

  Found Use(const std::string& key, Time began);
  PlacementPtr Peek(const std::string& key);
  void Store(const std::string& key, PlacementPtr placement, Time renew_at);
  // Notes a read. True if more are to be expected, going by this client's reads and the whole pool's
  // `demand`, but only once in a while.
  bool ReadOften(const std::string& key, Time now, double demand);
  // Takes a source that has refused off the cached placement of that version, unless it is the last.
  void Strike(const std::string& key, const Version& version, const std::string& source);
  void Forget(const std::string& key);
  void ForgetAll();
  void ForgetPrefix(std::string_view prefix);

 private:
  struct Slot {
    std::string key;
    PlacementPtr placement;
    Time renew_at;
    FadingCount reads{};
    Time called_often = kLongAgo;

    size_t bytes() const;
  };

  void Erase(std::string_view key);

  std::mutex mutex_;
  std::list<Slot> slots_;  // Least recently used first.
  boost::unordered_flat_map<std::string_view, std::list<Slot>::iterator> by_key_;
  size_t bytes_ = 0;
};

}  // namespace rangewell::client
