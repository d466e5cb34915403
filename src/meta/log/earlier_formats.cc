#include "meta/log/earlier_formats.h"

#include <algorithm>

namespace rangewell::meta {

bool AwaitedARepair(const wire::LogHead& head, const wire::PoolMap& map) {
  const auto from_a_mark = [](const wire::LogHead::View& view) {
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

void Convert(LogState& log, uint64_t epoch) {
  if (log.head.converted_in() == 0 && !(log.head.views().empty() && log.head.absences().empty()))
    log.head.set_converted_in(epoch);
}

bool HasNeedlessRoster(const LogState& log) {
  return log.head.converted_in() != 0 && log.base().epoch >= log.head.converted_in() &&
         !log.head.drives_unknown();
}

void DropRoster(LogState& log) {
  log.head.clear_converted_in();
  log.head.clear_views();
  log.head.clear_absences();
  log.head.clear_unnamed_from();
  log.head.clear_floor();
}

Stamp BaseFor(const LogState& log, NodeId node, Stamp synced) {
  const auto names = [&](uint64_t list) {
    return list != 0 ? std::ranges::binary_search(log.Nodes(list), NodeList::Member{node})
                     : synced >= wire::StampOf(log.head.unnamed_from());
  };
  const bool had_tombstones = synced.epoch >= log.head.converted_in() ||
                              std::ranges::any_of(log.head.views(), names, &wire::LogHead::View::members) ||
                              std::ranges::any_of(log.head.absences(), [&](const auto& absence) {
                                return !absence.forgotten() && names(absence.nodes());
                              });
  return had_tombstones ? log.base() : std::max(log.base(), StampAt(log.head.converted_in(), kLongAgo));
}

}  // namespace rangewell::meta
