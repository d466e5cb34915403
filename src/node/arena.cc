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

// A slab costs a descriptor, and a mapping in each client, so they are large. But where namespaces must be
// kept apart, memory passes between them a slab at a time.
size_t SlabBytes(size_t arena_bytes, size_t page_bytes, bool keeps_apart) {
  const size_t large = std::max(256 * kMiB, std::bit_floor(arena_bytes / 1024));
  if (!keeps_apart) return large;
  const size_t small = std::min(io::kHugePageBytes, std::bit_floor(arena_bytes / 16));
  return std::max({std::clamp(std::bit_floor(arena_bytes / 256), small, large), page_bytes,
                   static_cast<size_t>(getpagesize())});
}

}  // namespace

Result<std::unique_ptr<Arena>> Arena::Reserve(uint64_t bytes, access::CredentialsPtr credentials) {
  // Small pages waste less on small objects, and large ones need smaller tables: 4 KiB in an arena below
  // 1 GiB, up to 64 KiB from 8 GiB.
  int page_shift = std::clamp(static_cast<int>(std::bit_width(bytes >> 18)), 12, 16);
  size_t page_count = bytes >> page_shift;
  if (page_count == 0 || page_count > UINT32_MAX / 2) {
    return Status(Code::kInvalid, fmt::format("a node cannot have {} bytes of memory: try 256MiB", bytes));
  }
  std::optional<io::MappedRange> memory = io::MappedRange::Reserve(page_count << page_shift);
  if (!memory) {
    return Status(Code::kInvalid, fmt::format("cannot reserve {} bytes: give the node less memory", bytes));
  }
  if (!access::KeysOf(credentials)->secrets) credentials = nullptr;
  return std::unique_ptr<Arena>(new Arena(std::move(*memory), page_shift, std::move(credentials)));
}

Arena::Arena(io::MappedRange memory, int page_shift, access::CredentialsPtr credentials)
    : memory_(std::move(memory)),
      page_shift_(page_shift),
      credentials_(std::move(credentials)),
      pages_per_slab_(SlabBytes(memory_.bytes().size(), page_size(), credentials_ != nullptr) >> page_shift),
      filled_(memory_.bytes().size() / io::kHugePageBytes + 1),
      free_pages_(page_count()) {
  for (size_t first = 0; first < page_count(); first += pages_per_slab_) {
    Slab& slab = slabs_.emplace_back();
    slab.size = std::min(pages_per_slab_, page_count() - first);
    slab.free.resize(slab.size, true);
  }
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
    if (slab.Serves(audience) || slab.used == 0) room += slab.size - slab.used;
  }
  if (room < count) return false;

  if (pages.empty()) pages.reserve(count);
  for (size_t index = 0; index < slabs_.size() && count > 0; ++index) {
    if (slabs_[index].Serves(audience)) count -= Take(index, count, pages);
  }
  // Slabs that have never been used go first, since another audience may want its empty ones again.
  for (const bool has_memory : {false, true}) {
    for (size_t index = 0; index < slabs_.size() && count > 0; ++index) {
      if (slabs_[index].used > 0 || (slabs_[index].serial != 0) != has_memory) continue;
      replaced.push_back(Renew(index, audience));
      count -= Take(index, count, pages);
    }
  }
  return true;
}

size_t Arena::Take(size_t index, size_t most, std::vector<PageNumber>& pages) {
  Slab& slab = slabs_[index];
  const size_t count = std::min(most, slab.size - slab.used);
  for (size_t taken = 0, page = 0; taken < count; ++taken) {
    page = taken == 0 ? slab.free.find_first() : slab.free.find_next(page);
    slab.free.reset(page);
    pages.push_back(static_cast<PageNumber>(index * pages_per_slab_ + page));
  }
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
    slab.free.set(page % pages_per_slab_);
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

}  // namespace rangewell::node
