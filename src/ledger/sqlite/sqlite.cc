#include "ledger/sqlite/sqlite.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <filesystem>
#include <mutex>
#include <shared_mutex>
#include <tuple>
#include <utility>

#include "ledger/sqlite/sqlite_file.h"
#include "ledger/sqlite/sqlite_tables.h"
#include "ledger/worker.h"

namespace rangewell::ledger {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using sqlite::Connection;
using sqlite::File;

constexpr Duration kOpenTimeout = 10s;

class Sqlite final : public Backend {
 public:
  explicit Sqlite(std::string path) : path_(std::move(path)) { std::ignore = Reopen(Clock::now()); }
  ~Sqlite() override { stopping_ = true; }

  void Apply(Transaction transaction, Deadline deadline, std::function<void(Commit)> done) override {
    Worker& worker = transaction.urgent ? urgent_ : bulk_;
    boost::asio::post(worker.context(), [this, transaction = std::move(transaction), deadline, done] {
      Commit commit;
      const auto transact = [&](sqlite3* db) { commit = sqlite::Transact(db, transaction); };
      const bool answered =
          Reopen(deadline).ok() && Run(transaction.urgent, Connection::kWrite, deadline, transact);
      done(answered ? commit : Commit{});
    });
  }

  void Read(Scan scan, Deadline deadline, std::function<void(std::optional<Page>)> done) override {
    Worker& worker = scan.urgent ? urgent_ : bulk_;
    boost::asio::post(worker.context(),
                      [this, scan = std::move(scan), deadline, done] { done(Select(scan, deadline)); });
  }

  // The file has no limit and keeps no history. The quota is for the sake of the meta servers' memory.
  Space space() const override { return {.quota = Space::kDefaultQuota}; }

 private:
  std::optional<Page> Select(const Scan& scan, Deadline deadline) {
    if (const Status opened = Reopen(deadline); !opened.ok()) {
      if (!scan.with_identity || opened.code() == Code::kBusy) return std::nullopt;
      return Page{.fault = opened.message()};
    }
    Page page;
    const auto select = [&](sqlite3* db) {
      page = sqlite::Select(db, scan);
      page.identity = file_->identity();
    };
    return Run(scan.urgent, Connection::kRead, deadline, select) ? std::optional(std::move(page))
                                                                 : std::nullopt;
  }

  // If it must. Both connections close before either opens, or the new would share the old one's index of the
  // write-ahead log.
  Status Reopen(Deadline deadline) {
    if (const std::shared_lock lock(mutex_); file_ && file_->Usable()) return {};
    const std::unique_lock lock(mutex_);
    if (file_ && file_->Usable()) return {};
    file_.reset();
    Result<std::unique_ptr<File>> file = File::Open(path_, deadline, stopping_);
    if (file.ok()) file_ = std::move(*file);
    return file.status();
  }

  bool Run(bool urgent, Connection::Mode mode, Deadline deadline, const std::function<void(sqlite3*)>& work) {
    const std::shared_lock lock(mutex_);
    if (!file_ || Clock::now() >= deadline) return false;
    const Status status = file_->Run(urgent, mode, deadline, work);
    if (!failing_.at(urgent) && !status.ok()) spdlog::warn("{}", status.message());
    failing_.at(urgent) = !status.ok();
    return status.ok();
  }

  const std::string path_;
  std::atomic<bool> stopping_ = false;
  std::shared_mutex mutex_;  // Alone to change `file_`, and shared to use it.
  std::unique_ptr<File> file_;
  std::array<bool, 2> failing_{};  // By urgency.
  Worker urgent_;
  Worker bulk_;
};

// A write-ahead log goes too, even if its file is missing, since it may have that file's last writes.
Status SetAside(const std::string& path) {
  const std::string aside =
      fmt::format("{}.damaged-{}", path, std::chrono::system_clock::now().time_since_epoch() / 1ms);
  for (const char* suffix : sqlite::kFileSuffixes) {
    if (rename((path + suffix).c_str(), (aside + suffix).c_str()) == 0) {
      spdlog::warn("{}{} is kept as {}{}", path, suffix, aside, suffix);
    } else if (errno != ENOENT) {
      return {Code::kUnavailable, fmt::format("cannot move {}{} aside: {}", path, suffix,
                                              std::generic_category().message(errno))};
    }
  }
  return {};
}

}  // namespace

std::unique_ptr<Backend> OpenSqlite(const std::string& path) {
  return std::make_unique<Sqlite>(fs::absolute(path));
}

Status CreateSqlite(const std::string& path, bool replace_damaged) {
  const auto unusable = [&] {
    return Status(
        Code::kInvalid,
        fmt::format(
            "cannot use '{}' as a ledger ({}); name a file in a folder that exists and can be written", path,
            std::generic_category().message(errno)));
  };
  std::error_code unknown;
  const fs::path real = fs::weakly_canonical(fs::absolute(path), unknown);
  // So that those who create it take turns.
  const io::Descriptor folder(open(real.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return unusable();
  flock(folder.number(), LOCK_EX);

  const std::atomic<bool> stopping = false;
  const Deadline deadline = Clock::now() + kOpenTimeout;
  Status found = File::Open(real, deadline, stopping).status();
  if (found.code() == Code::kCorrupt && !replace_damaged)
    return {Code::kInvalid, found.message() + ": check --ledger, or run `rangewell recover`"};
  if (found.code() == Code::kUnavailable) return {Code::kInvalid, found.message()};
  if (found.code() != Code::kCorrupt && found.code() != Code::kMiss) return found;
  if (found.code() == Code::kCorrupt || !fs::exists(real, unknown)) {
    if (Status status = SetAside(real); !status.ok()) return status;
    // The file holds every key, and SQLite would let all users read it. Its other files take this one's mode.
    if (mknod(real.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0) != 0) return unusable();
    // The servers may run as the folder's owner. SQLite gives its other files this one's.
    if (struct stat owner{}; geteuid() == 0 && fstat(folder.number(), &owner) == 0)
      std::ignore = lchown(real.c_str(), owner.st_uid, owner.st_gid);
  }
  try {
    Connection connection(real, 1ms, stopping);
    connection.Configure(deadline);
    connection.Run(Connection::kWrite, deadline, sqlite::CreateTables);
    connection.TidyAtClose();
  } catch (const sqlite::Failure& failure) {
    return sqlite::StatusOf(failure, path);
  }
  return {};
}

}  // namespace rangewell::ledger
