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

constexpr char kCreateCells[] =
    "CREATE TABLE IF NOT EXISTS cells (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID";

struct Failure : std::runtime_error {
  explicit Failure(sqlite3* db)
      : std::runtime_error(sqlite3_errmsg(db)),
        locked(sqlite3_errcode(db) == SQLITE_BUSY),
        malformed(sqlite3_errcode(db) == SQLITE_CORRUPT) {}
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
  uint64_t Number(int column) { return sqlite3_column_int64(statement_, column); }

 private:
  sqlite3* db_;
  sqlite3_stmt* statement_ = nullptr;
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

// All but the rows that SQLite cannot take apart. It has a connection of its own, since a transaction that
// has met such a row may write nothing more.
std::vector<Cell> ReadableCells(const std::string& path) {
  sqlite3* db = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &db, SQLITE_OPEN_READONLY, nullptr);
  const std::unique_ptr<sqlite3, decltype(&sqlite3_close)> closer(db, &sqlite3_close);
  if (code != SQLITE_OK) throw Failure(db);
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
        Execute(
            "CREATE TABLE IF NOT EXISTS revision AS SELECT 1 AS number;"
            "CREATE TABLE IF NOT EXISTS revision_copies AS "
            "SELECT number FROM revision UNION ALL SELECT number FROM revision; COMMIT");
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
      if (IsSound()) return;
      Execute("BEGIN IMMEDIATE");
      Rebuild();
      Execute("COMMIT");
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
    for (const Cell& cell : transaction.writes) {
      if (!InOrderAround(cell.key)) Rebuild();
    }
    const bool allowed = Hold(transaction.guards);
    Commit commit{allowed ? Outcome::kCommitted : Outcome::kRefused, Revision()};
    if (allowed && Write(transaction.writes)) SetRevision(++commit.revision);
    Execute("COMMIT");
    return commit;
  }

  // A search that a damaged key misleads ends just beside that key.
  bool InOrderAround(const std::string& key) {
    std::vector<std::string> keys;
    for (const char* side : {"SELECT key FROM cells WHERE key < ? ORDER BY key DESC LIMIT 2",
                             "SELECT key FROM cells WHERE key >= ? ORDER BY key LIMIT 2"}) {
      std::ranges::reverse(keys);
      Statement rows(db_.get(), side);
      for (rows.With(key); rows.Next(); keys.push_back(rows.Blob(0))) {
        if (!rows.IsBlob(0)) return false;
      }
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
  bool Write(const std::vector<Cell>& writes) {
    Statement set(db_.get(), "INSERT OR REPLACE INTO cells VALUES (?, ?)");
    Statement erase(db_.get(), "DELETE FROM cells WHERE key = ?");
    const auto before = sqlite3_total_changes64(db_.get());
    for (const Cell& cell : writes)
      (cell.value ? set.With(cell.key, *cell.value) : erase.With(cell.key)).Next();
    return sqlite3_total_changes64(db_.get()) != before;
  }

  // None if the keys are out of order. It looks two rows past the end, since the first may be damaged.
  std::optional<Page> Select(const Scan& scan) {
    Execute("BEGIN");
    Page page{.revision = Revision()};
    bool in_order = InOrderAround(scan.begin);
    {
      Statement rows(db_.get(), "SELECT key, value FROM cells WHERE key >= ? ORDER BY key");
      rows.With(scan.begin);
      std::string least = scan.begin;
      for (int beyond = 0; in_order && beyond < 2 && rows.Next();) {
        in_order = rows.IsBlob(0);
        std::string key = rows.Blob(0);
        in_order &= key >= std::exchange(least, key + '\0');
        if (key < scan.end && page.cells.size() < scan.limit) {
          page.cells.push_back({std::move(key), rows.Blob(1)});
        } else {
          page.more |= key < scan.end;
          ++beyond;
        }
      }
    }
    Execute("COMMIT");
    return in_order ? std::optional(std::move(page)) : std::nullopt;
  }

  bool IsSound() {
    try {
      Statement rows(db_.get(), "SELECT key, value FROM cells");
      for (std::string least; rows.Next(); least = rows.Blob(0) + '\0') {
        if (!rows.IsBlob(0) || rows.Blob(0) < least) return false;
      }
    } catch (const Failure& failure) {
      if (!failure.malformed) throw;
      return false;
    }
    return true;
  }

  uint64_t CountTables() {
    Statement count(db_.get(), "SELECT count(*) FROM sqlite_master");
    count.Next();
    return count.Number(0);
  }

  // With the write lock, and before anything else is written.
  void Rebuild() {
    spdlog::error("a row in the ledger {} is damaged, so its table is made again", path_);
    std::vector<Cell> cells = ReadableCells(path_);
    // Dropping it would follow the damaged row to pages that are not its own.
    Execute(fmt::format("ALTER TABLE cells RENAME TO damaged_{}", CountTables()).c_str());
    Execute(kCreateCells);
    Write(WithDistinctKeys(std::move(cells)));
  }

  // The middle one of three copies. A revision that went back through damage would be taken for a restore.
  uint64_t Revision() {
    Statement revision(db_.get(),
                       "SELECT number FROM revision UNION ALL SELECT number FROM revision_copies "
                       "ORDER BY number LIMIT 1 OFFSET 1");
    revision.Next();
    return revision.Number(0);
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
        Mend(deadline);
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
