// Memory for what a call needs only while it lasts. A few blocks of each size wait here for the next call.
//
// The allocator's own caches take no block of over 1 KiB, and none that is freed by another thread than the
// one that wants it next. Its other paths are mostly cache misses for a thread that has just been woken.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <list>
#include <memory>
#include <vector>

namespace rangewell {

// Safe to use from any thread, and across a fork. It keeps at most 256 KiB.
class SpareBlocks {
 public:
  static void* Take(size_t bytes) {
    if (bytes > kLargest) return ::operator new(bytes);
    for (std::atomic<void*>& slot : slots[SizeClass(bytes)]) {
      if (slot.load(std::memory_order_relaxed) == nullptr) continue;
      if (void* block = slot.exchange(nullptr, std::memory_order_acquire)) return block;
    }
    return ::operator new(kSmallest << SizeClass(bytes));
  }

  static void Give(void* block, size_t bytes) {
    if (bytes > kLargest) return ::operator delete(block);
    for (std::atomic<void*>& slot : slots[SizeClass(bytes)]) {
      void* empty = slot.load(std::memory_order_relaxed);
      if (empty == nullptr && slot.compare_exchange_strong(empty, block, std::memory_order_release)) return;
    }
    ::operator delete(block);
  }

 private:
  static constexpr size_t kSmallest = 64;
  static constexpr size_t kSizeClasses = 8;
#ifdef __SANITIZE_ADDRESS__
  static constexpr size_t kLargest = 0;  // So that it sees every use after a free.
#else
  static constexpr size_t kLargest = kSmallest << (kSizeClasses - 1);
#endif

  static size_t SizeClass(size_t bytes) {
    return bytes <= kSmallest ? 0 : std::bit_width((bytes - 1) / kSmallest);
  }

  alignas(64) static inline std::array<std::array<std::atomic<void*>, 16>, kSizeClasses> slots{};
};

// A base class whose objects get such memory from `new`.
struct Recycled {
  static void* operator new(size_t bytes) { return SpareBlocks::Take(bytes); }  // NOLINT(*-new-delete-*)
  static void operator delete(void* block, size_t bytes) { SpareBlocks::Give(block, bytes); }
};

template <typename T>
struct RecyclingAllocator {
  using value_type = T;

  RecyclingAllocator() = default;
  template <typename Other>
  RecyclingAllocator(const RecyclingAllocator<Other>&) {}  // NOLINT(google-explicit-constructor)

  T* allocate(size_t count) { return static_cast<T*>(SpareBlocks::Take(count * sizeof(T))); }
  void deallocate(T* block, size_t count) { SpareBlocks::Give(block, count * sizeof(T)); }
  bool operator==(const RecyclingAllocator&) const = default;
};

template <typename T>
using RecycledVector = std::vector<T, RecyclingAllocator<T>>;
template <typename T>
using RecycledList = std::list<T, RecyclingAllocator<T>>;

template <typename T, typename... Arguments>
std::shared_ptr<T> MakeRecycled(Arguments&&... arguments) {
  return std::allocate_shared<T>(RecyclingAllocator<T>(), std::forward<Arguments>(arguments)...);
}

}  // namespace rangewell
