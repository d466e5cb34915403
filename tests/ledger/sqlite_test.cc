#include "ledger/sqlite/sqlite.h"

#include <gtest/gtest.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <fstream>

#include "fixtures.h"
#include "ledger/open.h"

namespace rangewell::ledger {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPage = 4096;
const Scan kAll = {"a", "z"};
const Scan kPoll = {.begin = "a", .end = "z", .urgent = true, .with_identity = true};

std::vector<Cell> Cells(int first, int end) {
  std::vector<Cell> cells;
  for (int i = first; i < end; ++i) cells.push_back({"key" + std::to_string(i), std::string(200, 'v')});
  return cells;
}

// The first poll may only find the damage.
Page Poll(BlockingLedger& ledger) {
  std::optional<Page> page = ledger.Read(kPoll);
  if (!page) page = ledger.Read(kPoll);
  EXPECT_TRUE(page);
  return page.value_or(Page());
}

class SqliteLedger : public testing::Test {
 protected:
  std::string Load() const {
    std::ifstream file(path_, std::ios::binary);
    return {std::istreambuf_iterator<char>(file), {}};
  }
  void Store(std::string bytes, size_t at = 0, int bits = 0) const {
    bytes[at] = static_cast<char>(bytes[at] ^ bits);
    DeleteFiles();
    std::ofstream(path_, std::ios::binary) << bytes;
  }
  void DeleteFiles() const {
    for (const char* suffix : {"", "-wal", "-shm"}) fs::remove(path_ + suffix);
  }

  TempFolder folder_;
  std::string path_ = folder_ / "ledger.db";
  std::string address_ = NewSqlite(path_);
};

TEST_F(SqliteLedger, KeepsCellsAndRevisionWhenReopenedOrCreatedAgain) {
  const Commit commit = BlockingLedger(address_).Apply({{}, {{"a", "1"}}});
  ASSERT_TRUE(Create(address_, /*replace_damaged=*/true).ok());
  BlockingLedger reopened(address_);
  EXPECT_EQ(reopened.Get("a"), "1");
  EXPECT_EQ(Poll(reopened).revision, commit.revision);
}

TEST_F(SqliteLedger, AServerMakesNoFileAndNoTableAndGoesOnWhenThereAreSome) {
  DeleteFiles();
  BlockingLedger ledger(address_);
  for (const char* state : {"missing", "empty"}) {
    EXPECT_NE(Poll(ledger).fault.find(state), std::string::npos);
    EXPECT_FALSE(ledger.Read(kAll));
    EXPECT_EQ(ledger.Apply({{}, {{"a", "1"}}}).outcome, Outcome::kUnknown);
    EXPECT_EQ(fs::exists(path_), std::string_view(state) == "empty");
    EXPECT_EQ(Load(), "");
    std::ofstream(path_).flush();
  }
  ASSERT_TRUE(Create(address_).ok());
  EXPECT_EQ(Poll(ledger).fault, "");
  EXPECT_EQ(ledger.Apply({{}, {{"a", "1"}}}).outcome, Outcome::kCommitted);
}

// The headers of every page, and bytes from all over its rows.
TEST_F(SqliteLedger, AFlippedBitIsFoundOrChangesNothing) {
  const uint64_t revision = BlockingLedger(address_).Apply({{}, Cells(10, 50)}).revision;
  const std::string sound = Load();
  int found = 0;
  for (size_t at = 0; at < sound.size();
       at += at < 124 || at % kPage < 16 || at % kPage > kPage - 64 ? 1 : 53) {
    Store(sound, at, 1 << at % 8);
    BlockingLedger ledger(address_);
    const Page page = Poll(ledger);
    found += page.fault.empty() ? 0 : 1;
    ASSERT_TRUE(page.fault.empty() ? page.cells == Cells(10, 50) && page.revision == revision
                                   : page.cells.empty())
        << at;
  }
  EXPECT_GT(found, 200);
}

// Every search goes by the middle row first. The offset is from its key. Before that is the row's header.
class SqliteLedgerInUse : public SqliteLedger, public testing::WithParamInterface<std::pair<int, char>> {
 protected:
  void SetUp() override {
    BlockingLedger(address_).Apply({{}, Cells(1, 8)});
    const std::string bytes = Load();
    const size_t at = bytes.find("key4") + GetParam().first;
    file_.open(path_, std::ios::in | std::ios::out | std::ios::binary);
    ledger_ = std::make_unique<BlockingLedger>(address_);
    file_.seekp(static_cast<std::streamoff>(at))
        .put(static_cast<char>(bytes[at] ^ GetParam().second))
        .flush();
  }

