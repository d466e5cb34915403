#include "ledger/sqlite/sqlite_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <thread>

#include "base/ids.h"
#include "ledger/sqlite/sqlite_tables.h"

namespace rangewell::ledger::sqlite {
namespace {

// SQLite has one write lock and no queue for it, so whoever asks most often gets it first.
constexpr Duration kUrgentLockPoll = 100us;
constexpr Duration kBulkLockPoll = 1ms;

// Closing any other kind of descriptor would release SQLite's locks.
io::Descriptor LookAt(const std::string& path) {
  return io::Descriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
}

Status CannotLookAt(const std::string& path) {
  return {Code::kUnavailable, fmt::format("the ledger's file {} cannot be opened: {}", path,
                                          std::generic_category().message(errno))};
}

// Not the device's number, which may change at a reboot or with a container's mounts. A new file often gets
// the inode of one that was just deleted, but not its time of birth, where the file system keeps one.
Result<Identity> IdentityOf(const io::Descriptor& file, const std::string& path) {
  struct statx facts {};
  if (statx(file.number(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts) != 0)
    return CannotLookAt(path);
  if ((facts.stx_mask & STATX_BTIME) == 0) facts.stx_btime = {};
  return Identity{.id = StableHash(fmt::format("{} {}.{}", facts.stx_ino, facts.stx_btime.tv_sec,
                                               facts.stx_btime.tv_nsec))};
}

}  // namespace

Status StatusOf(const Failure& failure, const std::string& path) {
  if (failure.locked)
    return {Code::kBusy,
            fmt::format("the ledger's file {} stays locked: resume or stop the process that is writing to it",
                        path)};
  if (failure.damaged)
    return {Code::kCorrupt,
            fmt::format("the ledger's file {} is damaged, or is no ledger ({})", path, failure.what())};
  return {Code::kUnavailable, fmt::format("the ledger's file {} cannot be used ({})", path, failure.what())};
}

Connection::Connection(const std::string& path, Duration lock_poll, const std::atomic<bool>& stopping)
    : lock_poll_(lock_poll), stopping_(stopping), db_(OpenDatabase(path)) {
  // By the time it closes, the log's name may be another ledger's.
  sqlite3_db_config(db_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  sqlite3_busy_handler(
      db_.get(), [](void* self, int) { return static_cast<Connection*>(self)->WaitForLock() ? 1 : 0; }, this);
}

// SQLite calls WaitForLock() itself wherever it can, which leaves more of a core to the lock's holder.
void Connection::Run(Mode mode, Deadline deadline, const std::function<void(sqlite3*)>& work) {
  deadline_ = deadline;
  while (true) {
    try {
      if (mode != kNoTransaction) Execute(db_.get(), mode == kWrite ? "BEGIN IMMEDIATE" : "BEGIN");
      work(db_.get());
      if (mode != kNoTransaction) Execute(db_.get(), "COMMIT");
      return;
    } catch (const Failure& failure) {
      sqlite3_exec(db_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
      if (!failure.locked || !WaitForLock()) throw;
    }
  }
}

void Connection::Configure(Deadline deadline) {
  Run(kNoTransaction, deadline, [](sqlite3* db) {
    Execute(db, "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL");
    HasTables(db);  // The log's files are made at the first read.
  });
}

void Connection::TidyAtClose() { sqlite3_db_config(db_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0, nullptr); }

bool Connection::WaitForLock() const {
  if (stopping_ || std::chrono::steady_clock::now() >= deadline_) return false;
  std::this_thread::sleep_for(lock_poll_);
  return true;
}

Result<std::unique_ptr<File>> File::Open(const std::string& path, Deadline deadline,
                                         const std::atomic<bool>& stopping) {
  io::Descriptor main = LookAt(path);
  if (!main && errno == ENOENT)
    return Status(Code::kMiss, fmt::format("the ledger's file {} is missing", path));
  if (!main) return CannotLookAt(path);
  try {
    auto file = std::make_unique<File>(std::move(main), path, stopping);
    if (Status status = file->Check(deadline); !status.ok()) return status;
    return file;
  } catch (const Failure& failure) {
    return StatusOf(failure, path);
  }
}

File::File(io::Descriptor main, const std::string& path, const std::atomic<bool>& stopping)
    : urgent_(path, kUrgentLockPoll, stopping), bulk_(path, kBulkLockPoll, stopping), path_(urgent_.path()) {
  files_.push_back(std::move(main));
}

File::~File() {
  if (!Usable()) return;
  urgent_.TidyAtClose();
  bulk_.TidyAtClose();
}

Status File::Check(Deadline deadline) {
  bool empty = false;
  bulk_.Run(Connection::kRead, deadline, [&](sqlite3* db) {
    empty = !HasTables(db);
    if (!empty) CheckWhole(db);
  });
  if (empty) return {Code::kMiss, fmt::format("the ledger's file {} is empty", path_)};
  urgent_.Configure(deadline);
  bulk_.Configure(deadline);
  while (files_.size() < kFileSuffixes.size()) {
    const std::string name = path_ + kFileSuffixes.at(files_.size());
    if (!files_.emplace_back(LookAt(name))) return CannotLookAt(name);
  }
  const Result<Identity> identity = IdentityOf(files_.front(), path_);
  if (!identity.ok()) return identity.status();
  identity_ = *identity;
  sound_ = true;
  return {};
}

bool File::Usable() const {
  for (size_t i = 0; i < files_.size(); ++i) {
    struct stat ours {};
    struct stat named {};
    if (fstat(files_[i].number(), &ours) != 0 || stat((path_ + kFileSuffixes.at(i)).c_str(), &named) != 0 ||
        named.st_dev != ours.st_dev || named.st_ino != ours.st_ino)
      return false;
  }
  return sound_;
}

// The files are checked again afterwards: an answer counts only if it came from the ledger that every other
// process sees.
Status File::Run(bool urgent, Connection::Mode mode, Deadline deadline,
                 const std::function<void(sqlite3*)>& work) {
  try {
    (urgent ? urgent_ : bulk_).Run(mode, deadline, work);
  } catch (const Failure& failure) {
    if (!failure.locked) sound_ = false;
    return StatusOf(failure, path_);
  }
  return Usable() ? Status()
                  : Status(Code::kUnavailable, fmt::format("the ledger's file {} has changed", path_));
}

}  // namespace rangewell::ledger::sqlite
