#include "ledger/sqlite/sqlite.h"

#include <gtest/gtest.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <atomic>
#include <fstream>
#include <set>

#include "fixtures.h"
#include "ledger/checksum.h"

namespace rangewell::ledger {
namespace {

constexpr size_t kPage = 4096;
constexpr char kInner = 2, kInnerWithRowIds = 5, kLeaf = 10, kLeafWithRowIds = 13;  // A page's first byte.

class SqliteLedger : public testing::Test {
 protected:
  TempFolder folder_;
  std::string path_ = folder_ / "ledger.db";
  std::string address_ = "sqlite:" + path_;
};

TEST_F(SqliteLedger, KeepsCellsAndRevisionWhenReopened) {
  const Commit commit = BlockingLedger(address_).Apply({{}, {{"a", "1"}}});
  BlockingLedger reopened(address_);
  EXPECT_EQ(reopened.Get("a"), "1");
  EXPECT_EQ(reopened.Read({"a", "b"})->revision, commit.revision);
}

TEST_F(SqliteLedger, AFlippedBitDoesNotMoveTheRevision) {
  BlockingLedger ledger(address_);
  sqlite3* disk = nullptr;
  sqlite3_open(path_.c_str(), &disk);
  for (int bit = 0; bit < 64; ++bit) {
    const uint64_t revision = ledger.Apply({{}, {{"a", "1"}}}).revision;
    const std::string flip =
        "UPDATE revision SET number = " + std::to_string(static_cast<int64_t>(revision ^ uint64_t{1} << bit));
    EXPECT_EQ(sqlite3_exec(disk, flip.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
    EXPECT_EQ(ledger.Read({"a", "b"})->revision, revision);
    EXPECT_EQ(ledger.Apply({{}, {{"a", "2"}}}).revision, revision + 1);
  }
  sqlite3_close(disk);
}

// In the file, and after it was opened. The rows are not in the digest, so the mirror is no help. Every
// search goes by the middle row first.
class SqliteLedgerOutOfOrder : public SqliteLedger {
 protected:
  void Damage(int offset, char bits, bool in_every_tree = false) {
    sqlite3* disk = nullptr;
    sqlite3_open(path_.c_str(), &disk);
    for (int i = 1; i <= 7; ++i) {
      const std::string row =
          "INSERT OR IGNORE INTO cells VALUES (CAST('key" + std::to_string(i) + "' AS BLOB), x'00')";
      ASSERT_EQ(sqlite3_exec(disk, row.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
    }
    ASSERT_EQ(sqlite3_exec(disk, "PRAGMA wal_checkpoint(TRUNCATE)", nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(disk);
    file_.open(path_, std::ios::in | std::ios::out | std::ios::binary);
    const std::string bytes(std::istreambuf_iterator<char>(file_), {});
    for (size_t key = 0; (key = bytes.find("key4", key + 1)) != std::string::npos;) {
      const size_t at = key + offset;
      file_.seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(bytes[at] ^ bits)).flush();
      if (!in_every_tree) break;
    }
  }

  // The first scan may only find the damage.
  size_t CountFrom(const std::string& begin) {
    const std::optional<Page> page = ledger_.Read({begin, "kez"});
    return (page ? page : ledger_.Read({begin, "kez"}))->cells.size();
  }

  std::fstream file_;  // Closing it would release SQLite's locks.
  BlockingLedger ledger_{address_};
};

// In one tree, or alike in all, so that only the order of the keys shows it.
class SqliteLedgerDamagedKey : public SqliteLedgerOutOfOrder, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, SqliteLedgerDamagedKey, testing::Bool());

TEST_P(SqliteLedgerDamagedKey, NoDeleteGoesAstray) {
  Damage(0, 'k' ^ 'o', GetParam());
  EXPECT_EQ(ledger_.Apply({{}, {{"key6"}}}).outcome, Outcome::kCommitted);
  EXPECT_EQ(CountFrom("key"), 5);
}

TEST_P(SqliteLedgerDamagedKey, NoDeleteLeavesATwinOfItsKey) {
  Damage(3, '4' ^ '5', GetParam());
  EXPECT_EQ(ledger_.Apply({{}, {{"key5"}}}).outcome, Outcome::kCommitted);
  EXPECT_EQ(ledger_.Get("key5"), std::nullopt);
}

TEST_P(SqliteLedgerDamagedKey, AKeyThatBecomesItsNeighboursLeavesItToTheNeighbour) {
  std::string value = "sound";
  const uint32_t checksum = Checksum("key3", value);
  value.append(reinterpret_cast<const char*>(&checksum), kChecksumBytes);
  ASSERT_EQ(ledger_.Apply({{}, {{"key3", value}}}).outcome, Outcome::kCommitted);
  Damage(3, '4' ^ '3', GetParam());
  EXPECT_EQ(CountFrom("key"), 7);
  EXPECT_EQ(ledger_.Get("key3"), value);
}

TEST_P(SqliteLedgerDamagedKey, NoScanStopsShort) {
  Damage(0, 'k' ^ 'o', GetParam());
  EXPECT_EQ(CountFrom("key"), 6);
}

TEST_P(SqliteLedgerDamagedKey, NoScanBeginsLate) {
  Damage(0, 'k' ^ 'c', GetParam());
  EXPECT_EQ(CountFrom("key"), 6);
}

TEST_P(SqliteLedgerDamagedKey, NoWritesGoAstrayAndHideTheDamage) {
  Damage(0, 'k' ^ 'c', GetParam());
  for (const char* key : {"key0a", "key0b", "key0c", "key0d"})
    EXPECT_EQ(ledger_.Apply({{}, {{key, "1"}}}).outcome, Outcome::kCommitted);
  EXPECT_EQ(CountFrom("key0c"), 8);
}

TEST_F(SqliteLedgerOutOfOrder, NorWhenAKeyHasBecomeText) {
  Damage(-2, 1);  // The row's header has the key's type, and then the value's.
  EXPECT_EQ(CountFrom("key"), 7);
}

// The row's size, its header's size, and the types of its key and value, which hold their lengths.
class SqliteLedgerMalformed : public SqliteLedgerOutOfOrder, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, SqliteLedgerMalformed, testing::Range(0, 32));

TEST_P(SqliteLedgerMalformed, ABitInARowsHeaderCostsNoOtherRow) {
  Damage(-1 - GetParam() / 8, static_cast<char>(1 << GetParam() % 8));
  const Transaction erase{{}, {{"key6"}}};
  if (ledger_.Apply(erase).outcome != Outcome::kCommitted) {  // The first try may only find the damage.
    EXPECT_EQ(ledger_.Apply(erase).outcome, Outcome::kCommitted);
  }
  ledger_.Read({"key", "kez"});
  ASSERT_TRUE(ledger_.Read({"key", "kez"}));
  for (const char* key : {"key1", "key2", "key3", "key5", "key7"})
    EXPECT_EQ(ledger_.Get(key), std::string(1, '\0'));
  EXPECT_EQ(ledger_.Get("key6"), std::nullopt);
}

TEST_F(SqliteLedger, APageThatCannotBeReadInEitherTableCostsOnlyItsOwnRows) {
  Transaction rows;
  for (int i = 100; i < 200; ++i) rows.writes.push_back({"key" + std::to_string(i), std::string(200, 'v')});
  ASSERT_EQ(BlockingLedger(address_).Apply(rows).outcome, Outcome::kCommitted);
  {
    std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    std::set<char> kinds;
    for (size_t at = 0; (at = bytes.find("key150vvvv", at + 1)) != std::string::npos;) {
      const size_t page = at / kPage * kPage;
      if (bytes[page] != kLeaf && bytes[page] != kLeafWithRowIds) continue;
      kinds.insert(bytes[page]);
      file.seekp(static_cast<std::streamoff>(page)).put(11);
    }
    ASSERT_EQ(kinds.size(), 2);
  }
  const std::optional<Page> page = BlockingLedger(address_).Read({"key", "kez"});
  ASSERT_TRUE(page);
  EXPECT_LT(page->cells.size(), 100);
  EXPECT_GE(page->cells.size(), 100 - kPage / 200);
}

// A byte of each page after the schema's: its type, its free room, its count of rows, pointers to a row and a
// page, and a row's end.
class SqliteLedgerTree : public SqliteLedger, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, SqliteLedgerTree, testing::Values(0, 2, 4, 9, 11, 4095));

TEST_P(SqliteLedgerTree, AFlippedBitChangesNothing) {
  std::vector<Cell> cells;
  for (int i = 10; i < 34; ++i) cells.push_back({"key" + std::to_string(i), std::string(200, 'v')});
  std::vector<Cell> longer = cells;
  for (Cell& cell : longer) *cell.value += "w";
  const uint64_t revision = BlockingLedger(address_).Apply({{}, cells}).revision;
  std::ifstream file(path_, std::ios::binary);
  const std::string sound(std::istreambuf_iterator<char>(file), {});
  ASSERT_EQ(sound[kPage], kInner);  // Both tables have more than one page.
  ASSERT_EQ(sound[2 * kPage], kInnerWithRowIds);
  for (size_t at = kPage + GetParam(); at < sound.size(); at += kPage) {
    for (int bit : {0, 1, 3}) {
      std::string bytes = sound;
      bytes[at] = static_cast<char>(bytes[at] ^ 1 << bit);
      std::ofstream(path_, std::ios::binary) << bytes;
      SCOPED_TRACE(std::to_string(at) + " " + std::to_string(bit));
      BlockingLedger ledger(address_);
      std::optional<Page> page = ledger.Read({"a", "z"});
      ASSERT_TRUE(page && page->cells == cells && page->revision == revision);
      if (ledger.Apply({{}, longer}).outcome != Outcome::kCommitted) {  // It may only find the damage.
        ASSERT_EQ(ledger.Apply({{}, longer}).outcome, Outcome::kCommitted);
      }
      if (!(page = ledger.Read({"a", "z"}))) page = ledger.Read({"a", "z"});
      ASSERT_TRUE(page && page->cells == longer && page->revision == revision + 1);
    }
  }
}

class SqliteLedgerFile : public SqliteLedger {
 protected:
  static std::vector<Cell> Cells(int first, int end, size_t size = 400) {
    std::vector<Cell> cells;
    for (int i = first; i < end; ++i) cells.push_back({"key" + std::to_string(i), std::string(size, 'v')});
    return cells;
  }
  static std::vector<Cell> Erasures(std::vector<Cell> cells) {
    for (Cell& cell : cells) cell.value.reset();
    return cells;
  }

  // The first try of each may only find the damage.
  static bool Write(BlockingLedger& ledger, const std::vector<Cell>& cells) {
    Transaction transaction{{}, cells};
    transaction.urgent = true;  // The other thread still has the pages that it read when it was opened.
    return ledger.Apply(transaction).outcome == Outcome::kCommitted ||
           ledger.Apply(transaction).outcome == Outcome::kCommitted;
  }
  static bool Has(BlockingLedger& ledger, const std::vector<Cell>& cells) {
    std::optional<Page> page = ledger.Read({"a", "z"});
    if (!page) page = ledger.Read({"a", "z"});
    return page && page->cells == cells;
  }

  std::string Load() const {
    std::ifstream file(path_, std::ios::binary);
    return {std::istreambuf_iterator<char>(file), {}};
  }
  void Store(std::string bytes, size_t at = 0, int bits = 0) const {
    bytes[at] = static_cast<char>(bytes[at] ^ bits);
    std::ofstream(path_, std::ios::binary) << bytes;
  }
  static size_t Short(const std::string& bytes, size_t at) {
    return size_t{static_cast<uint8_t>(bytes[at])} << 8 | static_cast<uint8_t>(bytes[at + 1]);
  }
};

// Erasing rows has SQLite merge their page with those beside it, to which the damaged pointer is one.
TEST_F(SqliteLedgerFile, APointerThatIsDamagedWhileItIsOpenCostsNoRow) {
  {
    BlockingLedger ledger(address_);
    ASSERT_TRUE(Write(ledger, Cells(10, 50)));
  }
  const std::string sound = Load();
  for (size_t root : {kPage, 2 * kPage}) {
    ASSERT_GE(Short(sound, root + 3), 2);
    const size_t second_child = root + Short(sound, root + 14) + 3;
    for (size_t page = 2; page <= sound.size() / kPage; ++page) {
      SCOPED_TRACE(std::to_string(root) + " " + std::to_string(page));
      Store(sound);
      std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);  // It outlives the locks.
      BlockingLedger ledger(address_);
      file.seekp(static_cast<std::streamoff>(second_child)).put(static_cast<char>(page)).flush();
      ASSERT_TRUE(Write(ledger, Erasures(Cells(10, 16))));
      ASSERT_TRUE(Has(ledger, Cells(16, 50)));
    }
  }
}

TEST_F(SqliteLedgerFile, ADamagedListOfFreePagesStopsNoWrite) {
  {
    BlockingLedger ledger(address_);
    ASSERT_TRUE(Write(ledger, Cells(10, 60)));
    ASSERT_TRUE(Write(ledger, Erasures(Cells(20, 60))));
  }
  const std::string sound = Load();
  ASSERT_GT(Short(sound, 38), 2);  // The number of free pages. The header also has the page that lists them.
  const size_t list = (Short(sound, 34) - 1) * kPage;
  for (size_t at = list; at < list + 16; ++at) {
    for (int bits : {1, 4}) {
      SCOPED_TRACE(std::to_string(at - list) + " " + std::to_string(bits));
      Store(sound, at, bits);
      BlockingLedger ledger(address_);
      ASSERT_TRUE(Write(ledger, Cells(20, 70)));
      ASSERT_TRUE(Has(ledger, Cells(10, 70)));
    }
  }
}

TEST_F(SqliteLedgerFile, AFlippedBitInTheFirstPageChangesNothing) {
  const uint64_t revision = BlockingLedger(address_).Apply({{}, Cells(10, 30)}).revision;
  const std::string sound = Load();
  // The headers of the file and the page, and then some bytes of the schema.
  for (size_t at = 0; at < kPage; at += at < 124 ? 1 : 61) {
    SCOPED_TRACE(at);
    Store(sound, at, 1 << at % 8);
    BlockingLedger ledger(address_);
    ASSERT_TRUE(Write(ledger, Cells(30, 40)));
    ASSERT_TRUE(Has(ledger, Cells(10, 40)));
    ASSERT_EQ(ledger.Read({"a", "b"})->revision, revision + 1);
  }
}

TEST_F(SqliteLedgerFile, NorDoSeveral) {
  BlockingLedger(address_).Apply({{}, Cells(10, 30)});
  std::string bytes = Load();
  for (const size_t at : {0, 16, 21, 100, 103, 4000}) bytes[at] = static_cast<char>(bytes[at] ^ 5);
  Store(bytes);
  BlockingLedger ledger(address_);
  ASSERT_TRUE(Write(ledger, Cells(30, 40)));
  ASSERT_TRUE(Has(ledger, Cells(10, 40)));
}

TEST_F(SqliteLedgerFile, NorDoesAWrongCountOfPagesOrTheLossOfTheWholePage) {
  const uint64_t revision = BlockingLedger(address_).Apply({{}, Cells(10, 30)}).revision;
  const std::string sound = Load();
  using Damage = std::tuple<size_t, size_t, char>;
  for (const auto& [at, size, byte] :
       {Damage(30, 1, 3), Damage(0, kPage, 0), Damage(0, 512, 'x'), Damage(3584, 512, 0)}) {
    SCOPED_TRACE(std::to_string(at) + " " + std::to_string(size));
    Store(std::string(sound).replace(at, size, size, byte));
    ASSERT_TRUE(OpenSqlite(path_).ok());
    BlockingLedger ledger(address_);
    ASSERT_TRUE(Write(ledger, Cells(30, 40)));
    ASSERT_TRUE(Has(ledger, Cells(10, 40)));
    ASSERT_EQ(ledger.Read({"a", "b"})->revision, revision + 1);
  }
}

TEST_F(SqliteLedgerFile, OneThatIsCutShortIsNotTakenForWhole) {
  BlockingLedger(address_).Apply({{}, Cells(10, 60)});
  const std::string half = Load().substr(0, Load().size() / kPage / 2 * kPage);
  Store(half, 30, 3);
  const std::string stored = Load();
  EXPECT_FALSE(OpenSqlite(path_).ok());
  EXPECT_EQ(Load(), stored);
}

TEST_F(SqliteLedgerFile, NorDoesOneThatFlipsWhileItIsOpen) {
  BlockingLedger(address_).Apply({{}, Cells(10, 30)});
  const std::string sound = Load();
  for (int at = 0; at < 124; ++at) {
    SCOPED_TRACE(at);
    Store(sound);
    std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);  // It outlives the locks.
    BlockingLedger ledger(address_);
    ASSERT_TRUE(Write(ledger, Cells(30, 35)));
    sqlite3* other = nullptr;  // After this, every page is read from the file again.
    sqlite3_open(path_.c_str(), &other);
    ASSERT_EQ(sqlite3_exec(other, "PRAGMA wal_checkpoint(TRUNCATE)", nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(other);
    const int byte = file.seekg(at).get();
    file.seekp(at).put(static_cast<char>(byte ^ 1 << at % 8)).flush();
    ASSERT_TRUE(Write(ledger, Cells(35, 40)));
    ASSERT_TRUE(Has(ledger, Cells(10, 40)));
  }
}

TEST_F(SqliteLedgerFile, ABitThatFlipsInTheSchemaKeepsNoOtherServerFromStarting) {
  BlockingLedger(address_).Apply({{}, Cells(10, 30)});
  const std::string sound = Load();
  for (const bool copied_to_the_log : {false, true}) {
    SCOPED_TRACE(copied_to_the_log);
    Store(sound);
    std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);  // It outlives the locks.
    BlockingLedger running(address_);
    ASSERT_TRUE(Write(running, Cells(30, 35)));
    sqlite3* other = nullptr;
    sqlite3_open(path_.c_str(), &other);
    ASSERT_EQ(sqlite3_exec(other, "PRAGMA wal_checkpoint(TRUNCATE)", nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(other);
    file.seekp(static_cast<std::streamoff>(sound.find("TABLE cells"))).put('T' ^ 1).flush();
    ASSERT_TRUE(!copied_to_the_log || Write(running, Cells(35, 40)));

    ASSERT_TRUE(OpenSqlite(path_).ok());
    BlockingLedger started(address_);
    ASSERT_TRUE(Write(started, Cells(35, 45)));
    ASSERT_TRUE(Write(running, Cells(45, 50)));
    ASSERT_TRUE(Has(started, Cells(10, 50)));
  }
}

// SQLite reports such an error as damage.
TEST_F(SqliteLedgerFile, ReadErrorsThatPassCostNoRow) {
  BlockingLedger(address_).Apply({{}, Cells(100, 200)});
  static std::atomic<int> failures;
  const auto read = +[](int file, void* into, size_t size, off_t at) -> ssize_t {
    const ssize_t got = pread(file, into, size, at);
    const std::string_view page(static_cast<char*>(into), std::max<ssize_t>(got, 0));
    if (page.find("key150vv") == std::string_view::npos || page[0] == kInner || failures-- <= 0) return got;
    errno = EIO;
    return -1;
  };
  sqlite3_vfs* const system = sqlite3_vfs_find(nullptr);
  for (const char* call : {"pread", "pread64"})
    system->xSetSystemCall(system, call, reinterpret_cast<sqlite3_syscall_ptr>(read));
  for (int count = 1; count < 50 && !HasFailure(); ++count) {
    failures = count;
    BlockingLedger ledger(address_);
    failures = 0;
    EXPECT_TRUE(Has(ledger, Cells(100, 200))) << count;
  }
  system->xSetSystemCall(system, nullptr, nullptr);
}

TEST_F(SqliteLedger, ItAnswersAgainWhenItsFileIsBack) {
  BlockingLedger ledger(address_);
  ASSERT_EQ(ledger.Apply({{}, {{"a", "1"}}}).outcome, Outcome::kCommitted);
  std::filesystem::rename(path_, folder_ / "aside");
  EXPECT_FALSE(ledger.Read({"a", "z"}));
  std::filesystem::create_symlink(path_, path_);
  EXPECT_FALSE(ledger.Read({"a", "z"}));
  std::filesystem::rename(folder_ / "aside", path_);
  ASSERT_TRUE(ledger.Read({"a", "z"}));
  EXPECT_EQ(ledger.Get("a"), "1");
}

TEST_F(SqliteLedger, AFileWithNoMirrorKeepsItsCells) {
  BlockingLedger(address_).Apply({{}, {{"a", "1"}}});
  sqlite3* disk = nullptr;
  sqlite3_open(path_.c_str(), &disk);
  EXPECT_EQ(sqlite3_exec(disk,
                         "DROP TRIGGER inserted; DROP TRIGGER updated; DROP TRIGGER deleted; DROP TABLE "
                         "mirror; PRAGMA user_version = 0",
                         nullptr, nullptr, nullptr),
            SQLITE_OK);
  sqlite3_close(disk);
  EXPECT_EQ(BlockingLedger(address_).Get("a"), "1");
}

TEST_F(SqliteLedger, OnlyItsOwnerCanReadTheKeys) {
  const mode_t mask = umask(0);
  BlockingLedger ledger(address_);
  ASSERT_EQ(ledger.Apply({{}, {{"a", "1"}}}).outcome, Outcome::kCommitted);
  umask(mask);
  for (const char* suffix : {"", "-wal", "-shm"})
    EXPECT_EQ(std::filesystem::status(path_ + suffix).permissions(), std::filesystem::perms{0600});
}

TEST_F(SqliteLedger, ManyMayCreateItAtOnce) {
  std::vector<std::jthread> servers;
  for (int i = 0; i < 8; ++i)
    servers.emplace_back([&] { EXPECT_TRUE(BlockingLedger(address_).Read({"a", "b"})); });
}

TEST_F(SqliteLedger, ADeletedFileIsNeverAPrivateLedger) {
  for (const char* suffix : {"", "-wal", "-shm"}) {
    BlockingLedger old(address_);
    ASSERT_EQ(old.Apply({{}, {{"owner", "old"}}}).outcome, Outcome::kCommitted);
    std::filesystem::remove(path_ + suffix);
    EXPECT_EQ(old.Apply({{{"owner", "old"}}, {{"owner", "still"}}, true}).outcome, Outcome::kUnknown);
    EXPECT_FALSE(old.Read({"a", "z"}));
  }
}

TEST_F(SqliteLedger, AnOldServerLeavesTheNewFileAlone) {
  auto old = std::make_unique<BlockingLedger>(address_);
  ASSERT_EQ(old->Apply({{}, {{"owner", "old"}}}).outcome, Outcome::kCommitted);
  for (const char* suffix : {"", "-wal", "-shm"}) std::filesystem::remove(path_ + suffix);
  BlockingLedger fresh(address_);
  EXPECT_EQ(fresh.Apply({{{"owner", std::nullopt}}, {{"owner", "new"}}}).outcome, Outcome::kCommitted);
  EXPECT_FALSE(old->Read({"a", "z"}));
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
