// The one seam between the disk tier and a device. Tests have a drive that they can stall, fail and corrupt.
#pragma once

#include <cerrno>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"
#include "rangewell/types.h"

namespace rangewell::storage {

// Direct I/O moves whole blocks, between aligned places.
inline constexpr int kBlockShift = 12;
inline constexpr uint64_t kBlockBytes = uint64_t{1} << kBlockShift;
constexpr uint64_t BlocksFor(uint64_t bytes) { return (bytes + kBlockBytes - 1) >> kBlockShift; }

// Memory for direct I/O. It is not cleared.
class BlockBuffer {
 public:
  explicit BlockBuffer(size_t blocks);

  Buffer bytes() const { return {data_.get(), size_}; }
  // The resident memory of those that are kept for reuse, whether or not they are in use now.
  static size_t PooledBytes();

 private:
  struct Free {
    void operator()(std::byte* data) const;
  };

  size_t size_;
  std::unique_ptr<std::byte, Free> data_;
};

// Any thread may call it. Its callbacks run one at a time, on threads of its own, and never from inside the
// call that gave them.
class Drive {
 public:
  struct Transfer {
    // A flush has no bytes. It makes the writes that had ended before it outlast a loss of power.
    enum Direction { kRead, kWrite, kFlush };

    Direction direction = kRead;
    uint64_t offset = 0;
    Buffer bytes = {};  // They stay valid for as long as `done` exists.
  };
  // Is given 0, or the errno of one transfer that failed.
  using Done = std::function<void(int error)>;
  static constexpr int kCutShort = ENODATA;  // The drive works, but has nothing at that place any more.

  virtual ~Drive() = default;  // Waits for the transfers that have begun.

  // No callback runs afterwards. It waits for no transfer, since the device may have stalled.
  virtual void Stop() = 0;

  virtual std::string name() const = 0;
  virtual uint64_t size() const = 0;
  virtual bool opened() const { return true; }  // Until it is, nothing that is submitted runs.

  // The transfers run in any order, and `done` follows the last.
  virtual void Submit(std::vector<Transfer> transfers, Done done) = 0;
  void Post(std::function<void()> callback) {
    Submit({}, [callback = std::move(callback)](int) { callback(); });
  }
};

}  // namespace rangewell::storage
