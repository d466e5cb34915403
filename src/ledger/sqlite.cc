#include "ledger/sqlite.h"

#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/asio/post.hpp>
#include <set>
#include <stdexcept>
#include <utility>

#include "base/ids.h"
#include "ledger/checksum.h"
#include "ledger/worker.h"

namespace rangewell::ledger {
namespace {

constexpr Duration kOpenTimeout = 10s;

// SQLite has one write lock and no queue for it, so whoever asks most often gets it first.
constexpr Duration kUrgentLockPoll = 100us;
constexpr Duration kBulkLockPoll = 1ms;

// More than this is damage to the tree itself, which is read around from the other end.
constexpr size_t kMostMalformedRows = 16;
constexpr Duration kRetryMendingAfter = 10s;

// One flipped bit in a tree can hide a page of rows, or show a page of old ones, without any error. So the
// cells are in two trees, and nothing is read or written where those differ. A digest in the file's header
// says which of them is right. The gap keeps a page of one from passing for the same page of the other.
constexpr const char* kTables[] = {"cells", "mirror"};
constexpr char kCreateCells[] =
    "CREATE TABLE IF NOT EXISTS cells (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;"
    "CREATE TABLE IF NOT EXISTS mirror (key BLOB PRIMARY KEY, gap, value BLOB) WITHOUT ROWID;"
    "CREATE TRIGGER IF NOT EXISTS inserted AFTER INSERT ON cells BEGIN "
    "INSERT OR REPLACE INTO mirror VALUES (new.key, NULL, new.value); END;"
    "CREATE TRIGGER IF NOT EXISTS updated AFTER UPDATE ON cells BEGIN "
    "DELETE FROM mirror WHERE key = old.key; INSERT OR REPLACE INTO mirror VALUES (new.key, NULL, "
    "new.value); END;"
    "CREATE TRIGGER IF NOT EXISTS deleted AFTER DELETE ON cells BEGIN "
    "DELETE FROM mirror WHERE key = old.key; END";
constexpr char kCreateRevision[] =
    "CREATE TABLE IF NOT EXISTS revision AS SELECT {} AS number;"
    "CREATE TABLE IF NOT EXISTS revision_copies AS SELECT number FROM revision UNION ALL SELECT number FROM "
    "revision";

// The digest is these terms, added by exclusive or. With the revision in it, it vouches for nothing once a
// release that does not keep it has written.
uint32_t TermOf(const Cell& cell) {
  return static_cast<uint32_t>(Scramble(Scramble(StableHash(cell.key)) ^ StableHash(*cell.value)));
}
uint32_t TermOf(uint64_t revision) { return static_cast<uint32_t>(Scramble(~revision)); }

struct Failure : std::runtime_error {
  explicit Failure(sqlite3* db)
      : std::runtime_error(sqlite3_errmsg(db)),
        locked(sqlite3_errcode(db) == SQLITE_BUSY),
        malformed(sqlite3_errcode(db) == SQLITE_CORRUPT) {}
  Failure() : std::runtime_error("it is damaged"), locked(false), malformed(true) {}
  bool locked;
  bool malformed;
};

class Statement {
 public:
  Statement(sqlite3* db, const char* sql) : db_(db) {
    if (sqlite3_prepare_v2(db, sql, -1, &statement_, nullptr) != SQLITE_OK) throw Failure(db);
  }
  Statement(const Statement&) = delete;
  ~Statement() { sqlite3_finalize(statement_); }

  // Rewinds, and gives the parameters these values, which must outlive the calls of Next().
  template <typename... Blobs>
  Statement& With(const Blobs&... blobs) {
    sqlite3_reset(statement_);
    int index = 0;
    (sqlite3_bind_blob64(statement_, ++index, blobs.data(), blobs.size(), SQLITE_STATIC), ...);
    return *this;
  }

  bool Next() {
    const int code = sqlite3_step(statement_);
    if (code != SQLITE_ROW && code != SQLITE_DONE) throw Failure(db_);
    return code == SQLITE_ROW;
  }

