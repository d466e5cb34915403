#include "ledger/sqlite/sqlite.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/asio/post.hpp>
#include <utility>

#include "base/ids.h"
#include "io/descriptor.h"
#include "ledger/sqlite/sqlite_first_page.h"
#include "ledger/sqlite/sqlite_tables.h"
#include "ledger/worker.h"

namespace rangewell::ledger {
namespace sqlite {
namespace {

constexpr Duration kOpenTimeout = 10s;

// SQLite has one write lock and no queue for it, so whoever asks most often gets it first.
constexpr Duration kUrgentLockPoll = 100us;
constexpr Duration kBulkLockPoll = 1ms;

constexpr Duration kRetryMendingAfter = 10s;
constexpr Duration kReconnectAfter = 1s;

constexpr std::array kFileSuffixes = {"", "-wal", "-shm"};

// Not the device's number, which may change at a reboot or with a container's mounts. A new file often gets
// the inode of one that was just deleted, but not its time of birth, where the file system keeps one.
std::optional<Identity> IdentityOf(const io::Descriptor& file) {
  struct statx facts {};
  if (statx(file.number(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts) != 0) return std::nullopt;
  if ((facts.stx_mask & STATX_BTIME) == 0) facts.stx_btime = {};
  return Identity{.id = StableHash(fmt::format("{} {}.{}", facts.stx_ino, facts.stx_btime.tv_sec,
                                               facts.stx_btime.tv_nsec))};
}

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

// The keys on either side of a key. A search that a damaged key misleads ends just beside that key.
// Preparing the queries costs far more than running them, so one of these serves a whole transaction.
class Neighbours {
 public:
  explicit Neighbours(sqlite3* db)
      : before_(db, "WHERE key < ? ORDER BY key DESC LIMIT 2"),
        after_(db, "WHERE key >= ? ORDER BY key LIMIT 2") {}

  bool AreSound(const std::string& key) {
    std::vector<std::string> keys;
    for (Rows* side : {&before_, &after_}) {
      std::ranges::reverse(keys);
      for (side->With(key); std::optional<Cell> cell = side->Next();) keys.push_back(std::move(cell->key));
      if (!side->agree()) return false;
    }
    return std::ranges::adjacent_find(keys, std::greater_equal()) == keys.end();
  }

 private:
  Rows before_;
  Rows after_;
};

// Used by one thread at a time.
class Connection {
 public:
  Connection(Duration lock_poll, const std::atomic<bool>& stopping)
      : lock_poll_(lock_poll), stopping_(stopping) {}

  Status Open(const std::string& path) {
    // The file holds every key, and SQLite would let all users read it. Its other files take this one's mode.
    // Closing a descriptor of our own would release SQLite's locks, so none is opened.
    mknod(path.c_str(), S_IFREG | 0600, 0);
    try {
      db_ = OpenDatabase(path);
      MendFirstPage(db_.get());
      RetryWhileLocked(std::chrono::steady_clock::now() + kOpenTimeout, [&] {
        try {
          Configure(db_.get());
        } catch (const Failure& failure) {
          if (!failure.malformed || !MendSchema(db_.get())) throw;
          Configure(db_.get());
        }
        Execute("BEGIN IMMEDIATE");
        CreateTables(db_.get());
        Execute("COMMIT");
      });
    } catch (const Failure& failure) {
      if (failure.locked)
        return {Code::kUnavailable,
                "the ledger '" + path + "' stays locked: resume or stop the process that is writing to it"};
      return {Code::kInvalid, "cannot use '" + path + "' as a ledger (" + failure.what() +
                                  "); name a file in a folder that exists and can be written"};
    }
    path_ = sqlite3_db_filename(db_.get(), "main");
    for (const char* suffix : kFileSuffixes) {  // Closing this kind of descriptor releases no lock.
      if (!files_.emplace_back(open((path_ + suffix).c_str(), O_PATH | O_CLOEXEC)))
        return {Code::kUnavailable, fmt::format("cannot look at the ledger's file {}{}: {}", path_, suffix,
                                                std::generic_category().message(errno))};
    }
    const std::optional<Identity> identity = IdentityOf(files_.front());
    if (!identity) return {Code::kUnavailable, "cannot look at the ledger's file " + path_};
    identity_ = *identity;
    return {};
  }

  const std::string& path() const { return path_; }
  bool closed() const { return closed_; }  // Any thread may ask.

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
      if (digest) SetDigest(db_.get(), *digest);  // The file is new, or has been edited.
      Execute(digest ? "COMMIT" : "ROLLBACK");
      if (!digest) Rebuild(db_.get());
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
  void Configure(sqlite3* db) {
    sqlite3_busy_handler(
        db, [](void* self, int) { return static_cast<Connection*>(self)->WaitForLock() ? 1 : 0; }, this);
    sqlite::Execute(db, "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL");
  }

  // A connection remembers what it has read, such as a damaged header that forbids writing. If no new one can
  // be had, the old one stays.
  void Reconnect() {
    if (std::chrono::steady_clock::now() < next_reconnection_ || !FilesInPlace()) return;
    next_reconnection_ = std::chrono::steady_clock::now() + kReconnectAfter;
    try {
      if (!MendFirstPageInUse(db_.get())) return;
      Database fresh = OpenDatabase(path_, SQLITE_OPEN_READWRITE);
      Configure(fresh.get());
      if (FilesInPlace()) db_ = std::move(fresh);
    } catch (const Failure& failure) {
      NoteFailure(failure.what());
    }
  }

  Commit Transact(const Transaction& transaction) {
    if (const std::optional<Commit> commit = TransactIfSound(transaction)) return *commit;
    Execute("ROLLBACK");
    Rebuild(db_.get());
    if (const std::optional<Commit> commit = TransactIfSound(transaction)) return *commit;
    throw Failure();
  }

  std::optional<Commit> TransactIfSound(const Transaction& transaction) {
    Execute("BEGIN IMMEDIATE");
    Neighbours neighbours(db_.get());
    if (!std::ranges::all_of(transaction.guards,
                             [&](const Cell& cell) { return neighbours.AreSound(cell.key); }))
      return std::nullopt;
    const bool allowed = Hold(transaction.guards);
    Commit commit{allowed ? Outcome::kCommitted : Outcome::kRefused, Revision(db_.get())};
    uint32_t digest = Digest(db_.get()) ^ TermOf(commit.revision);
    const auto changes = sqlite3_total_changes64(db_.get());
    if (allowed && !WriteIfSound(transaction.writes, neighbours, digest)) return std::nullopt;
    if (sqlite3_total_changes64(db_.get()) != changes) {
      SetRevision(db_.get(), ++commit.revision);
      SetDigest(db_.get(), digest ^ TermOf(commit.revision));
    }
    Execute("COMMIT");
    return commit;
  }

  bool Hold(const std::vector<Cell>& guards) {
    Statement get(db_.get(), "SELECT value FROM cells WHERE key = ?");
    return std::ranges::all_of(guards, [&](const Cell& guard) {
      return get.With(guard.key).Next() ? guard.value == get.Blob(0) : !guard.value;
    });
  }

  // A delete that went astray would leave its record behind, and a write would hide the damage. Each is
  // checked just before it is made, since the one before it may have moved the damage.
  bool WriteIfSound(const std::vector<Cell>& writes, Neighbours& neighbours, uint32_t& digest) {
    Statement get(db_.get(), "SELECT value FROM cells WHERE key = ?");
    Statement set(db_.get(), "INSERT OR REPLACE INTO cells VALUES (?, ?)");
    Statement erase(db_.get(), "DELETE FROM cells WHERE key = ?");
    for (const Cell& cell : writes) {
      if (!neighbours.AreSound(cell.key)) return false;
      for (get.With(cell.key); get.Next();) digest ^= TermOf({cell.key, get.Blob(0)});
      if (cell.value) digest ^= TermOf(cell);
      (cell.value ? set.With(cell.key, *cell.value) : erase.With(cell.key)).Next();
    }
    return true;
  }

  // None if the keys are out of order, or the tables differ. It looks two rows past the end, since the first
  // may be damaged.
  std::optional<Page> Select(const Scan& scan) {
    Execute("BEGIN");
    Page page{.revision = Revision(db_.get()), .identity = identity_};
    bool sound = Neighbours(db_.get()).AreSound(scan.begin);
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
      uint32_t digest = TermOf(Revision(db_.get()));
      Rows rows(db_.get(), "ORDER BY key");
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

  // The files are checked again afterwards: an answer counts only if it came from the ledger that every
  // other process sees.
  bool Run(Deadline deadline, const std::function<void()>& work) {
    if (std::chrono::steady_clock::now() >= deadline || !FilesInPlace()) return false;
    try {
      RetryWhileLocked(deadline, work);
    } catch (const Failure& failure) {
      NoteFailure(failure.what());
      if (!failure.locked) Reconnect();
      if (failure.malformed && std::chrono::steady_clock::now() >= next_mending_) {
        next_mending_ = std::chrono::steady_clock::now() + kRetryMendingAfter;
        Run(deadline, [&] { Rebuild(db_.get()); });  // Some damage fails writes, and shows in no scan.
      }
      return false;
    }
    failing_ = false;
    return FilesInPlace();
  }

  // SQLite calls WaitForLock() itself wherever it can, which leaves more of a core to the lock's holder.
  void RetryWhileLocked(Deadline deadline, const std::function<void()>& work) {
    deadline_ = deadline;
    while (true) {
      try {
        return work();
      } catch (const Failure& failure) {
        sqlite3_exec(db_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
        if (!failure.locked || !WaitForLock()) throw;
      }
    }
  }

  // False if it is time to give up.
  bool WaitForLock() const {
    if (stopping_ || std::chrono::steady_clock::now() >= deadline_) return false;
    std::this_thread::sleep_for(lock_poll_);
    return true;
  }

  void Execute(const char* sql) { sqlite::Execute(db_.get(), sql); }

  void NoteFailure(std::string_view what) {
    if (!std::exchange(failing_, true)) spdlog::warn("ledger {}: {}", path_, what);
  }

  // A path that leads nowhere proves nothing, since its folder may be back in a moment.
  bool FilesInPlace() {
    bool in_place = true;
    for (size_t i = 0; i < files_.size() && !closed_; ++i) {
      struct stat ours {};
      struct stat named {};
      const bool known = fstat(files_[i].number(), &ours) == 0;
      const bool found = known && stat((path_ + kFileSuffixes.at(i)).c_str(), &named) == 0;
      if (!found) NoteFailure(std::generic_category().message(errno));
      if (found ? named.st_dev != ours.st_dev || named.st_ino != ours.st_ino : known && ours.st_nlink == 0)
        Close();
      in_place &= found;
    }
    return in_place && !closed_;
  }

  void Close() {
    spdlog::error("ledger {} was deleted or replaced while in use; restart this server", path_);
    // Closing would otherwise delete, by name, the log of whichever ledger is there now.
    sqlite3_db_config(db_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    db_.reset();
    files_.clear();
    closed_ = true;
  }

  const Duration lock_poll_;
  const std::atomic<bool>& stopping_;
  Database db_{nullptr, &sqlite3_close};
  std::string path_;
  std::vector<io::Descriptor> files_;  // In the order of kFileSuffixes.
  Identity identity_;
  std::atomic<bool> closed_ = false;
  bool failing_ = false;
  Deadline deadline_{};  // Of the work in hand.
  Deadline next_mending_{};
  Deadline next_reconnection_{};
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
    IoThread& io_thread = transaction.urgent ? urgent_ : bulk_;
    boost::asio::post(io_thread.worker.context(),
                      [&io_thread, transaction = std::move(transaction), deadline, done] {
                        done(io_thread.connection.Apply(transaction, deadline));
                      });
  }

  void Read(Scan scan, Deadline deadline, std::function<void(std::optional<Page>)> done) override {
    IoThread& io_thread = scan.urgent ? urgent_ : bulk_;
    boost::asio::post(io_thread.worker.context(), [&io_thread, scan = std::move(scan), deadline, done] {
      done(io_thread.connection.Read(scan, deadline));
    });
  }

  // The file has no limit and keeps no history. The quota is for the sake of the meta servers' memory.
  Space space() const override { return {.quota = Space::kDefaultQuota}; }
  std::vector<std::string> addresses() const override { return {urgent_.connection.path()}; }
  bool closed() const override { return urgent_.connection.closed() || bulk_.connection.closed(); }

 private:
  struct IoThread {
    Connection connection;
    Worker worker;
  };

  std::atomic<bool> stopping_ = false;
  IoThread urgent_{{kUrgentLockPoll, stopping_}};
  IoThread bulk_{{kBulkLockPoll, stopping_}};
};

}  // namespace
}  // namespace sqlite

Result<std::unique_ptr<Backend>> OpenSqlite(const std::string& path) {
  auto sqlite = std::make_unique<sqlite::Sqlite>();
  if (Status status = sqlite->Open(path); !status.ok()) return status;
  return std::unique_ptr<Backend>(std::move(sqlite));
}

}  // namespace rangewell::ledger
