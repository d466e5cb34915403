#include "check/absences.h"

#include <set>

#include "base/limits.h"

namespace rangewell::sim {
namespace {

// A node gives up on a silent stream, and dials again.
constexpr Duration kComingBack = kSilenceLimit + 750ms;
// The last pulse may have been some time before the trouble, and the owner's clock may be fast.
constexpr Duration kLongAbsence = kLease - kPulseInterval - 750ms;
// A node whose stream has closed gets 1.5 s before its replicas are rebuilt, and may need half of that to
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

bool Absences::AnySilence(const Program& node) {
  return std::ranges::any_of(pool_.metas(),
                             [&](const Program& meta) { return SilenceTowards(node, meta).has_value(); });
}

void Absences::NoteSetback() {
  for (const Program& node : pool_.nodes()) nodes_[node.id()].setbacks.push_back(pool_.now());
}

Instant Absences::LastSetback(const Program& node, Instant by) {
  const std::vector<Instant>& setbacks = nodes_[node.id()].setbacks;
  const auto after = std::ranges::upper_bound(setbacks, by);
  return after == setbacks.begin() ? -kForever : after[-1];
}

void Absences::ObservePath(const Program& node, const Program& meta) {
  const Instant now = pool_.now();
  const Network& network = pool_.network();
  Trouble& trouble = nodes_[node.id()];
  if (node.paused() || network.IsCutOff(node.id(), meta.id())) {
    Spell& spell = trouble.silences[meta.id()];
    if (now - spell.last_seen > kPulseInterval) spell.began = now;
    spell.last_seen = now;
  }
  const bool out_of_reach = node.paused() || meta.paused() || network.IsObstructed(node.id(), meta.id()) ||
                            network.IsObstructed(meta.id(), node.id());
  if (!std::exchange(trouble.out_of_reach[meta.id()], out_of_reach) && out_of_reach)
    trouble.setbacks.push_back(now);
  // A delay is not noticed as a silence is, and makes even a dead node's pulses go on arriving.
  if (network.IsDelayed(node.id(), meta.id()) || network.IsDelayed(meta.id(), node.id())) NoteSetback();
}

void Absences::Observe() {
  const Instant now = pool_.now();
  for (const Program& node : pool_.nodes()) {
    for (const Program& meta : pool_.metas()) ObservePath(node, meta);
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
