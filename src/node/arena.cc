#include "node/arena.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <set>

#include "base/ids.h"
#include "base/limits.h"

namespace rangewell::node {
namespace {

// Each namespace that has slabs of its own leaves about half of one unused. So there are this many slabs for
// each, and further namespaces get slabs that are shown to nobody.
constexpr size_t kSlabsPerAudience = 8;
constexpr size_t kMinAudiences = 2;
constexpr size_t kBlocksInLargeObject = 4;  // From this size on, objects take only whole blocks.
constexpr size_t kMaxLentOneIn = 4;

// A slab costs a descriptor, and a mapping in each client, so they are large. But where namespaces must be
// kept apart, memory passes between them a slab at a time.
size_t SlabBytes(size_t arena_bytes, size_t block_bytes, bool keeps_apart) {
  const size_t large = std::max(256 * kMiB, std::bit_floor(arena_bytes / 1024));
  if (!keeps_apart) return large;
  const size_t small = std::min(io::kHugePageBytes, std::bit_floor(arena_bytes / 16));
  return std::max({std::clamp(std::bit_floor(arena_bytes / 256), small, large), block_bytes,
                   static_cast<size_t>(getpagesize())});
}

}  // namespace

Result<std::unique_ptr<Arena>> Arena::Reserve(uint64_t bytes, access::CredentialsPtr credentials) {
  // Blocks have 4 KiB in an arena below 1 GiB, up to 64 KiB from 8 GiB. Small pages waste less on small
  // objects, and large ones need smaller tables: 4 KiB in an arena below 32 GiB, up to 64 KiB from 256 GiB.
  const int block_bits = std::clamp(static_cast<int>(std::bit_width(bytes >> 18)), 12, 16);
  const int page_shift = std::clamp(static_cast<int>(std::bit_width(bytes >> 23)), 12, 16);
  const int block_shift = block_bits - page_shift;
  const size_t page_count = bytes >> block_bits << block_shift;
  if (page_count == 0 || page_count > UINT32_MAX / 2) {
    return Status(Code::kInvalid, fmt::format("a node cannot have {} bytes of memory: try 256MiB", bytes));
  }
  std::optional<io::MappedRange> memory = io::MappedRange::Reserve(page_count << page_shift);
  if (!memory) {
    return Status(Code::kInvalid, fmt::format("cannot reserve {} bytes: give the node less memory", bytes));
  }
  if (!access::KeysOf(credentials)->secrets) credentials = nullptr;
  return std::unique_ptr<Arena>(
      new Arena(std::move(*memory), page_shift, block_shift, std::move(credentials)));
}

Arena::Arena(io::MappedRange memory, int page_shift, int block_shift, access::CredentialsPtr credentials)
    : memory_(std::move(memory)),
      page_shift_(page_shift),
      pages_per_block_(size_t{1} << block_shift),
      credentials_(std::move(credentials)),
      pages_per_slab_(
          SlabBytes(memory_.bytes().size(), page_size() << block_shift, credentials_ != nullptr) >>
          page_shift),
      filled_(memory_.bytes().size() / io::kHugePageBytes + 1),
      free_pages_(page_count()) {
  for (size_t first = 0; first < page_count(); first += pages_per_slab_) {
    slabs_.emplace_back(first, std::min(pages_per_slab_, page_count() - first), block_shift);
  }
}

size_t Arena::PagesFor(uint64_t bytes) const {
  const size_t pages = (bytes + page_size() - 1) >> page_shift_;
  if (pages < kBlocksInLargeObject * pages_per_block_) return pages;
  return (pages + pages_per_block_ - 1) & -pages_per_block_;
}

Arena::Audience Arena::AudienceFor(std::string_view name_space) const {
  if (!credentials_) return {std::string(access::kEveryNamespace)};
  const Audience own{std::string(name_space), credentials_->revocations()};
  if (std::ranges::any_of(slabs_, [&](const Slab& slab) { return slab.used > 0 && slab.audience == own; }))
    return own;
  // Those from before a revocation count too, since each keeps a slab. Its own can move into the new ones.
  std::set<std::string_view> others;
  for (const Slab& slab : slabs_) {
    if (slab.used > 0 && !slab.audience.nobody() && slab.audience.name_space != name_space)
      others.insert(slab.audience.name_space);
  }
  return others.size() < std::max(kMinAudiences, slabs_.size() / kSlabsPerAudience) ? own : Audience();
}

bool Arena::Allocate(std::string_view name_space, size_t count, std::vector<PageNumber>& pages) {
  std::vector<io::Descriptor>
      replaced;  // Closing these frees memory, so it waits until the lock is released.
  std::lock_guard lock(mutex_);
  const Audience audience = AudienceFor(name_space);
  size_t room = 0;
  for (const Slab& slab : slabs_) {
    if (slab.Serves(audience) || slab.vacant()) room += slab.size - slab.used;
  }
  if (room < count) return false;

  if (pages.empty()) pages.reserve(count);
  for (const bool whole_blocks : {true, false}) {
    const size_t least = whole_blocks ? pages_per_block_ : 1;
    for (size_t index = 0; index < slabs_.size() && count >= least; ++index) {
      if (slabs_[index].Serves(audience)) count -= Take(index, count, pages, whole_blocks);
    }
    // Slabs that have never been used go first, since another audience may want its empty ones again.
    for (const bool has_memory : {false, true}) {
      for (size_t index = 0; index < slabs_.size() && count >= least; ++index) {
        if (!slabs_[index].vacant() || (slabs_[index].serial != 0) != has_memory) continue;
        replaced.push_back(Renew(index, audience));
        count -= Take(index, count, pages, whole_blocks);
      }
    }
  }
  return true;
}

size_t Arena::Take(size_t index, size_t most, std::vector<PageNumber>& pages, bool whole_blocks) {
  Slab& slab = slabs_[index];
  most = std::min(most, slab.size - slab.used);
  size_t count = most >= pages_per_block_ ? slab.free.TakeBlocks(most, pages) : 0;
  for (; count < most && !whole_blocks; ++count) pages.push_back(slab.free.TakePage());
  slab.used += count;
  free_pages_ -= count;
  return count;
}

Buffer Arena::BytesOf(size_t slab) const {
  return memory_.bytes().subspan(slab * pages_per_slab_ << page_shift_, slabs_[slab].size << page_shift_);
}

// Gives an empty slab new memory. Its earlier audience keeps the old, and so sees nothing of what follows.
io::Descriptor Arena::Renew(size_t index, const Audience& audience) {
  Slab& slab = slabs_[index];
  const Buffer bytes = BytesOf(index);
  io::Descriptor old = std::move(slab.descriptor);
  if (audience.nobody()) {
    io::PlacePrivateMemory(bytes);
  } else {
    slab.descriptor = io::PlaceSharedMemory(bytes, "rangewell-slab", io::MappedRange::Access::kRead);
  }
  slab.serial = ++last_serial_;
  slab.audience = audience;
  const size_t first_huge_page = (bytes.data() - memory_.bytes().data()) / io::kHugePageBytes;
  for (size_t i = 0; i < bytes.size() / io::kHugePageBytes; ++i) filled_[first_huge_page + i] = false;
  return old;
}

void Arena::Free(std::span<const PageNumber> pages) {
  std::lock_guard lock(mutex_);
  for (const PageNumber page : pages) {
    Slab& slab = slabs_[SlabOf(page)];
    slab.free.Add(page);
    --slab.used;
  }
  free_pages_ += pages.size();
}

// Doing this as pages are filled, and not when they are allocated, spreads its cost over a large write.
void Arena::NoteFilled(PageNumber page) {
  const size_t index = (size_t{page} << page_shift_) / io::kHugePageBytes;
  if (filled_[index].load(std::memory_order_relaxed) || filled_[index].exchange(true)) return;
  const size_t end = (index + 1) * io::kHugePageBytes;
  if (end <= memory_.bytes().size() && pages_per_slab_ * page_size() >= io::kHugePageBytes)
    io::UseHugePages(memory_.bytes().first(end).last(io::kHugePageBytes));
}

bool Arena::Slab::ReadableWith(const access::Grant& grant) const {
  return descriptor && grant.AllowsReadingIn(audience.name_space);
}

std::optional<Arena::SharedSlab> Arena::SharedSlabAt(const std::byte* address,
                                                     const access::Grant& grant) const {
  const size_t offset = reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(Address(0));
  if (offset >= memory_.bytes().size()) return std::nullopt;
  const size_t index = SlabOf(static_cast<PageNumber>(offset >> page_shift_));
  const Slab& slab = slabs_[index];
  if (!slab.ReadableWith(grant)) return std::nullopt;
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
// pages into an empty slab would gain nothing.
bool Arena::Slab::MayTakePagesOf(const Slab& other) const {
  return this != &other && used > 0 && audience.name_space == other.audience.name_space &&
         audience.revocations >= other.audience.revocations;
}

std::vector<Arena::Occupancy> Arena::SlabsToVacate(std::string_view name_space) const {
  std::lock_guard lock(mutex_);
  const Audience audience = AudienceFor(name_space);
  std::map<std::string_view, std::vector<const Slab*>> with_room;  // By namespace.
  for (const Slab& slab : slabs_) {
    if (slab.used < slab.size) with_room[slab.audience.name_space].push_back(&slab);
  }
  std::vector<Occupancy> found;
  for (size_t index = 0; index < slabs_.size(); ++index) {
    const Slab& slab = slabs_[index];
    if (slab.used == 0 || slab.Serves(audience)) continue;
    size_t room = 0;
    for (const Slab* other : with_room[slab.audience.name_space]) {
      if (other->MayTakePagesOf(slab)) room += other->size - other->used;
      if (room >= slab.used) break;
    }
    if (room >= slab.used) found.push_back({index, slab.used});
  }
  std::ranges::stable_sort(found, {}, &Occupancy::used_pages);
  return found;
}

std::optional<PageNumber> Arena::Copy(PageNumber page) {
  std::vector<PageNumber> copy;
  {
    std::lock_guard lock(mutex_);
    for (size_t index = 0; index < slabs_.size() && copy.empty(); ++index) {
      if (slabs_[index].MayTakePagesOf(slabs_[SlabOf(page)])) Take(index, 1, copy);
    }
  }
  if (copy.empty()) return std::nullopt;
  std::memcpy(Address(copy.front()), Address(page), page_size());
  return copy.front();
}

bool Arena::IsEmpty(size_t slab) const {
  std::lock_guard lock(mutex_);
  return slabs_[slab].used == 0;
}

size_t Arena::LendableBytes(size_t pages_to_keep) const {
  std::lock_guard lock(mutex_);
  const auto empty = std::ranges::count_if(slabs_, [&](const Slab& slab) { return MayLend(slab); });
  const size_t unneeded = (free_pages() - std::min(free_pages(), pages_to_keep)) / pages_per_slab_;
  return slab_bytes() *
         std::min({static_cast<size_t>(empty), unneeded, slabs_.size() / kMaxLentOneIn - lent_slabs_});
}

io::Descriptor Arena::LendSlab() {
  std::lock_guard lock(mutex_);
  for (size_t index = slabs_.size(); index-- > 0;) {
    Slab& slab = slabs_[index];
    if (!MayLend(slab)) continue;
    io::Descriptor memory = Renew(index, Audience());
    slab.serial = 0;
    slab.lent = true;
    ++lent_slabs_;
    free_pages_ -= slab.size;
    return memory;
  }
  return io::Descriptor();
}

void Arena::ReclaimSlab() {
  std::lock_guard lock(mutex_);
  std::ranges::find(slabs_, true, &Slab::lent)->lent = false;
  --lent_slabs_;
  free_pages_ += pages_per_slab_;
}

size_t Arena::PrivateBytes() const {
  std::lock_guard lock(mutex_);
  size_t pages = 0;
  for (const Slab& slab : slabs_) pages += slab.descriptor ? 0 : slab.used;
  return pages << page_shift_;
}

}  // namespace rangewell::node
