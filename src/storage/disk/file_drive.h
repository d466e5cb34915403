// A Drive that is one file in a folder, read and written with direct I/O.
#pragma once

#include "io/descriptor.h"
#include "rangewell/status.h"
#include "storage/disk/drive.h"

namespace rangewell::storage {

struct DriveFile {
  std::string path;
  io::Descriptor descriptor;  // It holds a lock on the file.
  uint64_t size = 0;
};

// Makes the folder and the file if need be, for this user alone, and reserves the space. Unavailable means
// that the drive has gone bad, and Invalid that the settings are wrong.
Result<DriveFile> OpenDriveFile(const std::string& folder, uint64_t size);

// Through io_uring, or through threads where that is forbidden, as it is in most containers.
std::unique_ptr<Drive> DriveOn(DriveFile file);

// Null if io_uring is forbidden, in which case `file` is left as it was.
std::unique_ptr<Drive> UringDriveOn(DriveFile& file);
std::unique_ptr<Drive> ThreadDriveOn(DriveFile file);

}  // namespace rangewell::storage