  std::string Blob(int column) {
    const char* bytes = static_cast<const char*>(sqlite3_column_blob(statement_, column));
    return {bytes, bytes + sqlite3_column_bytes(statement_, column)};
  }
  bool IsBlob(int column) {
    return sqlite3_column_type(statement_, column) == SQLITE_BLOB;
  }  // Ask before Blob().
  bool IsNull(int column) { return sqlite3_column_type(statement_, column) == SQLITE_NULL; }
  uint64_t Number(int column) { return sqlite3_column_int64(statement_, column); }

 private:
  sqlite3* db_;
  sqlite3_stmt* statement_ = nullptr;
};

// The same query of both tables.
class Rows {
 public:
  Rows(sqlite3* db, const char* clauses)
      : cells_(db, fmt::format("SELECT key, value FROM cells {}", clauses).c_str()),
        mirror_(db, fmt::format("SELECT key, value FROM mirror {}", clauses).c_str()) {}

  Rows& With(const std::string& key) {
    cells_.With(key);
    mirror_.With(key);
    return *this;
  }

  // None at the end, or once they differ.
  std::optional<Cell> Next() {
    std::optional<Cell> cell = NextOf(cells_);
    if (NextOf(mirror_) != cell) agree_ = false;
    return agree_ ? std::move(cell) : std::nullopt;
  }
  bool agree() const { return agree_; }

 private:
  std::optional<Cell> NextOf(Statement& rows) {
    if (!rows.Next()) return std::nullopt;
    if (!rows.IsBlob(0) || rows.IsNull(1)) agree_ = false;
    return Cell{rows.Blob(0), rows.Blob(1)};
  }

  Statement cells_;
  Statement mirror_;
  bool agree_ = true;
};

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
      if (skipped < kMostMalformedRows) continue;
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
    for (Statement rows(db, fmt::format("SELECT key, value FROM {}", table).c_str()); rows.Next();) {
      Cell cell{rows.Blob(0), rows.Blob(1)};
      if (!cells.empty() && cell.key <= cells.back().key) return std::nullopt;
      digest ^= TermOf(cells.emplace_back(std::move(cell)));
    }
  } catch (const Failure& failure) {
    if (!failure.malformed) throw;
    return std::nullopt;
  }
  return digest == 0 ? std::optional(std::move(cells)) : std::nullopt;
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

uint32_t Digest(sqlite3* db) {
  Statement header(db, "PRAGMA user_version");
  header.Next();
  return static_cast<uint32_t>(header.Number(0));
}

struct Contents {
  uint64_t revision;
  std::vector<Cell> cells;
};

// It has a connection of its own, since a transaction that has met a malformed row may write nothing more.
Contents Recover(const std::string& path) {
  sqlite3* db = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &db, SQLITE_OPEN_READONLY, nullptr);
  const std::unique_ptr<sqlite3, decltype(&sqlite3_close)> closer(db, &sqlite3_close);
  if (code != SQLITE_OK) throw Failure(db);
  const std::vector<int64_t> copies = RevisionCopies(db);
  if (copies.empty()) throw Failure();
  const uint64_t revision = copies[copies.size() / 2];
  for (const char* table : kTables) {
    if (auto cells = CellsIfWhole(db, table, Digest(db) ^ TermOf(revision)))
      return {revision, std::move(*cells)};
  }
  return {revision, WithDistinctKeys(ReadableCells(db))};
}

// Used by one thread at a time.
class Connection {
 public:
  Connection(Duration lock_poll, const std::atomic<bool>& stopping)
      : lock_poll_(lock_poll), stopping_(stopping) {}

