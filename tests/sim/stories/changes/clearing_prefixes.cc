// A clear of a prefix has the force of any clear, and costs no other key, however many there are.
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "stories/ledger/overflow.h"

namespace rangewell::sim {
namespace {

class ClearingPrefixes : public Story {
 protected:
  const Call& Clear(const std::string& prefix) { return sim->Await(sim->Clear(0, 60s, prefix)); }

  // So only the log can say what becomes of them.
  Program& PutOnOneUnknownNode(const std::vector<std::string>& keys) {
    Begin({.nodes = 1, .replicas = 1, .shards = 1});
    for (const std::string& key : keys) sim->Await(sim->Put(0, key, 100));
    sim->AddNode();
    sim->AwaitServing();
    Program& holder = sim->nodes()[0];
    MakeAbsent(holder);
    sim->RunFor(5s);
    RestartMetas();
    sim->RunFor(15s);
    return holder;
  }

  bool Has(const std::string& key) { return sim->Await(sim->Stat(1, key, 20s)).ok(); }
};

INSTANTIATE_TEST_SUITE_P(, ClearingPrefixes, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(ClearingPrefixes, TakesOnlyTheKeysThatBeginWithIt) {
  Begin();
  for (const char* key : {"a", "a/", "a/1", "a/b/2", "ab", "b/a/"}) Put(key);
  EXPECT_EQ(Clear("a/").cleared, 3);
  for (const char* key : {"a", "ab", "b/a/"}) EXPECT_TRUE(Has(key));
  EXPECT_EQ(Clear("a").cleared, 2);
  EXPECT_TRUE(Has("b/a/"));
}

TEST_P(ClearingPrefixes, ManyThatWaitKeepNoOtherNamespaceWaiting) {
  Begin({.shards = 1});
  for (int i = 0; i < 70; ++i) sim->Put(0, std::to_string(i) + "/k", 1, 5s, /*replicas=*/4);
  sim->AwaitCalls();
  sim->Pause(sim->nodes()[0]);
  for (int i = 0; i < 70; ++i) sim->Clear(0, 60s, std::to_string(i) + "/");
  sim->RunFor(500ms);
  bool cleared = false;
  sim->StartTenant("other", nullptr).client->ClearAsync({1s}, [&](const auto& count) {
    cleared = count.ok();
  });
  sim->RunFor(2s);
  EXPECT_TRUE(cleared);
  sim->Resume(sim->nodes()[0]);
  sim->AwaitCalls();
}

TEST_P(ClearingPrefixes, ARemoveOfAKeyIsNoClearOfThatPrefix) {
  Program& holder = PutOnOneUnknownNode({"a/", "a/1"});
  EXPECT_CODE(Remove("a/"), kOk);
  sim->Resume(holder);
  sim->RunFor(10s);
  EXPECT_FALSE(Has("a/"));
  EXPECT_TRUE(Has("a/1"));
}

TEST_P(ClearingPrefixes, OutlastsTakeoversAndAnOverflowOfTheLog) {
  Program& holder = PutOnOneUnknownNode({"ann/1", "ann/2", "bob/x/1", "bob/y/1", "cy1", "cz", "dee/1"});
  for (const char* prefix : {"ann/", "bob/x", "cy"}) EXPECT_CODE(Clear(prefix), kOk);
  if (GetParam() % 2 == 0) RestartMetas();
  ChangeManyOtherKeys(*sim);
  sim->RunFor(15s);
  sim->ledger().space = {.quota = 8 * kKiB};
  for (int i = 0; i < 170; ++i, sim->RunFor(500ms))
    EXPECT_CODE(Clear("user " + std::to_string(i) + "/"), kOk);
  sim->ledger().space = {};
  ASSERT_TRUE(Head("cz").has_base());
  if (GetParam() > 2) RestartMetas();

  sim->Resume(holder);
  sim->RunFor(20s);
  for (const char* key : {"ann/1", "ann/2", "bob/x/1", "cy1"}) EXPECT_FALSE(Has(key)) << key;
  for (const char* key : {"bob/y/1", "cz", "dee/1"}) EXPECT_TRUE(Has(key)) << key;
}

TEST_P(ClearingPrefixes, AlsoBesideTheReceiptsOfAnEarlierRelease) {
  Program& holder = PutOnOneUnknownNode({"ann/1", "bob/1"});
  for (Program& meta : sim->metas()) sim->Kill(meta);
  LedgerService::Contents contents = sim->ledger().contents();
  int folders = 0;
  for (auto& [key, value] : contents.cells) {
    wire::Receipts receipts;
    if (!key.starts_with(meta::keys::Receipts(0)) || !meta::ParseChecked({key, value}, receipts)) continue;
    receipts.clear_with_folders();
    for (uint64_t& hash : *receipts.mutable_keys()) {
      if (hash == meta::Receipts::HashOfFolder("sim/ann/")) hash = ++folders;
    }
    value = meta::CheckedCell(key, receipts).value.value_or("");
  }
  ASSERT_EQ(folders, 1);
  sim->ledger().Replace(std::move(contents));
  RestartMetas();
  sim->RunFor(15s);
  EXPECT_CODE(Clear("ann/"), kOk);
  ChangeManyOtherKeys(*sim);

  sim->Resume(holder);
  sim->RunFor(20s);
  EXPECT_FALSE(Has("ann/1"));
  EXPECT_TRUE(Has("bob/1"));
}

TEST_P(ClearingPrefixes, ThoseThatReceiptsCannotTellApartAreRefusedBeforeTheyFillTheLog) {
  Program& holder = PutOnOneUnknownNode({"users/0/a", "users/kept/a"});
  sim->ledger().space = {.quota = 8 * kKiB};
  int cleared = 0;
  while (cleared < 100 && Clear("users/" + std::to_string(cleared) + "/").ok()) ++cleared;
  EXPECT_EQ(cleared, 16);
  ChangeManyOtherKeys(*sim);

  sim->Resume(holder);
  sim->RunFor(20s);
  EXPECT_FALSE(Has("users/0/a"));
  EXPECT_TRUE(Has("users/kept/a"));
  sim->ledger().space = {.quota = 8 * kKiB};
  EXPECT_EQ(Clear("users/kept/").cleared, 1);
}

TEST_P(ClearingPrefixes, ButNotForTheSakeOfARunThatHasCrashed) {
  Begin({.shards = 1});
  Put("users/0/a");
  Restart(*Holders("users/0/a").at(0));
  sim->RunFor(11min);
  ASSERT_EQ(Head("users/0/a").receipt_cells_size(), 1);
  sim->ledger().space = {.quota = 8 * kKiB};
  for (int i = 0; i < 30; ++i) EXPECT_CODE(Clear("users/" + std::to_string(i) + "/"), kOk);
  sim->ledger().space = {};
}

// A known issue.
TEST_P(ClearingPrefixes, OneTenantsStillGetAnothersRefused) {
  Begin({.nodes = 1, .replicas = 1, .shards = 1});
  client::Engine& other = *sim->StartTenant("other", nullptr).client;
  std::optional<bool> ok;
  const auto done = [&](const auto& result) { ok = result.ok(); };
  const auto succeeded = [&] {
    Until([&] { return ok.has_value(); });
    return std::exchange(ok, std::nullopt) == true;
  };
  other.PutAsync("users/0/a", {std::as_bytes(std::span("state"))}, {}, done);
  ASSERT_TRUE(succeeded());
  Put("users/0/a");
  sim->AddNode();
  sim->AwaitServing();
  MakeAbsent(sim->nodes()[0]);
  sim->RunFor(5s);
  RestartMetas();
  sim->RunFor(15s);

  sim->ledger().space = {.quota = 8 * kKiB};
  other.ClearPrefixAsync("users/1/", {30s}, done);
  EXPECT_TRUE(succeeded());
  for (int i = 0; Clear("users/" + std::to_string(i) + "/").ok(); ++i) ASSERT_LT(i, 100);
  other.ClearPrefixAsync("users/2/", {30s}, done);
  KNOWN_ISSUE(succeeded());
  sim->ledger().space = {};
  other.ClearAsync({30s}, done);
  EXPECT_TRUE(succeeded());
}

}  // namespace
}  // namespace rangewell::sim
