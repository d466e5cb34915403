// A Drive in memory, which does its work only when it is told to.
#pragma once

#include <algorithm>
#include <deque>

#include "storage/disk/drive.h"

namespace rangewell::storage {

class FakeDrive final : public Drive {
 public:
  explicit FakeDrive(size_t size) : bytes(size) {}

  std::string name() const override { return "a fake drive"; }
  uint64_t size() const override { return bytes.size(); }
  void Stop() override { pending.clear(); }
  void Submit(std::vector<Transfer> transfers, Done done) override {
    pending.emplace_back(std::move(transfers), std::move(done));
  }

  void Run() {
    while (!pending.empty()) RunOne(0);
  }

  void RunOne(size_t index) {
    const auto [transfers, done] = std::move(pending[index]);
    pending.erase(pending.begin() + static_cast<ptrdiff_t>(index));
    int error = 0;
    for (const auto& [direction, offset, memory] : transfers) {
      if (direction == Transfer::kFlush) continue;
      RW_CHECK((offset | memory.size() | reinterpret_cast<uintptr_t>(memory.data())) % kBlockBytes == 0);
      RW_CHECK(!memory.empty() && offset + memory.size() <= bytes.size());
      const Buffer place = Buffer(bytes).subspan(offset, memory.size());
      error = direction == Transfer::kRead ? read_error : write_error;
      if (direction == Transfer::kRead && bad_byte - offset < memory.size()) return done(EIO);
      if (direction == Transfer::kRead && fails_read && fails_read(offset)) return done(EIO);
      if (direction == Transfer::kWrite && unwritable.first < offset + memory.size() &&
          offset < unwritable.second)
        return done(EIO);
      if (direction == Transfer::kWrite && fails_write && fails_write(offset, memory.size()))
        return done(EIO);
      if (direction == Transfer::kRead) std::ranges::copy(place, memory.begin());
      if (direction == Transfer::kWrite && error == 0 && !loses_writes)
        std::ranges::copy(memory, place.begin());
    }
    done(error);
  }

  std::vector<std::byte> bytes;
  std::deque<std::pair<std::vector<Transfer>, Done>> pending;
  int read_error = 0;
  int write_error = 0;
  uint64_t bad_byte = UINT64_MAX;            // A read of its block fails.
  std::pair<uint64_t, uint64_t> unwritable;  // The bytes from the first up to the second.
  bool loses_writes = false;
  std::function<bool(uint64_t offset)> fails_read;
  std::function<bool(uint64_t offset, uint64_t bytes)> fails_write;
};

}  // namespace rangewell::storage
