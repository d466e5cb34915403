// A sound ledger always passes for itself, and neither a copy nor a restore does.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "fixtures.h"

namespace rangewell::ledger {
namespace {

const Scan kPoll{.begin = "beat", .end = "beau", .urgent = true, .with_identity = true};

Identity IdentityOf(BlockingLedger& ledger) {
  std::optional<Page> page;
  EXPECT_TRUE(Eventually([&] { return (page = ledger.Read(kPoll, 1s)).has_value(); }));
  return page.value_or(Page()).identity;
}

// As a founder does: it reads the identity, and then writes.
Identity Record(BlockingLedger& ledger) {
  const Identity identity = IdentityOf(ledger);
  EXPECT_TRUE(Eventually([&] { return ledger.Apply({{}, {{"map", "1"}}}).outcome == Outcome::kCommitted; }));
  return {identity.id, identity.lead};
}

// Writers whose transactions land or are refused, and on each member a server that polls without a pause.
class Traffic {
 public:
  Traffic(const EtcdCluster& etcd, int members) : polls_(members) {
    for (int i = 0; i < members; ++i) {
      threads_.emplace_back([address = etcd.address(i)](const std::stop_token& stop) {
        for (BlockingLedger ledger(address); !stop.stop_requested();) {
          auto landing = ledger.Start({{}, {{"beat", "1"}}}, 1s);
          ledger.Apply({{{"beat", "2"}}, {{"beat", "3"}}}, 1s);
          landing.wait();
        }
      });
    }
    BlockingLedger founder(etcd.address());
    recorded_ = Record(founder);
    for (int i = 0; i < members; ++i) {
      threads_.emplace_back([this, i, address = etcd.address(i)](const std::stop_token& stop) {
        for (BlockingLedger ledger(address); !stop.stop_requested();) {
          const std::optional<Page> page = ledger.Read(kPoll, 1s);
          if (!page) continue;
          EXPECT_TRUE(page->identity.MayBe(recorded_));
          ++polls_[i];
        }
      });
    }
  }

  void AwaitPolls() {
    for (const std::atomic<int>& polls : polls_)
      EXPECT_TRUE(Eventually([&, before = polls.load()] { return polls > before + 20; }));
  }

 private:
  Identity recorded_;
  std::vector<std::atomic<int>> polls_;
  std::vector<std::jthread> threads_;
};

TEST(EtcdIdentity, OutlastsElectionsCrashesAndDefragmenting) {
  EtcdCluster etcd(3);
  Traffic traffic(etcd, 3);
  traffic.AwaitPolls();
  const int leader = etcd.Leader();
  etcd.Kill(leader);
  traffic.AwaitPolls();
  etcd.Start(leader);  // It lags at first.
  etcd.AwaitServing(leader);
  for (int i = 0; i < 3; ++i) {
    EXPECT_NE(etcd.Control(i, "defrag").find("Finished"), std::string::npos);
    traffic.AwaitPolls();
  }
  for (int i = 0; i < 3; ++i) etcd.Kill(i);
  for (int i = 0; i < 3; ++i) etcd.Start(i);
  traffic.AwaitPolls();
}

TEST(EtcdIdentity, OutlastsTheReplacementOfEveryMember) {
  EtcdCluster etcd(3);
  Traffic traffic(etcd, 3);
  for (int i = 0; i < 3; ++i) {
    etcd.Replace(i);
    traffic.AwaitPolls();
  }
}

// OLD_ETCD is the folder of an earlier release's program.
TEST(EtcdIdentity, OutlastsAnUpgrade) {
  const char* const old_etcd = std::getenv("OLD_ETCD");
  if (old_etcd == nullptr) GTEST_SKIP() << "OLD_ETCD is not set";
  EtcdCluster etcd(3, std::filesystem::path(old_etcd) / "etcd");
  Traffic traffic(etcd, 3);
  for (int i = 0; i < 3; ++i) {
    traffic.AwaitPolls();
    etcd.Kill(i);
    etcd.Start(i);
    etcd.AwaitServing(i);
  }
  traffic.AwaitPolls();
}

TEST(EtcdIdentity, ARestoreIsSeenThoughItKeepsTheClustersIdAndRevision) {
  EtcdCluster etcd(3);
  BlockingLedger ledger(etcd.address());
  for (int restores = 0; restores < 2; ++restores) {
    const Identity recorded = Record(ledger);
    for (int i = 0; i < 20; ++i) ledger.Apply({{}, {{"beat", "1"}}});
    const uint64_t revision = ledger.Read(kPoll).value_or(Page()).revision;
    EXPECT_TRUE(IdentityOf(ledger).MayBe(recorded));
    etcd.SaveAndRestore();

    BlockingLedger started_later(etcd.address());
    for (BlockingLedger* reader : {&ledger, &started_later}) {
      EXPECT_EQ(IdentityOf(*reader).id, recorded.id);
      EXPECT_GE(reader->Read(kPoll).value_or(Page()).revision, revision);
      EXPECT_FALSE(IdentityOf(*reader).MayBe(recorded));
    }
  }
}

TEST(EtcdIdentity, AnotherClusterHasAnother) {
  const EtcdCluster one(1);
  const EtcdCluster other(1);
  BlockingLedger first(one.address());
  BlockingLedger second(other.address());
  EXPECT_FALSE(IdentityOf(second).MayBe(Record(first)));
}

class SqliteIdentity : public testing::Test {
 protected:
  static Identity At(const std::string& path) {
    BlockingLedger ledger("sqlite:" + path);
    return IdentityOf(ledger);
  }
  static Identity RecordAt(const std::string& path) {
    BlockingLedger ledger(NewSqlite(path));
    return Record(ledger);
  }

  TempFolder folder_;
  std::string path_ = folder_ / "ledger.db";
  Identity recorded_ = RecordAt(path_);
};

TEST_F(SqliteIdentity, OutlastsARestartAndANewName) {
  EXPECT_TRUE(At(path_).MayBe(recorded_));
  std::filesystem::rename(path_, folder_ / "renamed.db");
  EXPECT_TRUE(At(folder_ / "renamed.db").MayBe(recorded_));
}

TEST_F(SqliteIdentity, ACopyHasAnotherEvenInTheOriginalsPlace) {
  const std::string backup = folder_ / "backup.db";
  std::filesystem::copy_file(path_, backup);
  EXPECT_FALSE(At(backup).MayBe(recorded_));
  std::this_thread::sleep_for(20ms);  // A file's times come from a clock that ticks every few milliseconds.
  std::filesystem::remove(path_);
  std::filesystem::copy_file(backup, path_);  // It may well get the same inode.
  EXPECT_FALSE(At(path_).MayBe(recorded_));
}

}  // namespace
}  // namespace rangewell::ledger
