#include "storage/memory/paged_bytes.h"

#include <utility>

#include "base/crc.h"

namespace rangewell::storage {

PagedBytes::~PagedBytes() { arena_->Free(owned_runs()); }

void PagedBytes::AddPages(std::span<const PageRun> runs) {
  for (const PageRun& run : runs) {
    const auto end = static_cast<uint32_t>(page_count() + run.count);
    if (!runs_.empty() && runs_.back().end() == run.first &&
        arena_->SlabOf(runs_.back().first) == arena_->SlabOf(run.first)) {
      runs_.back().count += run.count;
      ends_.back() = end;
    } else {
      runs_.push_back(run);
      ends_.push_back(end);
    }
  }
}

PageRuns PagedBytes::ReleasePages() {
  ends_.clear();
  PageRuns runs = runs_;
  runs_.clear();
  return runs;
}

uint32_t PagedBytes::Extend(uint32_t state, uint64_t begin, uint64_t end) const {
  ForEachBuffer(begin, end, [&](Buffer bytes) { state = crc::Extend(state, bytes); });
  return state;
}

bool PagedBytes::MayLend() const {
  if (!known_lendable_ &&
      std::ranges::all_of(runs_, [&](const PageRun& run) { return arena_->MayExpose(run.first); }))
    known_lendable_ = true;
  return known_lendable_;
}

std::optional<PagedBytes::Relocation> PagedBytes::CopyOutOf(size_t slab, size_t max_pages) const {
  Relocation moved;
  for (const PageRun& run : runs_) {
    const size_t wanted = arena_->SlabOf(run.first) == slab ? std::min<size_t>(run.count, max_pages) : 0;
    const PageRun head{run.first, static_cast<uint32_t>(wanted)};
    if (head.count > 0) {
      const PageRuns copies = arena_->Copy(head);
      if (copies.empty()) {
        arena_->Free(moved.copies);
        return std::nullopt;
      }
      moved.runs.insert(moved.runs.end(), copies.begin(), copies.end());
      moved.copies.insert(moved.copies.end(), copies.begin(), copies.end());
      moved.left_behind.push_back(head);
      max_pages -= head.count;
    }
    if (head.count < run.count) moved.runs.push_back({head.end(), run.count - head.count});
  }
  return moved;
}

void PagedBytes::MoveTo(const Relocation& relocation) {
  ReleasePages();
  AddPages(relocation.runs);
  arena_->Free(relocation.left_behind);
}

void PagedBytes::Bequeath(const std::shared_ptr<PagedBytes>& heir, const Relocation& relocation) {
  heir->AddPages(relocation.runs);
  left_behind_ = relocation.left_behind;
  heir_ = heir;
}

}  // namespace rangewell::storage
