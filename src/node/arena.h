// A node's memory, in pages of one size, so that objects of any sizes mix without fragmenting it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "rangewell/status.h"

namespace rangewell::node {

using PageNumber = uint32_t;

// Safe to use from any thread.
class Arena {
 public:
  // Reserves address space only. The kernel supplies memory as pages are first filled.
  static Result<std::unique_ptr<Arena>> Reserve(uint64_t bytes);
  ~Arena();

  // Takes all `count` pages, in ascending order so that neighbours can be sent as one buffer, or none.
  bool Allocate(size_t count, std::vector<PageNumber>& pages);
  void Free(std::span<const PageNumber> pages);

  // Gives the memory behind `pages` up to the kernel, which supplies other memory when they are next filled.
  // Whatever still refers to the old memory, such as a socket that it was lent to, sees it unchanged.
  void Renew(std::span<const PageNumber> pages);
  bool can_renew() const;

  std::byte* Address(PageNumber page) const { return base_ + (size_t{page} << page_shift_); }
  size_t PagesFor(uint64_t bytes) const { return (bytes + page_size() - 1) >> page_shift_; }
  int page_shift() const { return page_shift_; }
  size_t page_size() const { return size_t{1} << page_shift_; }
  size_t page_count() const { return page_count_; }
  size_t free_pages() const;

 private:
  Arena(std::byte* base, int page_shift, size_t page_count)
      : base_(base), page_shift_(page_shift), page_count_(page_count) {}

  std::byte* const base_;
  const int page_shift_;
  const size_t page_count_;

  mutable std::mutex mutex_;
  std::vector<PageNumber> freed_;
  size_t never_used_from_ = 0;
};

}  // namespace rangewell::node
