// Carries out what owners order about single objects.
#pragma once

#include <set>

#include "node/control/meta_links.h"
#include "node/control/shard_table.h"
#include "node/relay/relay_puller.h"
#include "node/repair/repairer.h"
#include "node/store/room_maker.h"
#include "node/traffic.h"

namespace rangewell::node {

class Orders {
 public:
  // `on_unmirrored` is told of a commit that the owner's standby may not hear of.
  using OnUnmirrored = std::function<void(const Link& owner, const std::string& key, const Version& version)>;
  Orders(io::Loop& loop, const Config& config, Store& store, Traffic& traffic, const ShardTable& shards,
         OnUnmirrored on_unmirrored);

  void Handle(Link& link, uint64_t id, const wire::Order& order);
  void Respond(const Link& link, uint64_t id, wire::Message response);

  void Drop(const std::string& key, const Version& version);
  void DropShard(uint32_t shard, const std::function<bool(const Version&)>& kept);
  void DropRelays(const std::set<uint32_t>& shards);
  void DropEverything();
  // No owner would hear of them finishing, and a copy that no owner knows of must not exist.
  void CancelRepairs(const std::set<uint32_t>& shards);
  bool HasPrepared(uint32_t shard) const;

  Repairer& repairer() { return repairer_; }
  const Repairer& repairer() const { return repairer_; }
  RelayPuller& relay_puller() { return relay_puller_; }

 private:
  void Vacate(Link& link, uint64_t id, const wire::Order& order);
  void Answer(const Link& link, uint64_t id, wire::Message response);
  void AnswerStep(const Link& link, uint64_t id, bool done);
  void AddFigures(wire::Response& response);
  uint32_t ShardOfKey(const std::string& key) const { return ShardOf(StableHash(key), shards_.size()); }

  io::Loop& loop_;
  Store& store_;
  Traffic& traffic_;
  const ShardTable& shards_;
  const OnUnmirrored on_unmirrored_;
  std::set<std::pair<uint32_t, Version>> prepared_;  // With their shards.
  transfer::ConnectionPool connections_;
  transfer::Dispatcher dispatcher_;
  Repairer repairer_;
  RelayPuller relay_puller_;
};

void SetRoom(wire::Room* message, const Room& room);

}  // namespace rangewell::node
