#include "storage/disk/file_drive.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <thread>

#include "base/time.h"

namespace rangewell::storage {
namespace {

// There are two locks. An ended process keeps the first until its last transfers have ended, which on a
// stalled drive may be never. It loses the second at once.
Code Lock(int descriptor) {
  struct flock in_use {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  for (int tries = 0; tries < 100; ++tries) {
    if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) {
      fcntl(descriptor, F_SETLK, &in_use);
      return Code::kOk;
    }
    std::this_thread::sleep_for(20ms);
  }
  // This kind of question sees this process's own lock too.
  return fcntl(descriptor, F_OFD_GETLK, &in_use) == 0 && in_use.l_type == F_UNLCK ? Code::kBusy
                                                                                  : Code::kInvalid;
}

}  // namespace

// Drives and file systems have many ways to say that they are broken, and settings few to be wrong. A folder
// that has never been writable is one of those.
Code CodeForOpening(int error, const std::string& path) {
  constexpr std::array kWrongSettings = {EACCES,       EPERM,  ENOENT, ENOTDIR, EISDIR, ELOOP,
                                         ENAMETOOLONG, EINVAL, ENOSPC, EDQUOT,  EFBIG,  ETXTBSY,
                                         EOPNOTSUPP,   EMFILE, ENFILE, ENOMEM};
  const bool wrong =
      std::ranges::count(kWrongSettings, error) > 0 || (error == EROFS && access(path.c_str(), F_OK) != 0);
  return wrong ? Code::kInvalid : Code::kUnavailable;
}

Result<DriveFile> OpenDriveFile(const std::string& folder, uint64_t size, bool may_make) {
  DriveFile file{PathOfDriveIn(folder), io::Descriptor(), size / kBlockBytes * kBlockBytes};
  const auto refusal = [&](std::string_view why, Code code = Code::kInvalid) {
    return Status(code, fmt::format("cannot use {} as a disk: {}", file.path, why));
  };
  const auto failure = [&](int error) {
    return refusal(std::strerror(error), CodeForOpening(error, file.path));
  };
  if (may_make && mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) return failure(errno);
  const int number =
      open(file.path.c_str(), O_RDWR | (may_make ? O_CREAT : 0) | O_DIRECT | O_NOFOLLOW | O_CLOEXEC,
           S_IRUSR | S_IWUSR);
  if (number < 0) return errno == EINVAL ? refusal("its file system has no direct I/O") : failure(errno);
  file.descriptor = io::Descriptor(number);

  // Another user who made the file, or could once open it, may still have it open.
  struct stat status {};
  if (fstat(number, &status) != 0) return failure(errno);
  if (!S_ISREG(status.st_mode) || status.st_nlink != 1 || status.st_uid != geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0)
    return refusal("it is not a plain file that only this user can open. Remove it");
  const Code locked = Lock(number);
  if (locked == Code::kBusy)
    return refusal("the transfers of the node before this one have not ended", locked);
  if (locked != Code::kOk)
    return refusal("it is in use already. Give each node, and each --disk, a folder of its own");

  const auto length = static_cast<off_t>(file.size);
  const bool reserved = status.st_size == length && status.st_blocks * S_BLKSIZE >= length;
  if (!reserved && (fallocate(number, 0, 0, length) != 0 || ftruncate(number, length) != 0)) {
    const int error = errno;
    // It may have taken all the space that there was.
    if (status.st_size == 0 || ftruncate(number, status.st_size) != 0) unlink(file.path.c_str());
    return refusal(fmt::format("{} bytes could not be reserved: {}", file.size, std::strerror(error)),
                   status.st_size == length ? Code::kUnavailable : CodeForOpening(error, file.path));
  }
  return file;
}

std::unique_ptr<Drive> DriveOn(DriveFile file) {
  if (auto drive = UringDriveOn(file)) return drive;
  spdlog::info("io_uring is not allowed here, so threads read and write {}", file.path);
  return ThreadDriveOn(std::move(file));
}

}  // namespace rangewell::storage
