#include "ledger/sqlite/sqlite_tables.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/ids.h"
#include "ledger/checksum.h"

namespace rangewell::ledger::sqlite {
namespace {

// More than this is damage to the tree itself, which is read around from the other end.
constexpr size_t kMaxMalformedRows = 16;

// Only the mirror has row ids, which makes it another kind of tree. A write that follows a damaged pointer
// from one kind into the other fails, where it would otherwise rearrange both.
constexpr char kSchema[] =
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
    "revision";

// Damage may have given a cell another's key. It gets a longer one, and is kept, since its value may still be
// made out. Only a checksum tells it from a twin that is just beside it.
std::vector<Cell> WithDistinctKeys(std::vector<Cell> cells) {
  std::multiset<std::string> keys;
  for (const Cell& cell : cells) keys.insert(cell.key);
  const auto sound = [](const Cell& cell) { return ChecksumError(cell) == 0u; };
  std::set<std::string> with_sound_twin;
  for (const Cell& cell : cells) {
    if (keys.count(cell.key) > 1 && sound(cell)) with_sound_twin.insert(cell.key);
  }
  const auto misplaced = [&](size_t i) {
    const std::string before = i > 0 ? cells[i - 1].key : "";
    if (i + 1 == cells.size()) return cells[i].key <= before;
    return before < cells[i + 1].key && (cells[i].key <= before || cells[i].key >= cells[i + 1].key);
  };
  for (size_t i = 0; i < cells.size(); ++i) {
    if (keys.count(cells[i].key) == 1) continue;
    if (with_sound_twin.contains(cells[i].key) ? sound(cells[i]) : !misplaced(i)) continue;
    keys.erase(keys.find(cells[i].key));
    cells[i].key += '\0';
  }
  return cells;
}

// As far as the damage.
std::vector<Cell> ReadBackwards(sqlite3* db) {
  std::vector<Cell> cells;
  try {
    for (Statement rows(db, "SELECT key, value FROM cells ORDER BY key DESC"); rows.Next();)
      cells.push_back({rows.Blob(0), rows.Blob(1)});
  } catch (const Failure& failure) {
    if (!failure.malformed) throw;
  }
  return cells;
}

// All but the rows that SQLite cannot take apart.
std::vector<Cell> ReadableCells(sqlite3* db) {
  std::vector<Cell> cells;
  for (size_t skipped = 0;; ++skipped) {
    try {
      const std::string rest =
          fmt::format("SELECT key, value FROM cells LIMIT -1 OFFSET {}", cells.size() + skipped);
      for (Statement rows(db, rest.c_str()); rows.Next();) cells.push_back({rows.Blob(0), rows.Blob(1)});
      return cells;
    } catch (const Failure& failure) {
      if (!failure.malformed) throw;
      if (skipped < kMaxMalformedRows) continue;
      const std::vector<Cell> last = ReadBackwards(db);
      if (last.empty()) throw;  // The pool's map is there, and without it the ledger would pass for wiped.
      cells.insert(cells.end(), last.rbegin(), last.rend());
      return cells;
    }
  }
}

// The table's cells, if their terms make up `digest`.
std::optional<std::vector<Cell>> CellsIfWhole(sqlite3* db, const char* table, uint32_t digest) {
  std::vector<Cell> cells;
  try {
    for (Statement rows(db, fmt::format("SELECT key, value FROM {}", table).c_str()); rows.Next();)
      digest ^= TermOf(cells.emplace_back(Cell{rows.Blob(0), rows.Blob(1)}));
  } catch (const Failure& failure) {
    if (!failure.malformed) throw;
    return std::nullopt;
  }
  std::ranges::sort(cells, {}, &Cell::key);
  const bool distinct = std::ranges::adjacent_find(cells, {}, &Cell::key) == cells.end();
  return digest == 0 && distinct ? std::optional(std::move(cells)) : std::nullopt;
}

// Those of its three copies that can be read, the lowest first.
std::vector<int64_t> RevisionCopies(sqlite3* db) {
  std::vector<int64_t> copies;
  for (const auto& [table, count] : {std::pair("revision", 1u), std::pair("revision_copies", 2u)}) {
    try {
      std::vector<int64_t> own;
      for (Statement rows(db, fmt::format("SELECT number FROM {}", table).c_str()); rows.Next();)
        own.push_back(static_cast<int64_t>(rows.Number(0)));
      if (own.size() == count) copies.insert(copies.end(), own.begin(), own.end());
    } catch (const Failure& failure) {
      if (!failure.malformed) throw;
    }
  }
  std::ranges::sort(copies);
  return copies;
}

// SQLite reports a failed read as damage.
void ThrowIfAReadHasFailed(sqlite3* db) {
  for (const int which : {SQLITE_FCNTL_FILE_POINTER, SQLITE_FCNTL_JOURNAL_POINTER}) {
    sqlite3_file* file = nullptr;
    int error = 0;
    sqlite3_file_control(db, "main", which, &file);
    if (file && file->pMethods) file->pMethods->xFileControl(file, SQLITE_FCNTL_LAST_ERRNO, &error);
    if (error != 0) throw Failure(SQLITE_IOERR, std::generic_category().message(error).c_str());
  }
}

std::vector<Cell> BestCells(sqlite3* db, uint64_t revision) {
  for (const char* table : {"cells", "mirror"}) {
    if (auto cells = CellsIfWhole(db, table, Digest(db) ^ TermOf(revision))) return std::move(*cells);
  }
  std::vector<Cell> readable = ReadableCells(db);
  ThrowIfAReadHasFailed(db);  // The other rows may be sound.
  return WithDistinctKeys(std::move(readable));
}

void Salvage(sqlite3* damaged, sqlite3* fresh) {
  const std::vector<int64_t> copies = RevisionCopies(damaged);
  if (copies.empty()) throw Failure();
  const uint64_t revision = copies[copies.size() / 2];
  uint32_t digest = TermOf(revision);
  Execute(fresh, "BEGIN");
  Statement insert(fresh, "INSERT OR REPLACE INTO cells VALUES (?, ?)");
  for (const Cell& cell : BestCells(damaged, revision)) insert.With(cell.key, *cell.value).Next();
  for (Statement rows(fresh, "SELECT key, value FROM cells"); rows.Next();)
    digest ^= TermOf({rows.Blob(0), rows.Blob(1)});
  SetRevision(fresh, revision);
  SetDigest(fresh, digest);
  Execute(fresh, "COMMIT");
}

}  // namespace

void CreateTables(sqlite3* db) { Execute(db, kSchema); }

uint32_t TermOf(const Cell& cell) {
  return static_cast<uint32_t>(Scramble(Scramble(StableHash(cell.key)) ^ StableHash(*cell.value)));
}

uint32_t TermOf(uint64_t revision) { return static_cast<uint32_t>(Scramble(~revision)); }

uint32_t Digest(sqlite3* db) {
  Statement header(db, "PRAGMA user_version");
  header.Next();
  return static_cast<uint32_t>(header.Number(0));
}

void SetDigest(sqlite3* db, uint32_t digest) {
  Execute(db, fmt::format("PRAGMA user_version = {}", static_cast<int32_t>(digest)));
}

uint64_t Revision(sqlite3* db) {
  const std::vector<int64_t> copies = RevisionCopies(db);
  if (copies.size() != 3) throw Failure();
  return copies[1];
}

void SetRevision(sqlite3* db, uint64_t revision) {
  Execute(db,
          fmt::format("UPDATE revision SET number = {0}; UPDATE revision_copies SET number = {0}", revision));
}

// The new tables are made in memory, since the damage may be in the file's list of free pages.
void Rebuild(sqlite3* db) {
  const Database fresh = OpenDatabase(":memory:");
  CreateTables(fresh.get());  // A copy of no pages would be complete after its first step.
  const std::unique_ptr<sqlite3_backup, decltype(&sqlite3_backup_finish)> copy(
      sqlite3_backup_init(db, "main", fresh.get(), "main"), &sqlite3_backup_finish);
  if (!copy) throw Failure(db);
  const auto step = [&](int pages, int expected) {
    if (const int code = sqlite3_backup_step(copy.get(), pages); code != expected)
      throw Failure(code, sqlite3_errstr(code));
  };
  const std::string path = sqlite3_db_filename(db, "main");
  step(0,
       SQLITE_OK);  // This takes the write lock, so that nothing is written between the reading and the copy.
  spdlog::error("the ledger {} is damaged, or of an earlier release, so its tables are made again", path);
  Salvage(OpenDatabase(path, SQLITE_OPEN_READONLY).get(), fresh.get());
  step(-1, SQLITE_DONE);
}

}  // namespace rangewell::ledger::sqlite