  std::fstream file_;  // Closing it would release SQLite's locks.
  std::unique_ptr<BlockingLedger> ledger_;
};
INSTANTIATE_TEST_SUITE_P(, SqliteLedgerInUse,
                         testing::Values(std::pair(0, 'k' ^ 'o'), std::pair(0, 'k' ^ 'c'),
                                         std::pair(3, '4' ^ '5'), std::pair(3, '4' ^ '3'), std::pair(-3, 1)));

// These are urgent, since the other thread still has the pages that it read as the file was opened.
TEST_P(SqliteLedgerInUse, ADamagedKeyMisleadsNoScan) {
  EXPECT_FALSE(ledger_->Read({.begin = "key", .end = "kez", .urgent = true}));
  EXPECT_NE(Poll(*ledger_).fault.find("damaged"), std::string::npos);
}

TEST_P(SqliteLedgerInUse, NorAnyDelete) {
  EXPECT_EQ(ledger_->Apply({.writes = {{"key3"}, {"key5"}}, .urgent = true}).outcome, Outcome::kUnknown);
  EXPECT_NE(Poll(*ledger_).fault.find("damaged"), std::string::npos);
}

TEST_F(SqliteLedger, ADamagedFileIsReplacedOnlyByOrderAndIsKept) {
  BlockingLedger(address_).Apply({{}, Cells(10, 60)});
  const std::string half = Load().substr(0, Load().size() / kPage / 2 * kPage);
  Store(half);
  BlockingLedger ledger(address_);
  EXPECT_NE(Poll(ledger).fault.find("damaged"), std::string::npos);
  EXPECT_EQ(Create(address_).code(), Code::kInvalid);
  EXPECT_EQ(Load(), half);

  ASSERT_TRUE(Create(address_, /*replace_damaged=*/true).ok());
  EXPECT_EQ(Poll(ledger).fault, "");
  EXPECT_EQ(Poll(ledger).cells.size(), 0);
  EXPECT_EQ(std::ranges::count_if(fs::directory_iterator(folder_ / ""),
                                  [&](const fs::directory_entry& file) {
                                    return file.path().string().starts_with(path_ + ".damaged-") &&
                                           file.file_size() == half.size();
                                  }),
            1);
}

// SQLite reports such an error as damage.
TEST_F(SqliteLedger, ReadErrorsThatPassCostNoRow) {
  BlockingLedger(address_).Apply({{}, Cells(100, 200)});
  static std::atomic<bool> failing;
  const auto read = +[](int file, void* into, size_t size, off_t at) -> ssize_t {
    if (!failing || at < static_cast<off_t>(3 * kPage)) return pread(file, into, size, at);
    errno = EIO;
    return -1;
  };
  sqlite3_vfs* const system = sqlite3_vfs_find(nullptr);
  for (const char* call : {"pread", "pread64"})
    system->xSetSystemCall(system, call,
                           reinterpret_cast<sqlite3_syscall_ptr>(read));  // NOLINT(*-reinterpret-cast)
  failing = true;
  BlockingLedger ledger(address_);
  EXPECT_NE(Poll(ledger).fault, "");
  failing = false;
  EXPECT_EQ(Poll(ledger).cells, Cells(100, 200));
  system->xSetSystemCall(system, nullptr, nullptr);
}

TEST_F(SqliteLedger, ItAnswersAgainWhenItsFileIsBack) {
  BlockingLedger ledger(address_);
  ASSERT_EQ(ledger.Apply({{}, {{"a", "1"}}}).outcome, Outcome::kCommitted);
  const Identity identity = Poll(ledger).identity;
  fs::rename(path_, folder_ / "aside");
  EXPECT_FALSE(ledger.Read(kAll));
  fs::create_symlink(path_, path_);
  EXPECT_FALSE(ledger.Read(kAll));
  fs::rename(folder_ / "aside", path_);
  ASSERT_TRUE(ledger.Read(kAll));
  EXPECT_EQ(ledger.Get("a"), "1");
  EXPECT_TRUE(Poll(ledger).identity.MayBe(identity));
}

TEST_F(SqliteLedger, OnlyItsOwnerCanReadTheKeys) {
  DeleteFiles();
  const mode_t mask = umask(0);
  BlockingLedger ledger(NewSqlite(path_));
  ASSERT_EQ(ledger.Apply({{}, {{"a", "1"}}}).outcome, Outcome::kCommitted);
  umask(mask);
  for (const char* suffix : {"", "-wal", "-shm"})
    EXPECT_EQ(std::filesystem::status(path_ + suffix).permissions(), std::filesystem::perms{0600});
}

TEST_F(SqliteLedger, OneThatRootMakesBelongsToTheFoldersOwner) {
  DeleteFiles();
  if (chown(fs::path(path_).parent_path().c_str(), 977, 977) != 0)
    GTEST_SKIP() << "only root gives files away";
  ASSERT_TRUE(Create(address_).ok());
  struct stat facts {};
  ASSERT_EQ(stat(path_.c_str(), &facts), 0);
  EXPECT_EQ(facts.st_uid, 977U);
}

TEST_F(SqliteLedger, ManyMayCreateItAtOnce) {
  DeleteFiles();
  std::vector<std::jthread> servers;
  for (int i = 0; i < 8; ++i)
    servers.emplace_back([&] { EXPECT_TRUE(BlockingLedger(NewSqlite(path_)).Read({"a", "b"})); });
}

TEST_F(SqliteLedger, ADeletedFileIsNeverAPrivateLedger) {
  for (const char* suffix : {"", "-wal", "-shm"}) {
    DeleteFiles();
    BlockingLedger old(NewSqlite(path_));
    ASSERT_EQ(old.Apply({{}, {{"owner", "old"}}}).outcome, Outcome::kCommitted);
    fs::remove(path_ + suffix);
    const Commit commit = old.Apply({{}, {{"owner", "still"}}, true});
    const Page seen = Poll(old);
    EXPECT_EQ(commit.outcome == Outcome::kCommitted, *suffix != 0);

    // Another process finds only the files that have those names.
    for (const char* copied : {"", "-wal"}) {
      std::error_code missing;
      fs::copy_file(path_ + copied, folder_ / "seen" + suffix + "-db" + copied, missing);
    }
    BlockingLedger other("sqlite:" + folder_ / "seen" + suffix + "-db");
    EXPECT_EQ(Poll(other).cells, seen.cells) << suffix;
  }
}

TEST_F(SqliteLedger, AnOldServerFollowsTheNewFileAndLeavesItWhole) {
  auto old = std::make_unique<BlockingLedger>(address_);
  auto idle = std::make_unique<BlockingLedger>(address_);
  ASSERT_EQ(old->Apply({{}, {{"owner", "old"}}}).outcome, Outcome::kCommitted);
  const Identity identity = Poll(*old).identity;
  DeleteFiles();
  BlockingLedger fresh(NewSqlite(path_));
  EXPECT_EQ(fresh.Apply({{{"owner", std::nullopt}}, {{"owner", "new"}}}).outcome, Outcome::kCommitted);
  idle.reset();
  EXPECT_EQ(old->Get("owner"), "new");
  EXPECT_FALSE(Poll(*old).identity.MayBe(identity));
  old.reset();
  EXPECT_EQ(fresh.Get("owner"), "new");
}

TEST_F(SqliteLedger, AHeldLockDelaysNeitherTimeoutsNorUrgentReads) {
  BlockingLedger ledger(address_);
  sqlite3* other = nullptr;
  sqlite3_open(path_.c_str(), &other);
  ASSERT_EQ(sqlite3_exec(other, "BEGIN IMMEDIATE", nullptr, nullptr, nullptr), SQLITE_OK);

  auto waiting = ledger.Start({{}, {{"a", "1"}}});
  EXPECT_EQ(ledger.Apply({{}, {{"b", "1"}}}, 10ms).outcome, Outcome::kUnknown);
  EXPECT_TRUE(ledger.Read({.begin = "a", .end = "z", .urgent = true}));
  EXPECT_EQ(waiting.wait_for(0s), std::future_status::timeout);

  sqlite3_close(other);
  EXPECT_EQ(waiting.get().outcome, Outcome::kCommitted);
  EXPECT_EQ(ledger.Get("b"), std::nullopt) << "a call that timed out while queued is not made";
}

}  // namespace
}  // namespace rangewell::ledger
