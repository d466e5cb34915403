#include "storage/memory/arena.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <set>

#include "base/ids.h"
#include "base/limits.h"

namespace rangewell::storage {
namespace {

// Each namespace that has slabs of its own leaves about half of one unused. So there are this many slabs for
// each, and further namespaces get slabs that are shown to nobody.
constexpr size_t kSlabsPerAudience = 8;
constexpr size_t kMinAudiences = 2;
constexpr size_t kBlocksInLargeObject = 4;  // From this size on, objects take only whole blocks.
constexpr size_t kMaxGrowth = 8;            // It reserves address space for so many times its first size.

// A slab costs a descriptor, and a mapping in each client, so they are large. But where namespaces must be
// kept apart, memory passes between them a slab at a time. Elsewhere it does so once: see BeginLoanToKernel.
size_t SlabBytes(size_t arena_bytes, size_t block_bytes, bool keeps_apart) {
  const size_t large = std::max(256 * kMiB, std::bit_floor(arena_bytes / 1024));
  if (!keeps_apart) return std::clamp(std::bit_floor(arena_bytes / 16), io::kHugePageBytes, large);
  const size_t small = std::min(io::kHugePageBytes, std::bit_floor(arena_bytes / 16));
  return std::max({std::clamp(std::bit_floor(arena_bytes / 256), small, large), block_bytes,
                   static_cast<size_t>(getpagesize())});
}

}  // namespace

Result<std::unique_ptr<Arena>> Arena::Reserve(uint64_t bytes, access::CredentialsPtr credentials) {
  // Blocks have 4 KiB in an arena below 1 GiB, up to 64 KiB from 8 GiB. Pages grow only when their numbers
  // would run out, which is from 256 GiB.
  const int block_bits = std::clamp(static_cast<int>(std::bit_width(bytes >> 18)), 12, 16);
  const int page_shift = std::clamp(static_cast<int>(std::bit_width(bytes >> 31)), 7, 16);
  const int block_shift = block_bits - page_shift;
  const size_t page_count = bytes >> block_bits << block_shift;
  if (page_count == 0 || page_count > UINT32_MAX / 2) {
    return Status(Code::kInvalid, fmt::format("a node cannot have {} bytes of memory: try 256MiB", bytes));
  }
  const size_t most_pages = std::min<size_t>(kMaxGrowth * page_count, UINT32_MAX / 2) >> block_shift
                                                                                             << block_shift;
  std::optional<io::MappedRange> memory = io::MappedRange::Reserve(most_pages << page_shift);
  if (!memory) memory = io::MappedRange::Reserve(page_count << page_shift);
  if (!memory) {
    return Status(Code::kInvalid, fmt::format("cannot reserve {} bytes: give the node less memory", bytes));
  }
  if (!access::KeysOf(credentials)->secrets) credentials = nullptr;
  return std::unique_ptr<Arena>(
      new Arena(std::move(*memory), page_count, page_shift, block_shift, std::move(credentials)));
}

Arena::Arena(io::MappedRange memory, size_t page_count, int page_shift, int block_shift,
             access::CredentialsPtr credentials)
    : memory_(std::move(memory)),
      page_shift_(page_shift),
      pages_per_block_(size_t{1} << block_shift),
      credentials_(std::move(credentials)),
      pages_per_slab_(SlabPagesFor(page_count)),
      filled_(memory_.bytes().size() / io::kHugePageBytes + 1),
      page_count_(page_count),
      free_pages_(page_count),
      slab_count_((page_count + pages_per_slab_ - 1) / pages_per_slab_),
      longest_slab_(std::min(page_count, pages_per_slab_)) {
  for (size_t first = 0; first < memory_.bytes().size() >> page_shift_; first += pages_per_slab_) {
    const size_t pages = std::min(pages_per_slab_, page_count - std::min(page_count, first));
    places_.emplace_back(PageRun{static_cast<PageNumber>(first), static_cast<uint32_t>(pages)});
  }
  slabs_ = std::span(places_).first(slab_count());
}

size_t Arena::SlabPagesFor(size_t page_count) const {
  return SlabBytes(page_count << page_shift_, pages_per_block_ << page_shift_, keeps_namespaces_apart()) >>
         page_shift_;
}

size_t Arena::PagesFor(uint64_t bytes) const {
  const size_t pages = (bytes + page_size() - 1) >> page_shift_;
  if (pages < kBlocksInLargeObject * pages_per_block_) return pages;
  return InWholeBlocks(pages + pages_per_block_ - 1);
}

void Arena::NoteNamespace(std::string_view name_space) {
  std::lock_guard lock(mutex_);
  NoteNamespaceLocked(name_space);
}

void Arena::NoteNamespaceLocked(std::string_view name_space) {
  if (!first_namespace_) first_namespace_ = name_space;
  if (*first_namespace_ == name_space || has_several_namespaces_) return;
  has_several_namespaces_ = true;
  if (!KernelLoansRevoked()) return;
  for (Slab& slab : slabs_) {
    if (!slab.seen_by_sockets) slab.audience.revocations = 1;
  }
}

bool Arena::BeginLoanToKernel(std::string_view name_space, std::span<const PageRun> runs) {
  if (!may_lend_to_kernel_) return false;
  if (keeps_namespaces_apart()) return true;
  if (has_several_namespaces_) return false;
  std::lock_guard lock(mutex_);
  NoteNamespaceLocked(name_space);
  if (has_several_namespaces_) return false;
  has_lent_to_kernel_ = true;
  for (const PageRun& run : runs) slabs_[SlabOf(run.first)].seen_by_sockets = true;
  return true;
}

Arena::Audience Arena::AudienceFor(std::string_view name_space) const {
  if (!credentials_) return {std::string(access::kEveryNamespace), KernelLoansRevoked() ? 1U : 0U};
  const Audience own{std::string(name_space), credentials_->revocations()};
  if (std::ranges::any_of(slabs_, [&](const Slab& slab) { return slab.used > 0 && slab.audience == own; }))
    return own;
  // Those from before a revocation count too, since each keeps a slab. Its own can move into the new ones.
  std::set<std::string_view> others;
  for (const Slab& slab : slabs_) {
    if (slab.used > 0 && !slab.audience.nobody() && slab.audience.name_space != name_space)
      others.insert(slab.audience.name_space);
  }
  return others.size() < std::max(kMinAudiences, slab_count() / kSlabsPerAudience) ? own : Audience();
}

// An object is split only if no run can hold it, and then over the longest ones. So short runs are left to
// small objects, or to grow as their neighbours go, and churn does not cut large objects ever shorter.
bool Arena::Allocate(std::string_view name_space, size_t count, PageRuns& runs) {
  std::vector<io::Descriptor>
      replaced;  // Closing these frees memory, so it waits until the lock is released.
  std::lock_guard lock(mutex_);
  NoteNamespaceLocked(name_space);
  Audience audience = AudienceFor(name_space);
  // The slabs that sockets may still see are safe for the namespace that they were shown.
  if (KernelLoansRevoked() && name_space == *first_namespace_) {
    const Audience earlier{audience.name_space};
    size_t room = 0;
    for (const Slab& slab : slabs_) room += slab.Serves(earlier) ? slab.size - slab.used : 0;
    if (room >= count) audience = earlier;
  }
  if (Slab* slab = BestFit(audience, count)) {
    runs.push_back(Take(*slab, count));
    return true;
  }

  size_t room = 0;
  std::vector<Slab*> in_use;  // A heap, by their longest runs.
  std::vector<Slab*> vacant;
  for (Slab& slab : slabs_) {
    if (slab.used == slab.size || !(slab.vacant() || slab.Serves(audience))) continue;
    (slab.vacant() ? vacant : in_use).push_back(&slab);
    room += slab.size - slab.used;
  }
  if (room < count) return false;
  const auto shorter = [](const Slab* a, const Slab* b) {
    return std::pair(a->free.longest(), b) < std::pair(b->free.longest(), a);
  };
  std::ranges::make_heap(in_use, shorter);
  // After its own come slabs that have never been used, since another audience may want its empty ones again.
  std::ranges::stable_sort(vacant, {}, [&](const Slab* slab) {
    return slab->Serves(audience) ? 0 : slab->serial == 0 ? 1 : 2;
  });

  for (auto next_vacant = vacant.begin(); count > 0;) {
    const size_t longest = in_use.empty() ? 0 : in_use.front()->free.longest();
    if (longest < std::min(count, pages_per_block_) && next_vacant != vacant.end()) {
      Slab* slab = in_use.emplace_back(*next_vacant++);
      if (!slab->Serves(audience)) replaced.push_back(Assign(slab - slabs_.data(), audience));
    } else {
      std::ranges::pop_heap(in_use, shorter);
    }
    count -= runs.emplace_back(Take(*in_use.back(), count)).count;
    std::ranges::push_heap(in_use, shorter);
  }
  return true;
}

// The slab in use that has the shortest run of at least `count` pages, or null.
Arena::Slab* Arena::BestFit(const Audience& audience, size_t count) {
  Slab* best = nullptr;
  size_t best_length = SIZE_MAX;
  for (Slab& slab : slabs_) {
    if (count == 0 || best_length == count) break;
    if (slab.free.longest() < count || slab.used == 0 || !slab.Serves(audience)) continue;
    if (const size_t length = slab.free.BestFit(count); length < best_length) {
      best = &slab;
      best_length = length;
    }
  }
  return best;
}

PageRun Arena::Take(Slab& slab, size_t most) {
  const PageRun run = slab.free.Take(most);
  slab.used += run.count;
  free_pages_ -= run.count;
  return run;
}

Buffer Arena::BytesOf(size_t slab) const {
  return memory_.bytes().subspan(slab * pages_per_slab_ << page_shift_, places_[slab].size << page_shift_);
}

// Gives an empty slab new memory. Its earlier audience keeps the old, and so sees nothing of what follows.
io::Descriptor Arena::Renew(size_t index) {
  Slab& slab = slabs_[index];
  const Buffer bytes = BytesOf(index);
  io::Descriptor old = std::move(slab.descriptor);
  // Even if it is for nobody, since only shared memory can outlive the process.
  slab.descriptor = io::PlaceSharedMemory(bytes, kSlabName, io::MappedRange::Access::kRead);
  slab.serial = 0;
  slab.audience = {};
  const size_t first_huge_page = (bytes.data() - memory_.bytes().data()) / io::kHugePageBytes;
  for (size_t i = 0; i < bytes.size() / io::kHugePageBytes; ++i) filled_[first_huge_page + i] = false;
  return old;
}

io::Descriptor Arena::Assign(size_t index, const Audience& audience) {
  Slab& slab = slabs_[index];
  io::Descriptor old = slab.serial == 0 && slab.descriptor ? io::Descriptor() : Renew(index);
  slab.serial = ++last_serial_;
  slab.audience = audience;
  return old;
}

void Arena::Free(std::span<const PageRun> runs) {
  if (runs.empty()) return;
  std::lock_guard lock(mutex_);
  for (const PageRun& run : runs) {
    Slab& slab = slabs_[SlabOf(run.first)];
    slab.free.Add(run);
    slab.used -= run.count;
  }
  free_pages_ += PagesIn(runs);
}

// Doing this as pages are filled, and not when they are allocated, spreads its cost over a large write.
void Arena::NoteFilled(const std::byte* address) {
  const size_t index = static_cast<size_t>(address - Address(0)) / io::kHugePageBytes;
  if (filled_[index].load(std::memory_order_relaxed) || filled_[index].exchange(true)) return;
  const size_t end = (index + 1) * io::kHugePageBytes;
  if (end <= memory_.bytes().size() && pages_per_slab_ * page_size() >= io::kHugePageBytes)
    io::UseHugePages(memory_.bytes().first(end).last(io::kHugePageBytes));
}

bool Arena::Slab::ReadableWith(const access::Grant& grant) const {
  return !frozen && !audience.nobody() && descriptor && grant.AllowsReadingIn(audience.name_space);
}

std::optional<Arena::SharedSlab> Arena::SharedSlabAt(const std::byte* address,
                                                     const access::Grant& grant) const {
  const size_t offset = reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(Address(0));
  if (offset >= memory_.bytes().size()) return std::nullopt;
  const size_t index = SlabOf(static_cast<PageNumber>(offset >> page_shift_));
  const Slab& slab = places_[index];
  if (IsFrozen(index) || !slab.ReadableWith(grant)) return std::nullopt;
  return SharedSlab{index, slab.serial, BytesOf(index), &slab.descriptor};
}

std::vector<uint64_t> Arena::SlabsReadableWith(const access::Grant& grant) const {
  std::lock_guard lock(mutex_);
  std::vector<uint64_t> serials;
  for (const Slab& slab : slabs_) {
    if (slab.ReadableWith(grant)) serials.push_back(slab.serial);
  }
  return serials;
}

// An old object may be shown to a later audience of its namespace, but a new one never to an earlier. Moving
// pages into an empty slab gains nothing, unless that is shorter: see Copy.
bool Arena::Slab::MayTakePagesOf(const Slab& other) const {
  return this != &other && used > 0 && audience.name_space == other.audience.name_space &&
         audience.revocations >= other.audience.revocations;
}

std::vector<Arena::Occupancy> Arena::SlabsToVacate(std::optional<std::string_view> name_space) const {
  std::lock_guard lock(mutex_);
  const auto audience = name_space ? std::optional(AudienceFor(*name_space)) : std::nullopt;
  return SlabsThatFitElsewhere([&](size_t index) { return !audience || !slabs_[index].Serves(*audience); },
                               /*longest_vacant=*/0);
}

// Empty slabs of up to `longest_vacant` pages count as room for those that are longer.
std::vector<Arena::Occupancy> Arena::SlabsThatFitElsewhere(absl::FunctionRef<bool(size_t slab)> wanted,
                                                           size_t longest_vacant) const {
  if (frozen_slabs_ > 0) return {};
  size_t vacant = 0;
  std::map<std::string_view, std::vector<const Slab*>> with_room;  // By namespace.
  for (const Slab& slab : slabs_) {
    if (slab.used < slab.size) with_room[slab.audience.name_space].push_back(&slab);
    if (slab.vacant() && slab.size <= longest_vacant) vacant += slab.size;
  }
  std::vector<Occupancy> found;
  for (size_t index = 0; index < slabs_.size(); ++index) {
    const Slab& slab = slabs_[index];
    if (slab.used == 0 || !wanted(index)) continue;
    size_t room = slab.size > longest_vacant ? vacant : 0;
    for (const Slab* other : with_room[slab.audience.name_space]) {
      if (other->MayTakePagesOf(slab)) room += other->size - other->used;
      if (room >= slab.used) break;
    }
    if (room >= slab.used) found.push_back({index, slab.used});
  }
  std::ranges::stable_sort(found, {}, &Occupancy::used_pages);
  return found;
}

PageRuns Arena::Copy(PageRun run) {
  PageRuns copies;
  size_t left = run.count;
  {
    std::vector<io::Descriptor> replaced;  // They are closed after the lock is released.
    std::lock_guard lock(mutex_);
    const Slab& source = slabs_[SlabOf(run.first)];
    const auto fill = [&](Slab& slab) {
      while (left > 0 && slab.used < slab.size) left -= copies.emplace_back(Take(slab, left)).count;
    };
    for (Slab& slab : slabs_) {
      if (slab.MayTakePagesOf(source)) fill(slab);
    }
    for (size_t index = 0; index < slabs_.size() && left > 0; ++index) {
      Slab& slab = slabs_[index];
      if (!slab.vacant() || slab.size == 0 || slab.size >= source.size) continue;
      replaced.push_back(Assign(index, source.audience));
      fill(slab);
    }
  }
  if (left > 0) {
    Free(copies);
    return {};
  }
  for (const PageRun& copy : copies) {
    std::memcpy(Address(copy.first), Address(run.first), size_t{copy.count} << page_shift_);
    run.first += copy.count;
  }
  return copies;
}

bool Arena::IsEmpty(size_t slab) const {
  std::lock_guard lock(mutex_);
  return slabs_[slab].used == 0;
}

size_t Arena::LendableBytes(size_t pages_to_keep) const {
  std::lock_guard lock(mutex_);
  const auto empty = std::ranges::count_if(slabs_, [&](const Slab& slab) { return MayLend(slab); });
  const size_t unneeded = free_pages() - std::min(free_pages(), pages_to_keep);
  const size_t most = slab_count() / kMaxLentOneIn * longest_slab();
  const size_t pages = std::min(unneeded, most - std::min<size_t>(most, lent_pages_));
  return std::min(static_cast<size_t>(empty), pages / longest_slab()) * longest_slab() << page_shift_;
}

io::Descriptor Arena::LendSlab() {
  std::lock_guard lock(mutex_);
  for (size_t index = slabs_.size(); index-- > 0;) {
    Slab& slab = slabs_[index];
    if (!MayLend(slab)) continue;
    io::Descriptor memory = Renew(index);
    slab.lent = true;
    lent_pages_ += slab.size;
    free_pages_ -= slab.size;
    return memory;
  }
  return io::Descriptor();
}

void Arena::ReclaimSlab() {
  std::lock_guard lock(mutex_);
  Slab& slab = *std::ranges::find(slabs_, true, &Slab::lent);
  slab.lent = false;
  lent_pages_ -= slab.size;
  free_pages_ += slab.size;
}

size_t Arena::PrivateBytes() const {
  std::lock_guard lock(mutex_);
  size_t pages = 0;
  for (const Slab& slab : slabs_) pages += slab.descriptor ? 0 : slab.used;
  return pages << page_shift_;
}

}  // namespace rangewell::storage
