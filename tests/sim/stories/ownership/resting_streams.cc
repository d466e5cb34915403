// In a large pool a node beats each second to only two meta servers. See meta/rests.h.
#include <ranges>

#include "meta/log/ledger_keys.h"
#include "stories/story.h"
#include "wire/rest.h"

namespace rangewell::sim {
namespace {

constexpr int kNodes = 12;
constexpr int kMetas = 8;
constexpr Duration kTravel = 50ms;

class RestingStreams : public Story {
 protected:
  void BeginAtRest(PoolShape shape = {}) {
    shape.nodes = kNodes, shape.metas = kMetas, shape.sentinels = 1, shape.shards = 16;
    Begin(shape);
    Until([&] { return Resting() == (kNodes - 1) * (kMetas - 2); });
    sim->RunFor(8s + sim->dice().Magnitude(1ms, wire::kRestInterval));
  }

  static const meta::NodeInfo* Find(Program& meta, const Program& node) {
    const auto found = std::ranges::find_if(meta.meta->nodes(), [&](const meta::NodeInfo& each) {
      return each.up() && each.address() == node.address;
    });
    return found != meta.meta->nodes().end() ? &*found : nullptr;
  }
  static bool Rests(Program& meta, const Program& node) {
    return Find(meta, node) != nullptr && Find(meta, node)->rests();
  }
  std::vector<Program*> Metas(const std::function<bool(Program&)>& chosen) {
    std::vector<Program*> metas;
    for (Program& meta : sim->metas()) {
      if (meta.running() && !meta.paused() && chosen(meta)) metas.push_back(&meta);
    }
    return metas;
  }
  std::vector<Program*> WatchersOf(const Program& node) {
    return Metas([&](Program& meta) { return !Rests(meta, node); });
  }
  size_t Connected(const Program& node) {
    return Metas([&](Program& meta) { return Find(meta, node) != nullptr; }).size();
  }
  size_t Resting() {
    size_t count = 0;
    for (const Program& node : sim->nodes())
      count += Metas([&](Program& meta) { return Rests(meta, node); }).size();
    return count;
  }
  Program& NoSentinel() {
    return *std::ranges::find_if(sim->nodes(), [&](Program& node) { return WatchersOf(node).size() == 2; });
  }

  // Client 0 reads from the node on its own host, so the other holder has only hearsay.
  Program& PutWhereBothStreamsRest(std::string& key) {
    for (int i = 0;; ++i) {
      Put(key = "k" + std::to_string(i));
      const std::vector<Program*> holders = Holders(key);
      Program& local = sim->nodes()[WatchersOf(sim->nodes()[0]).size() == 2 ? 0 : 1];
      reader_ = &local == &sim->nodes()[0] ? 0 : 1;
      if (std::ranges::count(holders, &local) > 0 &&
          std::ranges::all_of(holders, [&](Program* holder) { return Rests(Owner(key), *holder); }))
        return *holders[holders[0] == &local ? 1 : 0];
      if (i == 500) throw std::logic_error("no such key");
    }
  }
  void BeginRead(const std::string& key) { sim->Read(reader_, {{key, {{0, 1000}}}}); }
  bool IsBeingRead(const Program& node, const std::string& key) {
    bool being_read = false;
    const Time now = node.loops.front()->Now();
    node.node->store().Visit(Latest(key).version,
                             [&](const node::Replica& replica) { being_read = replica.BeingRead(now, now); });
    return being_read;
  }

