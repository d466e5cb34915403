#include "check/absences.h"

#include <set>

#include "base/limits.h"

namespace rangewell::sim {
namespace {

// A node gives up on a silent stream, and dials again.
constexpr Duration kComingBack = kSilenceLimit + 750ms;
// The last pulse may have been some time before the trouble, and the owner's clock may be fast.
constexpr Duration kLongAbsence = kLease - kPulseInterval - 750ms;

}  // namespace

bool Absences::InTrouble(const Program& node) {
  if (node.running() && node.process->paused()) return true;
  return std::ranges::any_of(pool_.metas(), [&](const Program& meta) {
    return pool_.network().IsObstructed(node.id(), meta.id()) ||
           pool_.network().IsObstructed(meta.id(), node.id());
  });
}

size_t Absences::DomainsInTouchSince(Instant since) {
  std::set<std::string> domains;
  for (const Program& node : pool_.nodes()) {
    if (nodes_[node.id()].last_out_of_touch + kComingBack < since) domains.insert(node.domain);
  }
  return domains.size();
}

void Absences::Observe() {
  const Instant now = pool_.now();
  for (const Program& node : pool_.nodes()) {
    Trouble& trouble = nodes_[node.id()];
    if (InTrouble(node) || !node.running()) trouble.last_out_of_touch = now;
    if (InTrouble(node)) {
      if (now - trouble.last_seen > kComingBack) trouble.began = now;
      trouble.last_seen = now;
    }
    if (now - trouble.last_seen <= kComingBack && now - trouble.began >= kLongAbsence)
      trouble.last_long_away = now;
  }
}

}  // namespace rangewell::sim
