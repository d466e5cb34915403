// Opening a file on a drive that has stalled may take for ever, and on one that fails may work a moment
// later. Neither may keep a node from starting, nor have the pool give the drive up.
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "storage/disk/file_drive.h"

namespace rangewell::storage {
namespace {

// Shared with the thread that opens the file, which may outlast everything else.
struct Opening {
  std::mutex mutex;  // Guards all the rest.
  std::condition_variable tried;
  std::optional<Status> outcome;  // Of the last try.
  bool refused = false;           // The first try showed a wrong setting.
  bool late = false;              // The node has started without it.
  bool stopped = false;
  std::unique_ptr<Drive> drive;
  std::vector<std::pair<std::vector<Drive::Transfer>, Drive::Done>> waiting;
};

// Tells a folder from one that has taken its name, as when its drive is unmounted.
std::tuple<int, dev_t, ino_t> IdentityOf(const std::string& folder) {
  struct stat status {};
  const int error = stat(folder.c_str(), &status) == 0 ? 0 : errno;
  return {error, status.st_dev, status.st_ino};
}

void Open(const std::shared_ptr<Opening>& opening, const std::string& folder, uint64_t size) {
  const auto first = IdentityOf(folder);
  for (;; std::this_thread::sleep_for(1s)) {
    const bool may_make = std::get<0>(first) == ENOENT || IdentityOf(folder) == first;
    Result<DriveFile> file = OpenDriveFile(folder, size, may_make);
    std::lock_guard lock(opening->mutex);
    if (opening->stopped) return;
    const std::optional<Status> before = std::exchange(opening->outcome, file.status());
    opening->tried.notify_one();
    if (file.ok()) {
      opening->drive = DriveOn(std::move(*file));
      for (auto& [transfers, done] : std::exchange(opening->waiting, {}))
        opening->drive->Submit(std::move(transfers), std::move(done));
      return;
    }
    opening->refused = !before && file.status().code() == Code::kInvalid && !opening->late;
    if (opening->refused) return;
    if (!before || before->message() != file.status().message())
      spdlog::error("{}. This node keeps trying", file.status().message());
  }
}

class LateDrive final : public Drive {
 public:
  LateDrive(std::shared_ptr<Opening> opening, std::string path, uint64_t size)
      : opening_(std::move(opening)), path_(std::move(path)), size_(size / kBlockBytes * kBlockBytes) {}
  ~LateDrive() override {
    Stop();
    opening_->drive.reset();
  }

  void Stop() override {
    std::unique_lock lock(opening_->mutex);
    opening_->stopped = true;
    opening_->waiting.clear();
    lock.unlock();  // A callback that it waits for may submit more.
    if (opening_->drive) opening_->drive->Stop();
  }

  std::string name() const override { return path_; }
  uint64_t size() const override { return size_; }
  bool opened() const override {
    std::lock_guard lock(opening_->mutex);
    return opening_->drive != nullptr;
  }

  void Submit(std::vector<Transfer> transfers, Done done) override {
    std::lock_guard lock(opening_->mutex);
    if (opening_->drive) return opening_->drive->Submit(std::move(transfers), std::move(done));
    opening_->waiting.emplace_back(std::move(transfers), std::move(done));
  }

 private:
  const std::shared_ptr<Opening> opening_;
  const std::string path_;
  const uint64_t size_;
};

}  // namespace

std::vector<std::string> WithoutMissing(std::vector<std::string> folders) {
  std::erase_if(folders, [](const std::string& folder) {
    if (access(folder.c_str(), W_OK | X_OK) == 0 || (errno != ENOENT && errno != EACCES)) return false;
    spdlog::error("{} is missing, or not this user's, so this node starts without it. Is its SSD mounted?",
                  folder);
    return true;
  });
  return folders;
}

std::vector<Result<std::unique_ptr<Drive>>> OpenDrives(const std::vector<std::string>& folders, uint64_t size,
                                                       Duration patience) {
  const auto began = std::chrono::steady_clock::now();
  std::vector<std::pair<std::shared_ptr<Opening>, std::thread>> openings;
  for (const std::string& folder : folders) {
    const auto opening = std::make_shared<Opening>();
    openings.emplace_back(opening, std::thread(Open, opening, folder, size));
  }
  std::vector<Result<std::unique_ptr<Drive>>> drives;
  for (auto& [opening, thread] : openings) {
    std::unique_lock lock(opening->mutex);
    opening->tried.wait_until(lock, began + patience,
                              [&opening = opening] { return opening->outcome.has_value(); });
    opening->late = !opening->drive && !opening->refused;
    if (opening->late) {
      thread.detach();
      drives.emplace_back(std::unique_ptr<Drive>(
          std::make_unique<LateDrive>(opening, PathOfDriveIn(folders[drives.size()]), size)));
      continue;
    }
    thread.join();
    opening->drive ? drives.emplace_back(std::move(opening->drive)) : drives.emplace_back(*opening->outcome);
  }
  return drives;
}

}  // namespace rangewell::storage
