#include "storage/disk/live_set.h"

#include <algorithm>
#include <utility>

namespace rangewell::storage {
namespace {

int BitOf(const ListingId& id) { return 1 << id.serial % 8; }

}  // namespace

bool LiveSet::Contains(const ListingId& id) const {
  const auto run = std::ranges::find(runs_, id.run, &Run::id);
  if (run == runs_.end() || id.serial / 8 < run->first_byte) return false;
  const uint64_t byte = id.serial / 8 - run->first_byte;
  return byte < run->bits.size() && (run->bits[byte] & BitOf(id)) != 0;
}

void LiveSet::Add(const ListingId& id) {
  const uint64_t byte = id.serial / 8;
  const auto found = std::ranges::find(runs_, id.run, &Run::id);
  Run& run = found != runs_.end() ? *found : runs_.emplace_back(Run{id.run, byte});
  if (byte < run.first_byte) run.bits.insert(0, std::exchange(run.first_byte, byte) - byte, '\0');
  run.bits.resize(std::max<size_t>(run.bits.size(), byte - run.first_byte + 1));
  char& bits = run.bits[byte - run.first_byte];
  bits = static_cast<char>(bits | BitOf(id));
}

void LiveSet::Remove(const ListingId& id) {
  if (!Contains(id)) return;
  Run& run = *std::ranges::find(runs_, id.run, &Run::id);
  char& bits = run.bits[id.serial / 8 - run.first_byte];
  bits = static_cast<char>(bits & ~BitOf(id));
}

void LiveSet::Trim() {
  for (Run& run : runs_) {
    const size_t empty = std::min(run.bits.find_first_not_of('\0'), run.bits.size());
    run.bits.erase(0, empty);
    run.first_byte += empty;
  }
  std::erase_if(runs_, [](const Run& run) { return run.bits.empty(); });
}

}  // namespace rangewell::storage
