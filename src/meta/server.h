// A meta server: it owns some shards of the key space, stands by for others, and keeps nothing on disk.
// This class holds the connections, and passes each message to the part that deals with it.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "io/loop.h"
#include "ledger/ledger.h"
#include "ledger/padded.h"
#include "meta/address_checks.h"
#include "meta/config.h"
#include "meta/forwarder.h"
#include "meta/node_streams.h"
#include "meta/views/keeper.h"
#include "rangewell/status.h"
#include "wire/acceptor.h"
#include "wire/fields.h"

namespace rangewell::meta {

// Lives on one loop, and is made and destroyed there or while it is not running.
class Server {
 public:
  static Result<std::unique_ptr<Server>> Start(io::Loop& loop, ledger::Ledger& ledger, Config config);

  // Hands this server's shards over and leaves the pool. `done` is not called while the ledger is away.
  void Leave(io::Callback done) { membership_->Leave(std::move(done)); }

  const std::string& address() const { return config_.advertise; }
  const Stats& stats() const { return stats_; }
  ledger::Space ledger_space() const { return ledger_.space(); }
  const Membership& membership() const { return *membership_; }
  const Grants& grants() const { return *grants_; }
  const Roster::Nodes& nodes() const { return roster_.nodes(); }
  size_t id_limit() const { return roster_.id_limit(); }
  // False from when it gives the key's shard up, which may be long before the map says so.
  bool Owns(const std::string& key) const { return shards_->Owns(key); }
  // Whether it owns the key's shard, and has taken that node's whole inventory of it.
  bool HasInventory(const std::string& key, Incarnation node);
  // The ledger takes no entry of this server's logs, although it takes its renewals.
  bool logs_stalled() const { return shards_->logs_stalled() || keeper_->stalled(); }
  uint64_t lease_renewals() const { return polls_->renewals(); }
  bool mirrors_caught_up() const { return shards_->mirrors_caught_up(); }
  std::set<std::string> UnprovedNodes() const { return nodes_->UnprovedNodes(); }  // As in a Description.
  // It lists no nodes. Its counts of objects are those of the latest census. It begins another, but does not
  // wait for that.
  wire::Description Describe();
  // The same after that census, with the nodes, and the figures of the tiers and of the namespaces that
  // `grant` names. That takes several turns of the loop.
  void DescribeTo(const access::Grant& grant, std::function<void(wire::Description)> done);

 private:
  struct Peer {
    std::unique_ptr<wire::Channel> channel;
    std::string host;
    bool follows_map = false;  // See wire::GetMap.
  };

  struct Inquiry;

  Server(io::Loop& loop, ledger::Ledger& ledger, Config config)
      : loop_(loop), ledger_(ledger), config_(std::move(config)), roster_(loop) {}

  void Assemble();
  bool IsListed(const NodeInfo& node) const;
  void ContinueInquiry(const std::shared_ptr<Inquiry>& inquiry);
  void DescribeNode(const NodeInfo& node, wire::Description::Node& listed) const;
  void ReleaseDeparted();
  void FollowMap();
  wire::Message MapMessage() const;
  wire::PoolMap PublicMap() const;
  void CallRoll(const wire::RollCall& call, const Respond& respond);
  wire::Message NoLedger() const { return wire::ResponseMessage(wire::NO_LEDGER, membership_->WhyHalted()); }
  void Accept(std::unique_ptr<io::Stream> stream);
  void Close(uint64_t peer, const std::string& why);
  void Send(uint64_t peer, uint64_t call, wire::Message& message);
  void Send(uint64_t peer, uint64_t call, wire::Message&& message) { Send(peer, call, message); }
  void Handle(uint64_t peer, wire::Request& request);
  void TakeAnnouncement(const wire::Message& message, const Respond& respond);
  void Forward(uint64_t peer, const wire::Message& call, const Respond& respond);
  void HandleChange(wire::Message& message, const std::string& writer_host, const Respond& respond,
                    bool map_is_fresh = false);
  void HandleObjectCall(const wire::ObjectCall& call, const Respond& respond);
  void HandleNamespaceCall(const wire::Message& call, const Respond& respond);
  Respond Measured(const wire::Message& change, Respond respond);
  void CheckDrain(const wire::Drain& drain, const Respond& respond);
  wire::Message Drain(const wire::Drain& drain);
  void Forget(const wire::Forget& forget, const Respond& respond, Time asked);
  void AnswerLookup(uint64_t peer, const wire::Message& call, const std::string& reader_host,
                    wire::Channel* reader);
  size_t Lookup(const wire::Lookup& lookup, const std::string& reader_host, wire::Channel* reader,
                wire::Placements& placements);
  void Spread(const wire::Spread& spread, const std::string& reader_host, const Respond& respond);

  io::Loop& loop_;
  ledger::PaddedLedger ledger_;
  Config config_;
  Stats stats_;
  std::optional<wire::Acceptor> acceptor_;
  wire::FairQueue clients_{loop_};
  std::map<uint64_t, Peer> peers_;
  uint64_t last_peer_ = 0;
  size_t inquiries_ = 0;
  wire::Message lookup_answer_;  // The last, whose memory serves the next.
  std::unique_ptr<io::Timer> release_timer_ = loop_.NewTimer();
  uint64_t announced_generation_ = 0;
  std::vector<uint64_t> announced_members_;
  Fanout map_news_{loop_, [this](uint64_t peer) { Send(peer, 0, MapMessage()); }};
  Roster roster_;
  AddressChecks address_checks_{loop_, config_.credentials, roster_,
                                [this](NodeId node) { shards_->ReviewEntriesOf(node); }};
  Forwarder forwarder_{loop_, config_.credentials};
  std::optional<Membership> membership_;
  std::optional<Grants> grants_;
  std::optional<Rests> rests_;
  std::optional<Polls> polls_;
  std::optional<Keeper> keeper_;
  std::optional<Quotas> quotas_;
  std::optional<ShardSet> shards_;
  std::optional<NodeStreams> nodes_;
  std::unique_ptr<io::Listener> listener_;
};

}  // namespace rangewell::meta
