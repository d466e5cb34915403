#include "check/absences.h"

#include <set>

#include "base/limits.h"

namespace rangewell::sim {
namespace {

// A node gives up on a silent stream, and dials again.
constexpr Duration kComingBack = kSilenceLimit + 750ms;
// The last heartbeat may have been some time before the trouble, and the owner's clock may be fast.
constexpr Duration kLongAbsence = kLease - kHeartbeatInterval - 750ms;
// A node whose stream has closed gets 6 s before its replicas are rebuilt, and may need over 5 of them to
// dial again once its trouble is over.
constexpr Duration kLongSilence = 750ms;

}  // namespace

bool Absences::InTrouble(const Program& node) {
  if (node.paused()) return true;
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

std::optional<Instant> Absences::SilenceTowards(const Program& node, const Program& meta) {
  const Spell& spell = nodes_[node.id()].silences[meta.id()];
  if (spell.last_seen - spell.began < kLongSilence || pool_.now() - spell.last_seen > kComingBack)
    return std::nullopt;
  return spell.began;
}

void Absences::Observe() {
  const Instant now = pool_.now();
  for (const Program& node : pool_.nodes()) {
    Trouble& trouble = nodes_[node.id()];
    for (const Program& meta : pool_.metas()) {
      if (!node.paused() && !pool_.network().IsCutOff(node.id(), meta.id())) continue;
      Spell& spell = trouble.silences[meta.id()];
      if (now - spell.last_seen > kHeartbeatInterval) spell.began = now;
      spell.last_seen = now;
    }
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