  Status Open(const std::string& path) {
    // The file holds every key, and SQLite would let all users read it. Its other files take this one's mode.
    // Closing a descriptor of our own would release SQLite's locks, so none is opened.
    mknod(path.c_str(), S_IFREG | 0600, 0);
    sqlite3* db = nullptr;
    const int code = sqlite3_open(path.c_str(), &db);
    db_.reset(db);
    try {
      if (code != SQLITE_OK) throw Failure(db);
      RetryWhileLocked(std::chrono::steady_clock::now() + kOpenTimeout, [&] {
        Execute("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; BEGIN IMMEDIATE");
        Execute(kCreateCells);
        Execute(fmt::format(kCreateRevision, 1).c_str());
        Execute("COMMIT");
      });
    } catch (const Failure& failure) {
      if (failure.locked)
        return {Code::kUnavailable,
                "the ledger '" + path + "' stays locked: resume or stop the process that is writing to it"};
      return {Code::kInvalid, "cannot use '" + path + "' as a ledger (" + failure.what() +
                                  "); name a file in a folder that exists and can be written"};
    }
    path_ = sqlite3_db_filename(db, "main");
    files_ = IdentifyFiles();
    return {};
  }

  const std::string& path() const { return path_; }

  // A key that is damaged in the file is out of order in SQLite's tree. Scans then stop short, and searches
  // for its neighbours go astray, all without an error. A row with a damaged header fails them all.
  void Mend(Deadline deadline) {
    Run(deadline, [&] {
      Execute("BEGIN");
      const bool sound = DigestIfSound() == Digest(db_.get());
      Execute("ROLLBACK");
      if (sound) return;
      Execute("BEGIN IMMEDIATE");
      const std::optional<uint32_t> digest = DigestIfSound();
      if (digest) SetDigest(*digest);  // The file is new, or has been edited.
      Execute(digest ? "COMMIT" : "ROLLBACK");
      if (!digest) RebuildAlone();
    });
  }

  Commit Apply(const Transaction& transaction, Deadline deadline) {
    Commit commit;
    return Run(deadline, [&] { commit = Transact(transaction); }) ? commit : Commit{};
  }

  std::optional<Page> Read(const Scan& scan, Deadline deadline) {
    std::optional<Page> page;
    if (!Run(deadline, [&] { page = Select(scan); })) return std::nullopt;
    if (!page) Mend(deadline);
    return page;
  }

 private:
  using FileIds = std::array<std::pair<dev_t, ino_t>, 3>;

  Commit Transact(const Transaction& transaction) {
    Execute("BEGIN IMMEDIATE");
    // A delete that went astray would leave its record behind, and a write would hide the damage.
    const auto sound = [&](const Cell& cell) { return IsSoundAround(cell.key); };
    if (!std::ranges::all_of(transaction.guards, sound) || !std::ranges::all_of(transaction.writes, sound))
      Rebuild();
    const bool allowed = Hold(transaction.guards);
    Commit commit{allowed ? Outcome::kCommitted : Outcome::kRefused, Revision()};
    if (uint32_t digest = Digest(db_.get()) ^ TermOf(commit.revision);
        allowed && Write(transaction.writes, digest)) {
      SetRevision(++commit.revision);
      SetDigest(digest ^ TermOf(commit.revision));
    }
    Execute("COMMIT");
    return commit;
  }

  // A search that a damaged key misleads ends just beside that key.
  bool IsSoundAround(const std::string& key) {
    std::vector<std::string> keys;
    for (const char* side :
         {"WHERE key < ? ORDER BY key DESC LIMIT 2", "WHERE key >= ? ORDER BY key LIMIT 2"}) {
      std::ranges::reverse(keys);
      Rows rows(db_.get(), side);
      for (rows.With(key); std::optional<Cell> cell = rows.Next();) keys.push_back(std::move(cell->key));
      if (!rows.agree()) return false;
    }
    return std::ranges::adjacent_find(keys, std::greater_equal()) == keys.end();
  }

  bool Hold(const std::vector<Cell>& guards) {
    Statement get(db_.get(), "SELECT value FROM cells WHERE key = ?");
    return std::ranges::all_of(guards, [&](const Cell& guard) {
      return get.With(guard.key).Next() ? guard.value == get.Blob(0) : !guard.value;
    });
  }

