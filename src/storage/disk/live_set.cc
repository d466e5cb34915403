#include "storage/disk/live_set.h"

#include <algorithm>
#include <utility>

namespace rangewell::storage {
namespace {

constexpr uint64_t kBytesPerRun = 8192;

int BitOf(const ListingId& id) { return 1 << id.serial % 8; }

// The run that has its byte.
auto RunOf(auto& runs, const ListingId& id) {
  return std::ranges::find_if(runs, [&](const LiveSet::Run& run) {
    return run.id == id.run && id.serial / 8 >= run.first_byte &&
           id.serial / 8 - run.first_byte < run.bits.size();
  });
}

}  // namespace

bool LiveSet::Contains(const ListingId& id) const {
  const auto run = RunOf(runs_, id);
  return run != runs_.end() && (run->bits[id.serial / 8 - run->first_byte] & BitOf(id)) != 0;
}

void LiveSet::Add(const ListingId& id) {
  const uint64_t byte = id.serial / 8;
  auto found = RunOf(runs_, id);
  if (found == runs_.end()) {
    found = std::ranges::find_if(runs_, [&](const Run& run) {
      return run.id == id.run && run.first_byte / kBytesPerRun == byte / kBytesPerRun;
    });
  }
  Run& run = found != runs_.end() ? *found : runs_.emplace_back(Run{id.run, byte});
  if (byte < run.first_byte) run.bits.insert(0, std::exchange(run.first_byte, byte) - byte, '\0');
  run.bits.resize(std::max<size_t>(run.bits.size(), byte - run.first_byte + 1));
  char& bits = run.bits[byte - run.first_byte];
  bits = static_cast<char>(bits | BitOf(id));
}

void LiveSet::Remove(const ListingId& id) {
  if (!Contains(id)) return;
  Run& run = *RunOf(runs_, id);
  char& bits = run.bits[id.serial / 8 - run.first_byte];
  bits = static_cast<char>(bits & ~BitOf(id));
}

void LiveSet::Trim() {
  for (Run& run : runs_) {
    const size_t empty = std::min(run.bits.find_first_not_of('\0'), run.bits.size());
    run.bits.erase(0, empty);
    run.first_byte += empty;
    run.bits.resize(run.bits.find_last_not_of('\0') + 1);
  }
  std::erase_if(runs_, [](const Run& run) { return run.bits.empty(); });
}

}  // namespace rangewell::storage
