// A node's memory, in small pages. An object takes any free ones, so objects of all sizes mix without waste.
//
// A reader that has mapped a page can go on seeing it long after its read, and a mapping cannot be taken
// back. So pages are grouped in slabs, and a slab holds objects for only one audience, all of whom may read
// all of it. A slab passes to another audience only when it is empty, and gets new memory then.
// journal/shared-memory.md has the reasons.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "access/credentials.h"
#include "io/memory/shared_memory.h"
#include "rangewell/status.h"
#include "storage/memory/free_runs.h"

namespace rangewell::storage {

// Safe to use from any thread.
class Arena {
 public:
  // Reserves address space only. The kernel supplies memory as pages are first filled, or are warmed.
  // `credentials` are those of the readers who will be shown pages. Unless they have a secret there is just
  // one audience.
  static Result<std::unique_ptr<Arena>> Reserve(uint64_t bytes, access::CredentialsPtr credentials = nullptr);

  // Appends all `count` pages for an object of that namespace, or none. They are adjacent where they can be.
  // It can fail though enough pages are free, if those lie in other audiences' slabs: see SlabsToVacate.
  bool Allocate(std::string_view name_space, size_t count, PageRuns& runs);
  void Free(std::span<const PageRun> runs);

  // Says that an allocated page has been written to, so that the memory around it can become a huge page.
  void NoteFilled(const std::byte* address);

  // Has the kernel supply the next few megabytes now, since a write to new memory takes three times as long.
  // It changes no byte. False once it has been through all, or if the kernel refuses. It takes milliseconds,
  // and is for the thread that thaws, when that has no more to do.
  bool WarmSome();

  // Whether a reader of the object in this allocated page may be left able to see the page.
  bool MayExpose(PageNumber page) const {
    return !IsFrozen(SlabOf(page)) && !places_[SlabOf(page)].audience.nobody();
  }

  // Whether the kernel may be lent pages of this namespace's, for a socket. It can show their later contents
  // to that socket's reader, so unless the arena keeps namespaces apart, this is true only while it has seen
  // no other. The first other one acts as a revocation: a slab that has lent pages takes no other namespace's
  // bytes until it has new memory.
  bool BeginLoanToKernel(std::string_view name_space, std::span<const PageRun> runs);
  void ForbidLoansToKernel() { may_lend_to_kernel_ = false; }
  void NoteNamespace(std::string_view name_space);  // For an object whose pages were adopted.

  // A slab as a client on this host may map it.
  struct SharedSlab {
    size_t index;
    uint64_t serial;  // New whenever the slab gets new memory, and never 0.
    ConstBuffer bytes;
    const io::Descriptor* descriptor;
  };
  // For an address outside the arena, or in an allocated page. Nothing unless `grant` may map what is there.
  std::optional<SharedSlab> SharedSlabAt(const std::byte* address, const access::Grant& grant) const;
  std::vector<uint64_t> SlabsReadableWith(const access::Grant& grant) const;  // Their serial numbers.

  // The slabs that are of no use to the namespace as they are, and whose pages would fit in other slabs. The
  // emptiest comes first.
  struct Occupancy {
    size_t slab;
    size_t used_pages;
  };
  // Without a namespace, any slab qualifies.
  std::vector<Occupancy> SlabsToVacate(std::optional<std::string_view> name_space) const;
  // Copies pages that nobody is writing to other slabs, and gives the copies. None if there is no room.
  PageRuns Copy(PageRun run);
  bool IsEmpty(size_t slab) const;

  // What would be left in a slab that has `used` pages, once somebody had given up all that they may.
  struct Staying {
    size_t pages = 0;
    bool fixed = false;  // Some of them cannot move.
  };
  using WhatStays = absl::FunctionRef<Staying(size_t slab, size_t used)>;
  // The pages that the namespace could then be given, if the rest were moved together. See arena_reach.cc.
  size_t PagesWithinReach(std::string_view name_space, WhatStays what_stays) const;

  // An empty slab can be put out of use, so that the node may spend its memory on something else.
  static constexpr size_t kMaxLentOneIn = 2;
  size_t LendableBytes(size_t pages_to_keep) const;
  io::Descriptor LendSlab();  // If one is empty. Closing the result frees its memory.
  void ReclaimSlab();         // One must be lent.
  size_t lent_bytes() const { return lent_pages_ << page_shift_; }
  size_t PrivateBytes() const;  // Those in use that are not in shared memory.

  // See arena_resizing.cc for these. The first two change only slabs that are empty, and Shrink only one, on
  // the way to `wanted` pages. Grow does nothing, and gives false, unless it can add all.
  bool Grow(size_t pages);
  bool Shrink(size_t wanted, WhatStays what_stays, io::Descriptor& memory);  // Closing `memory` frees it.
  // As SlabsToVacate, for those that Shrink would then cut.
  std::vector<Occupancy> SlabsToCut(size_t wanted, WhatStays what_stays) const;
  bool CouldShrinkTo(size_t wanted, WhatStays what_stays) const;
  size_t PagesToGrowBy() const;
  bool resized() const { return resized_; }

