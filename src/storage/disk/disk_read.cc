#include "storage/disk/disk_read.h"

#include <algorithm>
#include <cstring>

#include "storage/residues.h"

namespace rangewell::storage {
namespace {

constexpr uint64_t kBlocksPerWindow = 128;
constexpr size_t kMaxWindows = 4;
constexpr uint64_t kMaxBlocksInPart = 16;
constexpr uint64_t kMarksPerBlock = kBlockBytes / sizeof(uint32_t);

}  // namespace

// The spans of some parts, and the blocks that hold them. Blocks are numbered from the object's first.
class DiskRead::Window {
 public:
  enum State { kReading, kReady, kFailed };

  Window(DiskRef copy, SpanWalk<Extent>& walk) : copy_(std::move(copy)) {
    std::vector<Run> marks;
    while (!walk.done() && blocks_ < kBlocksPerWindow) {
      const uint64_t before = blocks_;
      do {
        const Span& span = spans_.emplace_back(walk.Next());
        blocks_ += Add(runs_, span.offset >> kBlockShift, BlocksFor(span.offset + span.length));
      } while (!spans_.back().ends_part);
      const auto [first, end] = BlocksOfPart(spans_.back().part);
      if (blocks_ - before < end - first) Add(marks, MarkBlockOf(first), MarkBlockOf(first) + 1);
    }
    for (const Run& run : marks) blocks_ += Add(runs_, run.first, run.end);
    buffer_.emplace(blocks_);
  }

  std::vector<Drive::Transfer> Transfers() const {
    std::vector<Drive::Transfer> transfers;
    auto fragment = copy_->fragments.begin();
    uint64_t fragment_begins = 0;
    for (const Run& run : runs_) {
      for (uint64_t block = run.first; block < run.end;) {
        while (block >= fragment_begins + fragment->blocks) fragment_begins += fragment++->blocks;
        const uint64_t count = std::min(run.end, fragment_begins + fragment->blocks) - block;
        transfers.push_back(
            {Drive::Transfer::kRead,
             copy_->log.geometry().OffsetOf(fragment->sequence, fragment->block + block - fragment_begins),
             buffer_->bytes().subspan((run.at + block - run.first) * kBlockBytes, count * kBlockBytes)});
        block += count;
      }
    }
    return transfers;
  }

  // Makes the pieces, once the blocks have been read. False if one is not what was written.
  bool Check() {
    ResiduesOf<const Window&> residues(*this);
    pieces_.reserve(spans_.size());
    for (size_t i = 0; i < spans_.size(); ++i) {
      const Span& span = spans_[i];
      if ((i == 0 || spans_[i - 1].ends_part) && !CheckPart(span.part)) return false;
      pieces_.push_back({{Find(span.offset), span.length}, residues.Add(span)});
    }
    return true;
  }

  void End(bool succeeded) {
    std::lock_guard lock(mutex_);
    state_ = succeeded ? kReady : kFailed;
    if (on_end_) std::exchange(on_end_, nullptr)();
  }

  void WhenEnded(std::function<void()> callback) {
    std::lock_guard lock(mutex_);
    on_end_ = std::move(callback);
    if (on_end_ && state_ != kReading) std::exchange(on_end_, nullptr)();
  }

  uint64_t number() const { return number_; }  // Of its read.
  void set_number(uint64_t number) { number_ = number; }
  State state() const { return state_; }
  const std::vector<Piece>& pieces() const { return pieces_; }

  // For ResiduesOf, and the part that was checked last.
  const Manifest::Ptr& manifest() const { return copy_->manifest; }
  const Parts& parts() const { return manifest()->parts(); }
  static int mark_shift() { return kBlockShift; }
  uint32_t mark(uint64_t block) const { return marks_[block % kMaxBlocksInPart]; }
  uint32_t Extend(uint32_t state, uint64_t begin, uint64_t end) const {
    return begin < end ? crc::Extend(state, {Find(begin), end - begin}) : state;
  }

 private:
  struct Run {
    uint64_t first = 0;
    uint64_t end = 0;
    uint64_t at = 0;  // In the buffer.
  };

  // Blocks come in order. Says how many of these are new.
  static uint64_t Add(std::vector<Run>& runs, uint64_t first, uint64_t end) {
    if (runs.empty() || runs.back().end < first)
      runs.push_back({first, first, runs.empty() ? 0 : runs.back().at + runs.back().end - runs.back().first});
    return end - std::exchange(runs.back().end, end);
  }

