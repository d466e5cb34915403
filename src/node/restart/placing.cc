#include "node/restart/placing.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/check.h"
#include "base/limits.h"
#include "storage/memory/allowance.h"

namespace rangewell::node {
namespace {

using storage::Arena;
using storage::PageRun;
using Objects = std::span<KeptObject* const>;

constexpr size_t kBytesPerCopy =
    64 * kKiB;  // The rest of a huge page is then written after it has become one.

// One extent of one object.
struct Piece {
  Extent source;
  KeptObject* kept;
  uint64_t offset;                    // In the object.
  size_t first_run = 0, end_run = 0;  // Of its new pages, if it is copied.
};

std::vector<Piece> PiecesInMemoryOrder(Objects objects) {
  std::vector<Piece> pieces;
  for (KeptObject* kept : objects) {
    for (uint64_t offset = 0; const Extent& extent : kept->extents) {
      pieces.push_back({extent, kept, offset});
      offset += extent.length;
    }
  }
  std::ranges::sort(pieces, {}, [](const Piece& piece) { return piece.source.offset; });
  return pieces;
}

PageRun RunOf(uint64_t begin, uint64_t end, const Arena& arena) {
  return {static_cast<storage::PageNumber>(begin >> arena.page_shift()),
          static_cast<uint32_t>((end - begin) >> arena.page_shift())};
}

bool MayStayInPlace(const std::vector<Piece>& pieces, const KeptSlabs& slabs, const Arena& arena) {
  const auto fits = [&](const auto& slab) {
    return slab.first * slabs.slab_bytes + slab.second.bytes <= arena.page_count() * arena.page_size();
  };
  uint64_t end = 0;
  const auto has_own_pages = [&](const Piece& piece) {
    return std::exchange(end, piece.source.end()) <= piece.source.offset &&
           (piece.source.offset | piece.source.length) % arena.page_size() == 0;
  };
  return slabs.slab_bytes == arena.slab_bytes() && std::ranges::all_of(slabs.by_index, fits) &&
         std::ranges::all_of(pieces, has_own_pages);
}

void LeaveInPlace(Objects objects, const std::vector<Piece>& pieces, KeptSlabs& slabs, Arena& arena) {
  for (auto piece = pieces.begin(); piece != pieces.end();) {
    const size_t index = piece->source.offset / slabs.slab_bytes;
    storage::PageRuns used;
    for (; piece != pieces.end() && piece->source.offset / slabs.slab_bytes == index; ++piece)
      used.push_back(RunOf(piece->source.offset, piece->source.end(), arena));
    arena.Adopt(std::move(slabs.by_index.at(index)), used);
  }
  for (KeptObject* kept : objects) {
    for (const Extent& extent : kept->extents)
      kept->pages.push_back(RunOf(extent.offset, extent.end(), arena));
  }
}

// The pages that the allowance must borrow for such records.
size_t LoanFor(size_t overhead, const Arena& arena) {
  const size_t base = storage::Allowance::BaseFor(arena.page_count() * arena.page_size());
  const size_t slabs = (overhead - std::min(overhead, base) + arena.slab_bytes() - 1) / arena.slab_bytes();
  return (slabs * arena.slab_bytes()) >> arena.page_shift();
}

// Says whether the others need a loan.
bool GiveUpWhatCannotFit(Objects objects, const Arena& arena, bool with_records) {
  const size_t most_lent = arena.LendableBytes(0) >> arena.page_shift();
  const size_t in_whole_slabs = arena.free_pages() & -(arena.slab_bytes() >> arena.page_shift());
  size_t pages = 0, overhead = 0;
  for (KeptObject* kept : objects | std::views::reverse) {
    const size_t own = arena.PagesFor(kept->size);
    const size_t loan = with_records ? LoanFor(overhead + kept->overhead, arena) : 0;
    // Without some slack, the ends of slabs that are left unused would keep one more from being empty.
    const size_t room = loan > 0 ? in_whole_slabs - in_whole_slabs / 64 : arena.free_pages();
    if (pages + own + loan > room || loan > most_lent) {
      kept->fits = false;
    } else {
      pages += own;
      overhead += kept->overhead;
    }
  }
  return with_records && LoanFor(overhead, arena) > 0;
}

// In the order of the old memory. Otherwise copying the first old slab could touch every new huge page, and
// the node would need its memory twice.
// If they do not all fit, it allocates nothing, and says how many pages were lacking.
size_t Allocate(std::vector<Piece>& pieces, Arena& arena) {
  std::vector<Piece*> by_offset;
  storage::PageRuns runs;
  size_t lacking = 0;
  for (Piece& piece : pieces) {
    const KeptObject& object = *piece.kept;
    if (!object.fits) continue;
    const auto pages_before = [&](uint64_t offset) {
      return offset < object.size ? (offset + arena.page_size() - 1) >> arena.page_shift()
                                  : arena.PagesFor(object.size);
    };
    const size_t count = pages_before(piece.offset + piece.source.length) - pages_before(piece.offset);
    piece.first_run = runs.size();
    if (!arena.Allocate(object.name_space, count, runs)) lacking += count;
    piece.end_run = runs.size();
    by_offset.push_back(&piece);
  }
  if (lacking > 0) {
    arena.Free(runs);
    return lacking;
  }
  std::ranges::sort(by_offset, {}, &Piece::offset);
  for (const Piece* piece : by_offset)
    std::copy(runs.begin() + piece->first_run, runs.begin() + piece->end_run,
              std::back_inserter(piece->kept->pages));
  return 0;
}

void GiveUpOldest(Objects objects, size_t pages, const Arena& arena) {
  for (auto kept = objects.begin(); kept != objects.end() && pages > 0; ++kept) {
    if (std::exchange((*kept)->fits, false)) pages -= std::min(pages, arena.PagesFor((*kept)->size));
  }
}

// Each namespace that has slabs of its own leaves a part of one unused.
void AllocateWhatFits(Objects objects, std::vector<Piece>& pieces, Arena& arena) {
  while (const size_t lacking = Allocate(pieces, arena)) GiveUpOldest(objects, lacking, arena);
}

io::MappedRange Map(const Arena::SlabMemory& slab) {
  auto mapped = io::MappedRange::Map(slab.descriptor, io::MappedRange::Access::kRead);
  RW_CHECK(mapped.has_value());
  return std::move(*mapped);
}

void Copy(const Piece& piece, const std::byte* from, const std::shared_ptr<Arena>& arena) {
  storage::StoredObject object(arena, piece.kept->pages, piece.kept->size);
  const uint64_t end = std::min(object.size(), piece.offset + piece.source.length);
  for (uint64_t offset = piece.offset; offset < end;) {
    const Buffer to = object.At(offset, std::min(end, offset + kBytesPerCopy));
    std::memcpy(to.data(), from + (offset - piece.offset), to.size());
    arena->NoteFilled(to.data());
    offset += to.size();
  }
  object.ReleasePages();
}

void Copy(const std::vector<Piece>& pieces, KeptSlabs& slabs, const std::shared_ptr<Arena>& arena) {
  auto piece = pieces.begin();
  for (; !slabs.by_index.empty(); slabs.by_index.erase(slabs.by_index.begin())) {
    const auto& [index, slab] = *slabs.by_index.begin();
    const io::MappedRange mapped = Map(slab);
    for (; piece != pieces.end() && piece->source.offset / slabs.slab_bytes == index; ++piece) {
      if (piece->kept->fits) Copy(*piece, &mapped.bytes()[piece->source.offset % slabs.slab_bytes], arena);
    }
  }
}

}  // namespace

bool KeptSlabs::Hold(const Extent& extent) const {
  const auto slab = by_index.find(extent.offset / slab_bytes);
  return slab != by_index.end() && extent.length > 0 && extent.length <= slab->second.bytes &&
         extent.offset % slab_bytes <= slab->second.bytes - extent.length;
}

void PlaceObjects(Objects objects, KeptSlabs slabs, const std::shared_ptr<Arena>& arena, bool smaller,
                  absl::FunctionRef<void(const KeptSlabs&)> take_overflow) {
  std::vector<Piece> pieces = PiecesInMemoryOrder(objects);
  const bool needs_empty_slabs = GiveUpWhatCannotFit(objects, *arena, smaller);
  const bool all_fit = std::ranges::all_of(objects, &KeptObject::fits);
  if (all_fit && !needs_empty_slabs && MayStayInPlace(pieces, slabs, *arena))
    return LeaveInPlace(objects, pieces, slabs, *arena);
  spdlog::info(
      "this node's settings lay its memory out differently, so it copies what it kept before it serves");
  AllocateWhatFits(objects, pieces, *arena);
  if (!std::ranges::all_of(objects, &KeptObject::fits)) {
    for (KeptObject* kept : objects) {
      arena->Free(kept->pages);
      kept->pages.clear();
    }
    take_overflow(slabs);
    AllocateWhatFits(objects, pieces, *arena);
  }
  Copy(pieces, slabs, arena);
}

bool PlaceOne(KeptObject& kept, const KeptSlabs& slabs, const std::shared_ptr<Arena>& arena) {
  if (!arena->Allocate(kept.name_space, arena->PagesFor(kept.size), kept.pages)) return false;
  for (const Piece& piece : PiecesInMemoryOrder(std::array{&kept})) {
    const io::MappedRange mapped = Map(slabs.by_index.at(piece.source.offset / slabs.slab_bytes));
    Copy(piece, &mapped.bytes()[piece.source.offset % slabs.slab_bytes], arena);
  }
  return true;
}

}  // namespace rangewell::node
