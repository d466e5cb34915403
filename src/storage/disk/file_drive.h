// A Drive that is one file in a folder, read and written with direct I/O.
#pragma once

#include "base/time.h"
#include "io/descriptor.h"
#include "rangewell/status.h"
#include "storage/disk/drive.h"

namespace rangewell::storage {

struct DriveFile {
  std::string path;
  io::Descriptor descriptor;  // It holds a lock on the file.
  uint64_t size = 0;
};

inline std::string PathOfDriveIn(const std::string& folder) { return folder + "/rangewell.disk"; }

// Makes the folder and the file if need be, for this user alone, and reserves the space. Unavailable means
// that the drive has gone bad, Busy that a process which has ended still has transfers under way there, and
// Invalid that the settings are wrong.
Result<DriveFile> OpenDriveFile(const std::string& folder, uint64_t size, bool may_make = true);

Code CodeForOpening(int error, const std::string& path);  // Unavailable or Invalid, for an errno.

std::vector<std::string> WithoutMissing(
    std::vector<std::string> folders);  // It logs those that it leaves out.

// Opens them side by side, and fails only for wrong settings. One that hangs for `patience`, or fails in
// another way, is given as a drive that has stalled, and that answers once it has been opened.
std::vector<Result<std::unique_ptr<Drive>>> OpenDrives(const std::vector<std::string>& folders, uint64_t size,
                                                       Duration patience);

// Through io_uring, or through threads where that is forbidden, as it is in most containers.
std::unique_ptr<Drive> DriveOn(DriveFile file);

// Null if io_uring is forbidden, in which case `file` is left as it was.
std::unique_ptr<Drive> UringDriveOn(DriveFile& file);
std::unique_ptr<Drive> ThreadDriveOn(DriveFile file);

}  // namespace rangewell::storage