  std::pair<uint64_t, uint64_t> BlocksOfPart(size_t part) const {
    return {parts().Begin(part) >> kBlockShift, BlocksFor(parts().End(part))};
  }
  uint64_t MarkBlockOf(uint64_t block) const {
    return BlocksFor(parts().object_size()) + block / kMarksPerBlock;
  }

  // Null if that byte's block was not read.
  const std::byte* Find(uint64_t offset) const {
    const auto run = std::ranges::upper_bound(runs_, offset >> kBlockShift, {}, &Run::end);
    if (run == runs_.end() || offset < run->first * kBlockBytes) return nullptr;
    return &buffer_->bytes()[offset - run->first * kBlockBytes + run->at * kBlockBytes];
  }

  // The marks of blocks that were read are worked out, and the others are taken from the drive. They must
  // agree wherever there are both, and end in the writer's checksum.
  bool CheckPart(size_t part) {
    const auto [first, end] = BlocksOfPart(part);
    bool whole = true;
    for (uint64_t block = first; block < end; ++block) whole &= Find(block * kBlockBytes) != nullptr;
    const std::byte* stored =
        whole ? nullptr : Find(MarkBlockOf(first) * kBlockBytes + first % kMarksPerBlock * sizeof(uint32_t));
    uint32_t state = crc::kStart;
    for (uint64_t block = first; block < end; ++block) {
      const uint64_t begin = block * kBlockBytes;
      const bool here = Find(begin) != nullptr;
      if (here) state = Extend(state, begin, std::min(parts().object_size(), begin + kBlockBytes));
      uint32_t& mark = marks_[block % kMaxBlocksInPart] = state;
      if (stored != nullptr) std::memcpy(&mark, stored + (block - first) * sizeof mark, sizeof mark);
      if (here && mark != state) return false;
      state = mark;
    }
    return ~state == manifest()->checksum(part);
  }

  const DiskRef copy_;
  std::vector<Span> spans_;
  std::vector<Run> runs_;
  uint64_t blocks_ = 0;
  uint64_t number_ = 0;
  std::optional<BlockBuffer> buffer_;
  // The drive's callback writes these two before it sets the state.
  std::array<uint32_t, kMaxBlocksInPart> marks_{};
  std::vector<Piece> pieces_;

  std::mutex mutex_;  // Guards the next, and changes of the state.
  std::function<void()> on_end_;
  std::atomic<State> state_ = kReading;
};

size_t DiskRead::MemoryFor(std::span<const Extent> extents) {
  // An extent may touch two more blocks than it would fill, and need two of marks.
  const uint64_t blocks = BytesIn(extents) / kBlockBytes + 4 * extents.size();
  return std::min(blocks, kMaxWindows * kBlocksPerWindow) * kBlockBytes +
         extents.size() * (sizeof(Extent) + sizeof(Span) + sizeof(Piece));
}

DiskRead::DiskRead(DiskRef copy, std::vector<Extent> extents)
    : copy_(std::move(copy)), extents_(std::move(extents)), walk_(copy_->manifest->parts(), extents_) {
  Release();
}

DiskRead::~DiskRead() {
  for (const auto& window : windows_) {
    window->WhenEnded(nullptr);
    if (window->state() == Window::kReading) copy_->log.Abandon(window->number());
  }
}

bool DiskRead::ready() const {
  return window_ < windows_.size() && windows_[window_]->state() == Window::kReady;
}

bool DiskRead::failed() const {
  return window_ < windows_.size() && windows_[window_]->state() == Window::kFailed;
}

void DiskRead::WhenReady(std::function<void()> callback) {
  windows_.at(window_)->WhenEnded(std::move(callback));
}

DiskRead::Piece DiskRead::Next() {
  RW_CHECK(ready());
  const std::vector<Piece>& pieces = windows_[window_]->pieces();
  const Piece piece = pieces[piece_];
  if (++piece_ == pieces.size()) ++window_, piece_ = 0;
  return piece;
}

void DiskRead::Release() {
  for (; window_ > 0; --window_) windows_.pop_front();
  while (windows_.size() < kMaxWindows && !walk_.done()) {
    if (!windows_.empty() && !copy_->log.has_room_to_read_ahead()) break;
    const auto window = windows_.emplace_back(std::make_shared<Window>(copy_, walk_));
    window->set_number(copy_->log.Read(
        copy_, window->Transfers(), [window] { return window->Check(); },
        [window](bool succeeded) { window->End(succeeded); }));
  }
}

}  // namespace rangewell::storage
