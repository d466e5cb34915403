// The first releases mirrored a SQLite ledger's tables, and would damage a file that a later one has written.
#include <gtest/gtest.h>

#include "fixtures.h"
#include "ledger/sqlite/sqlite_statement.h"

namespace rangewell::ledger {
namespace {

// What those releases ran as they opened a file. They gave up if it failed.
constexpr char kTheirSchema[] =
    "BEGIN IMMEDIATE;"
    "CREATE TABLE IF NOT EXISTS cells (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;"
    "CREATE TABLE IF NOT EXISTS mirror (key BLOB UNIQUE, value BLOB);"
    "CREATE TRIGGER IF NOT EXISTS inserted AFTER INSERT ON cells BEGIN "
    "INSERT OR REPLACE INTO mirror VALUES (new.key, new.value); END;"
    "CREATE TRIGGER IF NOT EXISTS updated AFTER UPDATE ON cells BEGIN "
    "DELETE FROM mirror WHERE key = old.key; INSERT OR REPLACE INTO mirror VALUES (new.key, new.value); END;"
    "CREATE TRIGGER IF NOT EXISTS deleted AFTER DELETE ON cells BEGIN "
    "DELETE FROM mirror WHERE key = old.key; END;"
    "CREATE TABLE IF NOT EXISTS revision AS SELECT 1 AS number;"
    "CREATE TABLE IF NOT EXISTS revision_copies AS SELECT number FROM revision UNION ALL SELECT number FROM "
    "revision; COMMIT";

class SqliteUpgrade : public testing::Test {
 protected:
  bool Runs(const char* sql) const {
    return sqlite3_exec(sqlite::OpenDatabase(path_).get(), sql, nullptr, nullptr, nullptr) == SQLITE_OK;
  }

  TempFolder folder_;
  std::string path_ = folder_ / "ledger.db";
  std::string address_ = NewSqlite(path_);
};

TEST_F(SqliteUpgrade, TheyCannotOpenANewFile) { EXPECT_FALSE(Runs(kTheirSchema)); }

TEST_F(SqliteUpgrade, TheirFileIsTheirsUntilTheFirstWrite) {
  BlockingLedger(address_).Apply({{}, {{"a", "1"}}});
  ASSERT_TRUE(Runs("DROP INDEX IF EXISTS mirror") && Runs(kTheirSchema));
  BlockingLedger ledger(address_);
  EXPECT_EQ(ledger.Get("a"), "1");
  EXPECT_EQ(ledger.Apply({{{"a", "other"}}, {{"b", "2"}}}).outcome, Outcome::kRefused);
  EXPECT_TRUE(Runs(kTheirSchema));

  EXPECT_EQ(ledger.Apply({{{"a", "1"}}, {{"b", "2"}}}).outcome, Outcome::kCommitted);
  EXPECT_FALSE(Runs(kTheirSchema));
  EXPECT_FALSE(Runs("SELECT key FROM mirror"));  // As one that was only paused would.
  BlockingLedger reopened(address_);
  EXPECT_EQ(reopened.Get("a"), "1");
  EXPECT_EQ(reopened.Get("b"), "2");
}

}  // namespace
}  // namespace rangewell::ledger
