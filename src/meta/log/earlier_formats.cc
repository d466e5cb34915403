#include "meta/log/earlier_formats.h"

#include <algorithm>

namespace rangewell::meta {

bool AwaitedARepair(const wire::LogHead& head, const wire::PoolMap& map) {
  const auto from_a_mark = [](const wire::View& view) {
    return view.members() == 0 && !view.servers().empty();
  };
  return !head.has_generation() && (!head.gaps().empty() || head.restores() < map.restores() ||
                                    std::ranges::any_of(head.views(), from_a_mark));
}

// The first release with logs named no drives, and its repairs did not make up for what disks had missed.
void ReadEarlierFormat(LogState& log) {
  if (log.head.has_generation() || log.head.ends_kept_in() == log.position().term()) return;
  log.head.set_drives_unknown(log.head.has_checkpoint());
  log.BarLabelsBefore(StampAt(log.head.trusted_from(), kLongAgo));
}

}  // namespace rangewell::meta