  // For restarts: see arena_restarts.cc.
  struct SlabMemory {
    size_t index = 0;
    size_t bytes = 0;
    std::string audience;  // Its namespace.
    io::Descriptor descriptor;
  };
  // The arena keeps only its mappings, and nothing may be allocated afterwards. A slab that got private
  // memory, for want of a descriptor, is copied if there is one now.
  std::vector<SlabMemory> TakeSlabsInUse();
  // Freezes a slab that has never been used around that memory, and allocates its `used` pages, which are in
  // order. A frozen slab's free pages count as free, but cannot be allocated, and it is shown to no client.
  void Adopt(SlabMemory memory, std::span<const PageRun> used);
  // Copies a frozen slab, if there is one. That takes long, and only one thread may call it.
  bool ThawOne();
  size_t frozen_slabs() const { return frozen_slabs_; }

  std::byte* Address(PageNumber page) const { return memory_.bytes().data() + (size_t{page} << page_shift_); }
  size_t PagesFor(uint64_t bytes) const;
  size_t InWholeBlocks(size_t pages) const { return pages & -pages_per_block_; }  // Rounded down.
  size_t SlabOf(PageNumber page) const { return page >> std::countr_zero(pages_per_slab_); }
  int page_shift() const { return page_shift_; }
  size_t page_size() const { return size_t{1} << page_shift_; }
  size_t page_count() const { return page_count_; }
  // How many pages one that is in use can keep from another namespace.
  size_t pages_blocked_by_one() const { return credentials_ || KernelLoansRevoked() ? longest_slab() : 1; }
  bool keeps_namespaces_apart() const { return credentials_ != nullptr; }
  size_t slab_count() const { return slab_count_; }      // Those that have pages,
  size_t longest_slab() const { return longest_slab_; }  // and the most that any has.
  size_t slab_limit() const { return places_.size(); }   // Above the index of any, whatever its size becomes.
  size_t slab_bytes() const { return pages_per_slab_ << page_shift_; }  // From one's start to the next's.
  size_t free_pages() const { return free_pages_; }

 private:
  // The holders of tokens for one namespace, between one revocation and the next.
  struct Audience {
    std::string name_space;  // Empty for slabs that no reader is ever shown, and that may therefore mix them.
    uint64_t revocations = 0;  // How many there had been.

    bool nobody() const { return name_space.empty(); }
    bool operator==(const Audience&) const = default;
  };

  static constexpr char kSlabName[] = "rangewell-slab";

  // While a slab has a page allocated, it keeps its memory and its audience's namespace, unless it is frozen.
  struct Slab {
    explicit Slab(PageRun pages) : size(pages.count), free(pages) {}

    size_t size;  // In pages. It may be short, or have none.
    size_t used = 0;
    uint64_t serial = 0;  // 0 while it has no memory, or only such as nobody has seen or written.
    Audience audience;
    io::Descriptor descriptor;  // None if its memory is private.
    bool lent = false;
    bool frozen = false;
    bool seen_by_sockets = false;  // It matters only as the second namespace comes.
    FreeRuns free;

    bool vacant() const { return used == 0 && !lent && !frozen; }
    bool Serves(const Audience& wanted) const { return serial != 0 && audience == wanted; }
    bool ReadableWith(const access::Grant& grant) const;
    bool MayTakePagesOf(const Slab& other) const;
  };

  Arena(io::MappedRange memory, size_t page_count, int page_shift, int block_shift,
        access::CredentialsPtr credentials);

  void NoteNamespaceLocked(std::string_view name_space);
  bool KernelLoansRevoked() const { return has_lent_to_kernel_ && has_several_namespaces_; }
  Audience AudienceFor(std::string_view name_space) const;
  Buffer BytesOf(size_t slab) const;
  bool IsFrozen(size_t slab) const;
  io::Descriptor CopyToNewMemory(size_t index, std::unique_lock<std::mutex>& lock);
  io::Descriptor Renew(size_t slab);
  io::Descriptor Assign(size_t slab, const Audience& audience);
  io::Descriptor SetSize(size_t index, size_t pages);
  Slab* BestFit(const Audience& audience, size_t count);
  PageRun Take(Slab& slab, size_t most);
  bool MayLend(const Slab& slab) const { return slab.vacant() && slab.size == longest_slab_; }
  size_t SlabPagesFor(size_t page_count) const;
  std::vector<Occupancy> SlabsThatFitElsewhere(absl::FunctionRef<bool(size_t slab)> wanted,
                                               size_t longest_vacant) const;
  class Cuts;

  const io::MappedRange memory_;
  const int page_shift_;
  const size_t pages_per_block_;  // Large objects take multiples of this, so they leave no slivers.
  const access::CredentialsPtr credentials_;  // Null if they have no secret.
  const size_t pages_per_slab_;               // A power of two.
  std::vector<std::atomic<bool>> filled_;     // For each huge page, whether NoteFilled has seen it.

  mutable std::mutex mutex_;
  std::vector<Slab> places_;  // For all its address space.
  std::span<Slab> slabs_;     // Those of them that have ever had pages.
  uint64_t last_serial_ = 0;
  size_t warmed_bytes_ = 0;
  std::optional<std::string> first_namespace_;  // `mutex_` guards this, and changes to the next two.
  std::atomic<bool> has_several_namespaces_ = false;
  std::atomic<bool> has_lent_to_kernel_ = false;
  std::atomic<bool> may_lend_to_kernel_ = true;
  std::atomic<size_t> page_count_;
  std::atomic<bool> resized_ = false;
  std::atomic<size_t> free_pages_;
  std::atomic<size_t> slab_count_;
  std::atomic<size_t> longest_slab_;
  std::atomic<size_t> lent_pages_ = 0;
  std::atomic<size_t> frozen_slabs_ = 0;  // Changed under `mutex_`.
};

}  // namespace rangewell::storage