  // Says whether anything was written or deleted.
  bool Write(const std::vector<Cell>& writes, uint32_t& digest) {
    Statement get(db_.get(), "SELECT value FROM cells WHERE key = ?");
    Statement set(db_.get(), "INSERT OR REPLACE INTO cells VALUES (?, ?)");
    Statement erase(db_.get(), "DELETE FROM cells WHERE key = ?");
    const auto before = sqlite3_total_changes64(db_.get());
    for (const Cell& cell : writes) {
      for (get.With(cell.key); get.Next();) digest ^= TermOf({cell.key, get.Blob(0)});
      if (cell.value) digest ^= TermOf(cell);
      (cell.value ? set.With(cell.key, *cell.value) : erase.With(cell.key)).Next();
    }
    return sqlite3_total_changes64(db_.get()) != before;
  }

  // None if the keys are out of order, or the tables differ. It looks two rows past the end, since the first
  // may be damaged.
  std::optional<Page> Select(const Scan& scan) {
    Execute("BEGIN");
    Page page{.revision = Revision()};
    bool sound = IsSoundAround(scan.begin);
    {
      Rows rows(db_.get(), "WHERE key >= ? ORDER BY key");
      rows.With(scan.begin);
      std::string least = scan.begin;
      std::optional<Cell> cell;
      for (int beyond = 0; sound && beyond < 2 && (cell = rows.Next());) {
        sound = cell->key >= std::exchange(least, cell->key + '\0');
        if (cell->key < scan.end && page.cells.size() < scan.limit) {
          page.cells.push_back(std::move(*cell));
        } else {
          page.more |= cell->key < scan.end;
          ++beyond;
        }
      }
      sound &= rows.agree();
    }
    Execute("COMMIT");
    return sound ? std::optional(std::move(page)) : std::nullopt;
  }

  std::optional<uint32_t> DigestIfSound() {
    try {
      uint32_t digest = TermOf(Revision());
      Rows rows(db_.get(), "");
      for (std::string least; const std::optional<Cell> cell = rows.Next();) {
        if (cell->key < std::exchange(least, cell->key + '\0')) return std::nullopt;
        digest ^= TermOf(*cell);
      }
      return rows.agree() ? std::optional(digest) : std::nullopt;
    } catch (const Failure& failure) {
      if (!failure.malformed) throw;
      return std::nullopt;
    }
  }

  void SetDigest(uint32_t digest) {
    Execute(fmt::format("PRAGMA user_version = {}", static_cast<int32_t>(digest)).c_str());
  }

  uint64_t CountTables() {
    Statement count(db_.get(), "SELECT count(*) FROM sqlite_master");
    count.Next();
    return count.Number(0);
  }

  void RebuildAlone() {
    Execute("BEGIN IMMEDIATE");
    Rebuild();
    Execute("COMMIT");
  }

  // With the write lock, and before anything else is written.
  void Rebuild() {
    spdlog::error("the ledger {} is damaged, or of an earlier release, so its tables are made again", path_);
    const Contents contents = Recover(path_);
    Execute(
        "DROP TRIGGER IF EXISTS inserted; DROP TRIGGER IF EXISTS updated; DROP TRIGGER IF EXISTS deleted");
    // Dropping them would follow a damaged row to pages that are not its own.
    const uint64_t number = CountTables();
    for (const char* table : {"cells", "mirror", "revision", "revision_copies"})
      Execute(fmt::format("ALTER TABLE {0} RENAME TO damaged_{0}_{1}", table, number).c_str());
    Execute(kCreateCells);
    Execute(fmt::format(kCreateRevision, contents.revision).c_str());
    uint32_t digest = TermOf(contents.revision);
    Write(contents.cells, digest);
    SetDigest(digest);
  }

  // The middle one of three copies. A revision that went back through damage would be taken for a restore.
  uint64_t Revision() {
    const std::vector<int64_t> copies = RevisionCopies(db_.get());
    if (copies.size() != 3) throw Failure();
    return copies[1];
  }

  void SetRevision(uint64_t revision) {
    Execute(fmt::format("UPDATE revision SET number = {0}; UPDATE revision_copies SET number = {0}", revision)
                .c_str());
  }

