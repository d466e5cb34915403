// A node's streams to the meta servers: which it dials, and when it dials them again.
#pragma once

#include <map>
#include <memory>
#include <ranges>
#include <set>

#include "node/config.h"
#include "node/control/inventory.h"
#include "node/store/use_reports.h"
#include "wire/channel.h"
#include "wire/rest.h"

namespace rangewell::node {

struct Link {
  // It has lately answered, and takes this stream for the node's own.
  bool InTouch(Time now) const;
  bool rests() const { return answered && heartbeat.rest(); }  // See meta/rests.h.
  Duration silence_limit() const { return heartbeat.rest() ? wire::kRestingSilenceLimit : kSilenceLimit; }
  void Send(const wire::Message& message) const {
    if (channel) channel->Send(message);
  }

  uint64_t number = 0;  // For the ShardTable.
  std::string address;
  std::unique_ptr<wire::Channel> channel;  // Null while waiting to dial again.
  bool answered = false;
  bool unreachable = false;  // It cannot reach this node.
  bool foreign = false;
  wire::MetaHeartbeat heartbeat;  // The latest, if it is of this pool and release.
  InventoryStream inventory;
  Time swept_at = kLongAgo;  // It was then sent the losses of a full sweep, and a heartbeat.
  Time uses_heard_at = kLongAgo;
  std::map<Version, Usage> uses;  // They wait for its next heartbeat. `frequent` means urgent.

 private:
  friend class MetaLinks;
  // It has carried the farewell, and stays open until the server closes it. A close from this end would reset
  // it if anything were on its way, and the server might then see only a crash.
  std::unique_ptr<wire::Channel> parting_;
  std::unique_ptr<io::Timer> redial_;
  std::vector<std::string> metas_;  // As it has listed them on this stream.
  Time last_named_;                 // When a meta server was last known to list this one.
  Time lost_at_;
  std::string claims_;     // Those that it was dialed with.
  std::string last_fate_;  // Why it closed last time.
};

class MetaLinks {
 public:
  struct Hooks {
    std::function<void(Link&)> dialed;
    std::function<void(Link&, wire::Message&)> on_message;
    std::function<void(Link&)> closed;  // It may be forgotten straight afterwards.
  };

  MetaLinks(io::Loop& loop, const Config& config, Hooks hooks)
      : loop_(loop), config_(config), hooks_(std::move(hooks)) {}

  void Start();
  void Stop(const wire::Message& farewell);
  bool parting() const;  // Some server has yet to read that.

  auto all() { return std::views::values(links_); }  // In the order of their addresses.
  Link* Find(uint64_t number) const;

  // The servers that this one has listed in a heartbeat. None means that they have not changed.
  void TakeList(Link& link, const google::protobuf::RepeatedPtrField<std::string>& metas);
  std::set<std::string> Named() const;  // Those that any has listed within a lease.
  // Once a second. Gives the links that are due a heartbeat.
  std::vector<Link*> Beat(bool may_rest);
  bool rested_lately() const { return loop_.Now() < rested_at_ + wire::kRestInterval; }
  // Until when a confirmed server says that this one is not in the map, if any does.
  Time DisownedUntil(const Link& link) const;
  // Otherwise every node's streams would be closed under it when the old secret is withdrawn.
  void FollowSecret();
  void RedialAll(const std::string& why);

 private:
  void Add(const std::string& address);
  void Dial(Link& link);
  void Redial(Link& link, const std::string& why);
  void Closed(Link& link, const std::string& why);
  void Wake(Link& link, Duration allowed) const;
  void ForgetList(Link& link);
  std::string Claims() const;

  io::Loop& loop_;
  const Config& config_;
  const Hooks hooks_;
  std::map<std::string, Link> links_;
  std::map<uint64_t, Link*> by_number_;
  uint64_t last_number_ = 0;
  Time last_answer_ = kLongAgo;
  uint64_t beats_ = 0;
  Time rested_at_ = kLongAgo;
};

}  // namespace rangewell::node
