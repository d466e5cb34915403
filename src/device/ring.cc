#include "device/ring.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include "base/check.h"

namespace rangewell::device {

Result<std::unique_ptr<HostMemory>> HostMemory::Allocate(size_t size) {
  void* const base = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (base == MAP_FAILED) {
    return Status(Code::kUnavailable, fmt::format("the host has no {} bytes to spare for staging", size));
  }
  madvise(base, size, MADV_HUGEPAGE);
  madvise(base, size, MADV_DONTFORK);  // A fork would have to copy pinned pages at once.
  return std::unique_ptr<HostMemory>(new HostMemory({static_cast<std::byte*>(base), size}));
}

HostMemory::~HostMemory() { munmap(bytes_.data(), bytes_.size()); }

Result<std::unique_ptr<Ring>> Ring::Make(Device& device, size_t slot_bytes, size_t slots) {
  auto memory = HostMemory::Allocate(slot_bytes * slots);
  if (!memory.ok()) return memory.status();
  const Buffer bytes = (*memory)->bytes();
  if (Status status = device.Register(bytes, /*read_only=*/false); !status.ok()) return status;
  std::unique_ptr<Ring> ring(new Ring(device, std::move(*memory), slots));
  for (size_t slot = slots; slot-- > 0;) ring->GiveBack(bytes.data() + slot * slot_bytes);
  return ring;
}

std::byte* Ring::Take() {
  RW_CHECK(!free_.empty());
  std::byte* const slot = free_.back();
  free_.pop_back();
  return slot;
}

}  // namespace rangewell::device
