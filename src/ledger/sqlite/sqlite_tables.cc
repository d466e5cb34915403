#include "ledger/sqlite/sqlite_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/ids.h"

namespace rangewell::ledger::sqlite {
namespace {

// The digest is these terms, added by exclusive or.
uint32_t TermOf(const std::string& key, const std::string& value) {
  return static_cast<uint32_t>(Scramble(Scramble(StableHash(key)) ^ StableHash(value)));
}
uint32_t TermOf(uint64_t revision) { return static_cast<uint32_t>(Scramble(~revision)); }

void Require(bool sound, const char* otherwise) {
  if (!sound) throw Failure(SQLITE_CORRUPT, otherwise);
}

uint64_t NumberFrom(sqlite3* db, const char* query) {
  Statement row(db, query);
  Require(row.Next(), "a row is missing");
  return row.Number(0);
}

uint32_t Digest(sqlite3* db) { return static_cast<uint32_t>(NumberFrom(db, "PRAGMA user_version")); }
uint64_t Revision(sqlite3* db) { return NumberFrom(db, "SELECT number FROM revision"); }

// `digest` is of the cells alone.
void SetRevision(sqlite3* db, uint64_t revision, uint32_t digest) {
  Execute(db, fmt::format("UPDATE revision SET number = {}; PRAGMA user_version = {}", revision,
                          static_cast<int32_t>(digest ^ TermOf(revision))));
}

// A key that is damaged in the file is out of order in SQLite's tree. Scans then stop short, and searches for
// its neighbours go astray, all without an error.
constexpr const char* kOutOfOrder = "its keys are out of order";

std::string KeyOf(Statement& rows) {
  Require(rows.IsBlob(0), kOutOfOrder);
  return rows.Blob(0);
}

// Of a scan in order. `least` is what follows the key before.
std::string NextKeyOf(Statement& rows, std::string& least) {
  std::string key = KeyOf(rows);
  Require(key >= std::exchange(least, key + '\0'), kOutOfOrder);
  return key;
}

// A search that a damaged key misleads ends just beside that key. Preparing the queries costs far more than
// running them, so one of these serves a whole transaction.
class Neighbours {
 public:
  explicit Neighbours(sqlite3* db)
      : before_(db, "SELECT key FROM cells WHERE key < ? ORDER BY key DESC LIMIT 2"),
        after_(db, "SELECT key FROM cells WHERE key >= ? ORDER BY key LIMIT 2") {}

  void Check(const std::string& key) {
    std::vector<std::string> keys;
    for (Statement* side : {&before_, &after_}) {
      std::ranges::reverse(keys);
      for (side->With(key); side->Next();) keys.push_back(KeyOf(*side));
    }
    Require(std::ranges::adjacent_find(keys, std::greater_equal()) == keys.end(), kOutOfOrder);
  }

 private:
  Statement before_;
  Statement after_;
};

// The first releases kept second copies of the cells and of the revision, and would "mend" a file by them,
// whatever its map says. They make the table `mirror` before all else, and give up if an index has that name.
void ShutOutMirroringReleases(sqlite3* db) {
  if (NumberFrom(db, "SELECT count(*) FROM sqlite_master WHERE type = 'index' AND name = 'mirror'") > 0)
    return;
  Execute(db,
          "DROP TRIGGER IF EXISTS inserted; DROP TRIGGER IF EXISTS updated; DROP TRIGGER IF EXISTS deleted;"
          "DROP TABLE IF EXISTS mirror; DROP TABLE IF EXISTS revision_copies;"
          "CREATE INDEX mirror ON revision (number) WHERE 0");
}

}  // namespace

bool HasTables(sqlite3* db) { return NumberFrom(db, "SELECT count(*) FROM sqlite_master") > 0; }

void CreateTables(sqlite3* db) {
  Execute(db,
          "CREATE TABLE cells (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;"
          "CREATE TABLE revision AS SELECT 1 AS number");
  SetRevision(db, 1, 0);
  ShutOutMirroringReleases(db);
}

void CheckWhole(sqlite3* db) {
  Statement check(db, "PRAGMA quick_check(1)");
  Require(check.Next() && check.Blob(0) == "ok", "its pages do not fit together");
  uint32_t digest = TermOf(Revision(db));
  std::string least;
  for (Statement rows(db, "SELECT key, value FROM cells ORDER BY key"); rows.Next();) {
    const std::string key = NextKeyOf(rows, least);
    digest ^= TermOf(key, rows.Blob(1));
  }
  Require(digest == Digest(db), "its contents do not match their checksum");
}

Commit Transact(sqlite3* db, const Transaction& transaction) {
  Neighbours neighbours(db);
  Statement get(db, "SELECT value FROM cells WHERE key = ?");
  const auto value_of = [&](const std::string& key) {
    neighbours.Check(key);
    std::optional<std::string> value;
    for (get.With(key); get.Next();) value = get.Blob(0);
    return value;
  };
  const uint64_t revision = Revision(db);
  if (!std::ranges::all_of(transaction.guards,
                           [&](const Cell& cell) { return value_of(cell.key) == cell.value; }))
    return {Outcome::kRefused, revision};

  ShutOutMirroringReleases(db);
  uint32_t digest = Digest(db) ^ TermOf(revision);
  const auto changes = sqlite3_total_changes64(db);
  Statement set(db, "INSERT OR REPLACE INTO cells VALUES (?, ?)");
  Statement erase(db, "DELETE FROM cells WHERE key = ?");
  for (const Cell& cell : transaction.writes) {
    if (const auto old = value_of(cell.key)) digest ^= TermOf(cell.key, *old);
    if (cell.value) digest ^= TermOf(cell.key, *cell.value);
    (cell.value ? set.With(cell.key, *cell.value) : erase.With(cell.key)).Next();
  }
  if (sqlite3_total_changes64(db) == changes) return {Outcome::kCommitted, revision};
  SetRevision(db, revision + 1, digest);
  return {Outcome::kCommitted, revision + 1};
}

// It looks two rows past the end, since the first may be damaged.
Page Select(sqlite3* db, const Scan& scan) {
  Page page{.revision = Revision(db)};
  Neighbours(db).Check(scan.begin);
  Statement rows(db, "SELECT key, value FROM cells WHERE key >= ? ORDER BY key");
  rows.With(scan.begin);
  std::string least = scan.begin;
  for (int beyond = 0; beyond < 2 && rows.Next();) {
    std::string key = NextKeyOf(rows, least);
    if (key < scan.end && page.cells.size() < scan.limit) {
      page.cells.push_back({std::move(key), rows.Blob(1)});
    } else {
      page.more |= key < scan.end;
      ++beyond;
    }
  }
  return page;
}

}  // namespace rangewell::ledger::sqlite
