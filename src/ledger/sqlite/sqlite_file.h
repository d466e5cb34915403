// One opening of a SQLite ledger, with a connection for each of two threads.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <vector>

#include "io/descriptor.h"
#include "ledger/backend.h"
#include "ledger/sqlite/sqlite_statement.h"
#include "rangewell/status.h"

namespace rangewell::ledger::sqlite {

inline constexpr std::array kFileSuffixes = {"", "-wal", "-shm"};

// Used by one thread at a time.
class Connection {
 public:
  enum Mode : uint8_t { kRead, kWrite, kNoTransaction };

  // No wait for a lock outlasts `stopping`.
  Connection(const std::string& path, Duration lock_poll, const std::atomic<bool>& stopping);
  Connection(const Connection&) = delete;

  // Does `work` in a transaction, and again while the file is locked. Throws a Failure.
  void Run(Mode mode, Deadline deadline, const std::function<void(sqlite3*)>& work);
  // For a connection that may write.
  void Configure(Deadline deadline);
  // Lets it move the write-ahead log into the file as it closes, and delete that log by its name.
  void TidyAtClose();

  std::string path() const { return sqlite3_db_filename(db_.get(), "main"); }  // With no links in it.

 private:
  bool WaitForLock() const;  // False if it is time to give up.

  const Duration lock_poll_;
  const std::atomic<bool>& stopping_;
  Database db_;
  Deadline deadline_{};  // Of the work in hand.
};

class File {
 public:
  // It writes nothing unless the file is a whole ledger. Gives kMiss if the file is missing or empty,
  // kCorrupt if it is damaged, and kBusy if it stays locked.
  static Result<std::unique_ptr<File>> Open(const std::string& path, Deadline deadline,
                                            const std::atomic<bool>& stopping);
  File(io::Descriptor main, const std::string& path, const std::atomic<bool>& stopping);
  ~File();

  // False once it has been deleted or replaced, since this process would keep a private ledger beside the one
  // that newer processes see. Also after a failure, which may be damage.
  bool Usable() const;
  // What `work` found counts only if this succeeds.
  Status Run(bool urgent, Connection::Mode mode, Deadline deadline,
             const std::function<void(sqlite3*)>& work);

  const Identity& identity() const { return identity_; }

 private:
  Status Check(Deadline deadline);

  Connection urgent_;
  Connection bulk_;
  const std::string path_;
  std::vector<io::Descriptor> files_;  // In the order of kFileSuffixes.
  Identity identity_;
  std::atomic<bool> sound_ = false;
};

Status StatusOf(const Failure& failure, const std::string& path);

}  // namespace rangewell::ledger::sqlite
