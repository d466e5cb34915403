// One run of the model. Names that begin with "ghost" belong to the checker, and the protocol never reads
// them.
#pragma once

#include <algorithm>
#include <cstdio>
#include <deque>
#include <functional>
#include <string>
#include <utility>

#include "rules.hpp"
#include "state.hpp"

inline bool tracing = false;
#define SAY(...) (tracing ? (printf("%3d  ", now), printf(__VA_ARGS__), puts("")) : 0)

// Renewals, and what clients' calls send, are left out.
struct Costs {
  long messages = 0, shard_items = 0, view_writes = 0, head_writes = 0, map_writes = 0;
};

struct World {
  World(Form form, int seats, int slots, int shards, uint64_t seed);

  // network.cpp
  int Below(int bound);
  bool Runs(const auto& process) const { return now >= process.down_until && now >= process.paused_until; }
  void ToServer(int seat, int slot, Message message);
  void ToNode(Server& server, int seat, Message message);
  // `apply` runs at the ledger, and `done` at the server. Any time may pass before each.
  void Submit(Server& server, std::function<bool(Ledger&)> apply, std::function<void(Server&, bool)> done);
  void Step(Server& server, const std::function<void()>& act);
  void Tick();
  void Ticks(int count);

  // node.cpp
  Node NewNode();
  bool Serves(const Node& node, int shard) const;
  void Heartbeat(int seat, int slot, std::vector<Item> items = {});
  void NodeReceives(int seat, int slot, const Message& in);
  void TakeGrant(Node& node, const Grant& grant, bool direct);
  void TakeItem(Node& node, int slot, const Item& item, std::vector<Item>& answers);
  void Resign(int seat);

  // server.cpp
  Server NewServer(int slot);
  bool Confirmed(const Server& server) const;
  bool HasGatheredEarly(const Server& server) const;
  bool MayAct(const Server& server) const;
  bool Hears(const Server& server, int seat) const;
  int GroupOf(const Server& server) const { return form == kOneView ? 0 : server.slot; }
  Renewal DescribeSelf(const Server& server);
  void Renew(Server& server);
  void TakeLedger(Server& server, const Ledger& read, int sent, size_t doubts, bool with_views);
  void AmendMap(Server& server);
  void HandOver(Server& server, int shard, int to);
  void ServerReceives(Server& server, int seat, const Message& in);

  // rests.cpp
  bool resting = false;  // Whether the pool is one in which streams may.
  bool Beats(Node& node, int slot);
  int LastHeard(const Server& server, int seat) const;
  std::vector<int> WatchersOf(const Server& server, int id) const;
  int Missing(const Server& server, int id, int& saying_so) const;
  bool MayRest(const Server& server, int seat) const;
  void ReviewRests(Server& server);
  void SilenceDrill();

  // leases.cpp
  void Settle(Server& server, int group);
  void Count(Server& server, int group);
  int StayOf(const Server& server, int id) const;
  void Pulse(Server& server, int seat, bool only_with_news = false);

  // polls.cpp
  bool AsksForPoll(const Node& node, int slot) const;
  void Poll(Server& server);
  void TakeVote(Server& server, int seat, const Message& vote);
  int ToClose(const View& view) const { return (std::popcount(view.voters) + share - 1) / share; }

  // keeper.cpp
  bool IsKeeper(const Server& server) const;
  void KeepViews(Server& server);
  bool Propose(Server& server, ViewLog& log);
  bool Release(Server& server, ViewLog& log);
  bool Retire(Server& server, ViewLog& log);
  bool HasRunOut(Server& server, const View& view, int next, Set leaving);
  void Forget(Server& server, int id);
  void WriteViews(Server& server, ViewLog log);

  // owner.cpp
  void FollowMap(Server& server, bool with_views);
  void FillItems(Server& server, int seat, Message& pulse);
  void TakeItem(Server& server, int seat, const Item& item);
  void AdvanceTenure(Server& server, int shard);
  Set NotCurrent(const Server& server, const Tenure& tenure) const;
  void AdvanceRemove(Server& server, int shard, int object);
  void Append(Server& server, int shard, Head head);
  void Put(Server& server, int shard);
  void Remove(Server& server, int object);
  void Trim(Server& server, int shard);
  void Order(Server& server, int id, Item item);

  // inheritance.cpp
  void Inherit(Server& server, int shard, Head& head);
  bool IsWithinLimit(const Server& server, int shard, int epoch) const;
  void RetireInherited(Server& server, int shard);

  // recovery.cpp
  int NewSerial(int parent);
  bool Has(int serial, int earlier) const;
  void Suspect(Server& server, Doubt doubt);
  void CheckLedger(Server& server, const Ledger& read, size_t doubts);
  Ledger EmptyLedger(int generation);
  bool IsRollFull(const std::vector<Node*>& roll, const LogPtr& newest);
  bool Recover(bool drop);
  void Enter(Node& node, bool keep);

  // checker.cpp
  void Fail(const char* what);
  Set ObjectsOf(int shard) const;
  void CheckReads();
  void CheckLoss(const Node& node, Set lost, bool allowed);
  bool HasStuckView();

  // faults.cpp
  void Cut(int seat, int until);
  void KillServer(int slot, int until);
  void KillNode(int seat, int until);
  void Work();
  void Fault(int kind);
  void Strike();
  void Heal();
  void RunFaults();

  // stories.cpp
  void Connect(int slot, int seat, bool connected);
  void ServerIsBehind(int seat);
  void ServerIsApart(int seat);
  void ServerLeaves(int seat);
  void NodeIsPassedBy(int seat);
  void RunStory(bool leaves);

  // drills.cpp
  bool RemovesEnd(Set objects, int ticks);
  void CheckAllServe(const char* what);
  void OutageDrill();
  void RollbackDrill();
  void RecoveryDrill();
  void RunDrills();

  const Form form;
  const int seats, slots, shards, groups;
  uint64_t random;
  int now = 1, last_node = 0, last_server = 0, unique = 0;
  int share = 4, witnesses = 3, outage_limit = 60;
  int loss = 0, lag = 0;             // In a hundred messages, and in a hundred reads of the views.
  std::function<bool()> after_step;  // True ends the tick.

  Ledger ledger;
  std::vector<Ledger> backups;
  std::vector<int> parents{0};  // Of each entry of any log. They stand for the logs' histories.
  std::vector<Node> nodes;
  std::vector<Server> servers;
  struct Link {
    std::deque<Message> up, down;
    int up_cut_until = 0, down_cut_until = 0;
  };
  std::vector<std::vector<Link>> links;  // By slot, and then by seat.
  struct Call {
    int slot = 0, run = 0, generation = 0;
    std::function<bool(Ledger&)> apply;
    std::function<void(Server&, bool)> done;
    bool applied = false, ok = false;
  };
  std::vector<Call> calls;
  std::vector<int> ledger_cut_until, lag_until;  // For each slot.
  std::array<int, kIds + 1> slot_of{};           // Of each server's run.
  Set objects_put = 0;
  bool keeps_backups = false;
  int strikes = 0, ambush = 0;

  Costs costs;
  Set ghost_doomed = 0, ghost_dead = 0, ghost_forgotten = 0;
  struct GhostLease {
    int seat = 0, generation = -1, under = 0;
  };
  std::array<GhostLease, kIds> ghost_leases;
  bool ghost_ledger_fault = false;
  const char* violation = nullptr;
};

// How often the runs have met each case.
inline std::map<std::string, long> tallies;

void PrintCosts();