  // The files are checked again afterwards: an answer counts only if it came from the ledger that every
  // other process sees.
  bool Run(Deadline deadline, const std::function<void()>& work) {
    if (std::chrono::steady_clock::now() >= deadline || !FilesInPlace()) return false;
    try {
      RetryWhileLocked(deadline, work);
    } catch (const Failure& failure) {
      if (!std::exchange(failing_, true)) spdlog::warn("ledger {}: {}", path_, failure.what());
      if (failure.malformed && std::chrono::steady_clock::now() >= next_mending_) {
        next_mending_ = std::chrono::steady_clock::now() + kRetryMendingAfter;
        Run(deadline, [&] { RebuildAlone(); });  // Some damage fails writes, and shows in no scan.
      }
      return false;
    }
    failing_ = false;
    return FilesInPlace();
  }

  void RetryWhileLocked(Deadline deadline, const std::function<void()>& work) {
    while (true) {
      try {
        return work();
      } catch (const Failure& failure) {
        sqlite3_exec(db_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
        if (!failure.locked || stopping_ || std::chrono::steady_clock::now() >= deadline) throw;
      }
      std::this_thread::sleep_for(lock_poll_);
    }
  }

  void Execute(const char* sql) {
    if (sqlite3_exec(db_.get(), sql, nullptr, nullptr, nullptr) != SQLITE_OK) throw Failure(db_.get());
  }

  FileIds IdentifyFiles() const {
    auto identify = [&](const char* suffix) {
      struct stat file {};
      stat((path_ + suffix).c_str(), &file);
      return std::pair(file.st_dev, file.st_ino);
    };
    return {identify(""), identify("-wal"), identify("-shm")};
  }

  bool FilesInPlace() {
    if (db_ && IdentifyFiles() != files_) {
      spdlog::error("ledger {} was deleted or replaced while in use; restart this server", path_);
      // Closing would otherwise delete, by name, the log of whichever ledger is there now.
      sqlite3_db_config(db_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
      db_.reset();
    }
    return db_ != nullptr;
  }

  const Duration lock_poll_;
  const std::atomic<bool>& stopping_;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> db_{nullptr, &sqlite3_close};
  std::string path_;
  FileIds files_{};
  bool failing_ = false;
  Deadline next_mending_{};
};

class Sqlite final : public Backend {
 public:
  ~Sqlite() override { stopping_ = true; }

  Status Open(const std::string& path) {
    Status status = urgent_.connection.Open(path);
    if (status.ok()) status = bulk_.connection.Open(path);
    if (status.ok()) bulk_.connection.Mend(std::chrono::steady_clock::now() + kOpenTimeout);
    return status;
  }

  void Apply(Transaction transaction, Deadline deadline, std::function<void(Commit)> done) override {
    Lane& lane = transaction.urgent ? urgent_ : bulk_;
    boost::asio::post(lane.worker.context(), [&lane, transaction = std::move(transaction), deadline, done] {
      done(lane.connection.Apply(transaction, deadline));
    });
  }

  void Read(Scan scan, Deadline deadline, std::function<void(std::optional<Page>)> done) override {
    Lane& lane = scan.urgent ? urgent_ : bulk_;
    boost::asio::post(lane.worker.context(), [&lane, scan = std::move(scan), deadline, done] {
      done(lane.connection.Read(scan, deadline));
    });
  }

  // The file has no limit and keeps no history. The quota is for the sake of the meta servers' memory.
  Space space() const override { return {.quota = Space::kDefaultQuota}; }
  std::vector<std::string> addresses() const override { return {urgent_.connection.path()}; }

 private:
  struct Lane {
    Connection connection;
    Worker worker;
  };

  std::atomic<bool> stopping_ = false;
  Lane urgent_{{kUrgentLockPoll, stopping_}};
  Lane bulk_{{kBulkLockPoll, stopping_}};
};

}  // namespace

Result<std::unique_ptr<Backend>> OpenSqlite(const std::string& path) {
  auto sqlite = std::make_unique<Sqlite>();
  if (Status status = sqlite->Open(path); !status.ok()) return status;
  return std::unique_ptr<Backend>(std::move(sqlite));
}

}  // namespace rangewell::ledger
