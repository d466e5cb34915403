#include "wire/figures.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/locale/utf.hpp>

namespace rangewell::wire {
namespace {

TierStatus StatusOf(std::string name, const TierFigures& tier) {
  return {.name = std::move(name),
          .capacity = tier.capacity(),
          .bytes = tier.bytes(),
          .hits = tier.hits(),
          .evictions = tier.evictions(),
          .wait_p50_s = tier.wait_p50_s(),
          .wait_p99_s = tier.wait_p99_s(),
          .eviction_age_s = tier.eviction_age_s(),
          .writes_per_day = tier.writes_per_day(),
          .writes_per_day_limit = tier.writes_per_day_limit()};
}

std::string Rounded(double number) { return fmt::format("{:.{}f}", number, number < 10 ? 1 : 0); }

std::string AdviceOnSize(const TierFigures& memory, const TierFigures& disk) {
  const double age = disk.capacity() > 0 ? disk.eviction_age_s() : memory.eviction_age_s();
  if (age == 0 && memory.eviction_age_s() == 0)
    return "No object has lately been evicted for room, so more of it would add no hits.";
  if (age == 0)
    return "No object has lately been evicted from a disk, so larger ones would add no room that is needed.";
  return fmt::format("An unused object stays for about {}. `rangewell plan` says what more room would give.",
                     FormatSeconds(age));
}

}  // namespace

void TakeFigures(const Description& description, PoolStatus& status) {
  status.namespaces.clear();
  for (const NamespaceFigures& figures : description.name_spaces()) {
    status.namespaces.push_back({.name = figures.name(),
                                 .bytes = figures.bytes(),
                                 .memory_bytes = figures.memory_bytes(),
                                 .quota = figures.quota(),
                                 .replicas = figures.replicas(),
                                 .hits = figures.hits(),
                                 .evictions = figures.evictions()});
  }
  const TierFigures& disk = description.disk_tier();
  status.tiers = {StatusOf("memory", description.memory_tier())};
  if (description.has_disk_tier()) status.tiers.push_back(StatusOf("disk", disk));
  status.advice.clear();
  if (description.memory_tier().capacity() > 0)
    status.advice.push_back(AdviceOnSize(description.memory_tier(), disk));
  if (disk.writes_per_day() > 0.9 * disk.writes_per_day_limit()) {
    status.advice.push_back(
        fmt::format("The disks are being written over {} times a day, and their budget is {}. Objects past "
                    "it are not saved: add disks, or raise --disk-writes-per-day if they are rated for more.",
                    Rounded(disk.writes_per_day()), Rounded(disk.writes_per_day_limit())));
  }
  if (!description.drives_left_out().empty()) {
    status.advice.push_back(
        fmt::format("No node has {} of the pool's drives, such as {:016x}, and puts may wait for the ledger "
                    "for their sake. "
                    "Start a node with them, or give their objects up with `rangewell forget absent`.",
                    description.drives_left_out_size(), description.drives_left_out(0)));
  }
  if (!description.unproved().empty()) {
    status.advice.push_back(fmt::format(
        "{} nodes, such as {}, have objects that may have been removed while a ledger was lost. Those are "
        "neither served nor dropped until `rangewell recover` is told which.",
        description.unproved_size(), description.unproved(0)));
  }
}

std::string FormatSeconds(double seconds) {
  if (seconds < 1e-3) return Rounded(seconds * 1e6) + " us";
  if (seconds < 1) return Rounded(seconds * 1e3) + " ms";
  if (seconds < 120) return Rounded(seconds) + " s";
  return seconds < 7200 ? Rounded(seconds / 60) + " min" : Rounded(seconds / 3600) + " h";
}

std::string PrintableName(std::string_view name_space) {
  // The copy of fmt in Debian 12's spdlog aborts on text that ends in the middle of a character.
  namespace utf = boost::locale::utf;
  for (auto next = name_space.begin(); next != name_space.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, name_space.end())))
      return absl::CHexEscape(std::string(name_space));
  }
  const std::string quoted = fmt::format("{:?}", name_space);
  return quoted.substr(1, quoted.size() - 2);
}

}  // namespace rangewell::wire