  int reader_ = 0;
  std::optional<LedgerService> clone_;
};

INSTANTIATE_TEST_SUITE_P(, RestingStreams, testing::Range(1, 7), testing::PrintToStringParamName());

TEST_P(RestingStreams, AnIdlePoolHasUnderHalfOfTheHeartbeats) {
  BeginAtRest();
  std::map<const meta::NodeInfo*, std::set<Time>> beats;
  for (int i = 0; i < 200; ++i, sim->RunFor(100ms)) {
    for (Program& meta : sim->metas()) {
      for (const meta::NodeInfo& node : meta.meta->nodes()) beats[&node].insert(node.heartbeat_at);
    }
  }
  size_t count = 0;
  for (const auto& [node, times] : beats) count += times.size() - 1;
  EXPECT_LT(count, 20 * kNodes * kMetas * 51 / 100);
}

TEST_P(RestingStreams, EveryServerGivesUpASilentNodeAsSoonAsItsWatchersDo) {
  BeginAtRest();
  Program& node = NoSentinel();
  Program& watcher = *WatchersOf(node).at(0);
  Until([&, last = Find(watcher, node)->heartbeat_at] { return Find(watcher, node)->heartbeat_at != last; });
  sim->Pause(node);
  if (GetParam() % 2 == 0) sim->Kill(watcher, /*lose_power=*/true);
  EXPECT_TRUE(sim->RunUntil([&] { return Connected(node) == 0; }, kSilenceLimit + kTravel));
}

TEST_P(RestingStreams, ButNoneGivesUpOneThatOnlyItsWatchersHaveLost) {
  BeginAtRest();
  Program& node = NoSentinel();
  for (const Program* watcher : WatchersOf(node)) Cut(node, *watcher);
  const auto serves = [&] { return node.node->store().leases().CoverAll(node.process->Now()); };
  EXPECT_FALSE(sim->RunUntil([&] { return Connected(node) < kMetas - 2 || !serves(); }, 2 * kLease));
}

TEST_P(RestingStreams, NorOneThatStallsForTwoSecondsBetweenHeartbeats) {
  BeginAtRest();
  Program& node = NoSentinel();
  Program& watcher = *WatchersOf(node).at(0);
  Until([&, last = Find(watcher, node)->heartbeat_at] { return Find(watcher, node)->heartbeat_at != last; });
  sim->Pause(node);
  sim->RunFor(2400ms);
  sim->Resume(node);
  for (Program& meta : sim->metas()) ASSERT_NE(Find(meta, node), nullptr);
  EXPECT_FALSE(sim->RunUntil([&] { return Connected(node) < kMetas; }, kLease));
}

TEST_P(RestingStreams, AServerThatIsCutOffFromAllNodesSoonKnows) {
  BeginAtRest();
  Program& meta = sim->metas()[GetParam()];
  for (const Program& node : sim->nodes()) Cut(node, meta);
  EXPECT_TRUE(sim->RunUntil([&] { return std::ranges::none_of(meta.meta->nodes(), &meta::NodeInfo::up); },
                            kSilenceLimit + kHeartbeatInterval));
}

TEST_P(RestingStreams, LeasesOutlastTheLedgerAndAllServersButOne) {
  BeginAtRest();
  Put("k");
  Cut(sim->ledger().place().id);
  for (Program& meta : sim->metas()) {
    if (&meta != &sim->metas()[GetParam()]) sim->Kill(meta, /*lose_power=*/true);
  }
  const auto lapsed = [](const Program& node) {
    return !node.node->store().leases().CoverAll(node.process->Now());
  };
  EXPECT_FALSE(sim->RunUntil([&] { return std::ranges::any_of(sim->nodes(), lapsed); }, 3 * kLease));
}

TEST_P(RestingStreams, AnObjectThatIsReadTwiceASecondCountsAsThatAtEveryHolder) {
  BeginAtRest();
  std::string key;
  const Program& other = PutWhereBothStreamsRest(key);
  sim->RunFor(kLease);
  for (int i = 0; i < 300; ++i, sim->RunFor(100ms)) {
    if (i % 5 == 0) BeginRead(key);
    ASSERT_TRUE(i < 22 || IsBeingRead(other, key)) << i;
  }
  EXPECT_TRUE(sim->RunUntil([&] { return !IsBeingRead(other, key); }, 2 * kLease));
}

TEST_P(RestingStreams, AndItsReadsCostNoMessagesOfTheirOwn) {
  BeginAtRest();
  std::string key;
  PutWhereBothStreamsRest(key);
  const auto reads = [&] {
    for (int i = 0; i < 10; ++i, sim->RunFor(100ms)) BeginRead(key);
  };
  reads(), reads();
  const meta::NodeInfo& holder = *Find(Owner(key), sim->nodes()[reader_]);
  std::set<Time> heard;
  for (int i = 0; i < 200; ++i, sim->RunFor(100ms))
    BeginRead(key), heard.insert(holder.channel->last_heard());
  EXPECT_LE(heard.size(), 7);
}

// A machine's snapshot has the ledger's identity, so only the nodes can keep its server from taking shards.
TEST_P(RestingStreams, AServerOnACloneOfTheLedgerGetsNoShard) {
  BeginAtRest();
  Program& rival = sim->metas()[GetParam()];
  sim->Kill(rival);
  Until([&] { return sim->Map().members_size() == kMetas - 1 && Views().views().size() == 1; });
  Until([&] { return Resting() == (kNodes - 1) * (kMetas - 3); });
  sim->RunFor(2 * kLease);
  LedgerService& clone =
      clone_.emplace(sim->scheduler(), sim->network(), Place{900, sim->ledger().place().host + 1});
  clone.id = sim->ledger().id;
  clone.Replace(sim->ledger().contents());
  // An entry in its view log would halt the pool.
  clone.fate = [](const ledger::Transaction& transaction) {
    const bool is_entry =
        std::ranges::count(transaction.writes, meta::keys::kViewHead, &ledger::Cell::key) > 0;
    return LedgerService::Fate{is_entry ? LedgerService::Mishap::kDropped : LedgerService::Mishap::kNone};
  };
  rival.wrong_ledger = &clone;
  sim->Start(rival);
  const uint64_t before = Total(&meta::Stats::takeovers);
  const auto detached = [](const Program& node) { return node.node->traffic().unattached_shards > 0; };
  const auto obeys = [&](const Program& node) {
    return std::ranges::any_of(std::views::iota(0, 64), [&](int i) {
      const std::string key = std::string(kNamespace) + "/" + std::to_string(i);
      return !sim->OwnerOf(std::to_string(i))->meta->HasInventory(key, node.node->traffic().incarnation);
    });
  };
  for (int i = 0; i < 200; ++i, sim->RunFor(100ms))
    ASSERT_FALSE(std::ranges::any_of(sim->nodes(), obeys) || std::ranges::any_of(sim->nodes(), detached))
        << i;
  EXPECT_GT(Total(&meta::Stats::takeovers), before);  // It has tried.
  sim->Kill(rival);
  sim->RunFor(1s);
  rival.wrong_ledger = nullptr;
}

}  // namespace
}  // namespace rangewell::sim
