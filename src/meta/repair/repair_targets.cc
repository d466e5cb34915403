#include "meta/repair/repair_targets.h"

#include "meta/placement/placement.h"

namespace rangewell::meta {
namespace {

constexpr int kMaxRepairsPerNode = 64;
constexpr Duration kTrialAfter = 1s;

// What a copy would cost a node, from the least to the most.
enum class Fit {
  kAmple,  // A tenth of its memory stays free.
  kTight,  // Puts will soon have to make room there.
  kSheds,
  kDoubtful,  // It has room, but has been failing its repairs or handing them back.
  kNone,
};

// `promised` bytes are on their way already.
Fit ReportedFitOn(const NodeInfo& node, uint64_t size, uint64_t promised) {
  const uint64_t needed = std::max<uint64_t>(size, 1) + promised;
  const wire::Room& room = node.heartbeat.room();
  if (needed + node.heartbeat.memory() / 10 <= room.free()) return Fit::kAmple;
  if (needed <= room.free()) return Fit::kTight;
  return needed <= room.with_spares() ? Fit::kSheds : Fit::kNone;
}

// A put tries an address that has not answered, and a copy does not.
Fit FitOn(const NodeInfo& node, uint64_t size, uint64_t promised) {
  return node.answering() ? ReportedFitOn(node, size, promised) : Fit::kNone;
}

Fit NextFitOn(const NodeInfo& node, uint64_t size, Time now) {
  const Fit fit = FitOn(node, size, node.repair_bytes);
  return node.doubted(now) ? std::max(fit, Fit::kDoubtful) : fit;
}

bool Holds(const NodeInfo& node, const Entry& entry) {
  const Copy* copy = entry.CopyOn(node.id);
  return copy != nullptr && copy->state == Copy::kHeld;
}

bool WouldAddADomain(const NodeInfo& node, const Entry& entry, const std::vector<NodeInfo*>& beside) {
  const auto same_domain = [&](const NodeInfo* other) {
    return other->heartbeat.domain() == node.heartbeat.domain();
  };
  return std::ranges::none_of(beside, same_domain) && !Holds(node, entry);
}

bool Suits(const Catalog& catalog, const NodeInfo& node, const Entry& entry,
           const std::vector<NodeInfo*>& beside) {
  return FitOn(node, entry.size, 0) != Fit::kNone && CanTake(node, entry.size) && catalog.attached(node.id) &&
         WouldAddADomain(node, entry, beside);
}

}  // namespace

bool HasRoomFor(const Catalog& catalog, const Entry& entry, const std::vector<NodeInfo*>& beside) {
  return std::ranges::any_of(catalog.services().roster.up(),
                             [&](const NodeInfo& node) { return Suits(catalog, node, entry, beside); });
}

bool MayRegainRoomFor(const Catalog& catalog, const Entry& entry, const std::vector<NodeInfo*>& beside) {
  const Time now = catalog.services().loop.Now();
  return std::ranges::any_of(catalog.services().roster.nodes(), [&](const NodeInfo& node) {
    const bool expected = node.up() || (node.farewell == NodeInfo::kNone && !node.forgotten &&
                                        now < node.down_since + NodeInfo::kRestartAllowance);
    return expected && node.stays() && !node.displaced && node.reach != NodeInfo::kUnreachable &&
           node.heartbeat.largest_object() >= entry.size &&
           ReportedFitOn(node, entry.size, 0) != Fit::kNone && WouldAddADomain(node, entry, beside);
  });
}

bool OnlyDoubtedNodesSuit(const Catalog& catalog, const Entry& entry, const std::vector<NodeInfo*>& beside) {
  return std::ranges::none_of(catalog.services().roster.up(), [&](const NodeInfo& node) {
    return !node.doubted(catalog.services().loop.Now()) && Suits(catalog, node, entry, beside);
  });
}

// A long queue is at first no reason to take a worse fit. It may be the sources that are slow, and the other
// nodes would fill up while an empty one waited.
NodeInfo* ChooseRepairTarget(const Catalog& catalog, const Entry& entry, const std::vector<NodeInfo*>& beside,
                             Time waiting_since) {
  Services& services = catalog.services();
  const Time now = services.loop.Now();
  const uint64_t size = entry.size;
  Fit best = Fit::kNone;
  for (const NodeInfo& node : services.roster.up()) {
    if (Suits(catalog, node, entry, beside)) best = std::min(best, NextFitOn(node, size, now));
    if (best == Fit::kAmple) break;
  }
  if (best == Fit::kNone) return nullptr;
  const auto choose = [&](const auto& wanted) {
    const auto allowed = [&](const NodeInfo& node) {
      return wanted(node) && catalog.attached(node.id) && node.repairs < kMaxRepairsPerNode &&
             !Holds(node, entry);
    };
    const auto chosen = ChooseNodes(services.loop, services.roster, services.membership.map().members_size(),
                                    {.size = size, .count = 1, .beside = beside, .allowed = allowed});
    return chosen.empty() ? nullptr : chosen.front();
  };
  const Fit worst = now < waiting_since + kRepairPatience ? best : std::max(best, Fit::kSheds);
  for (Fit fit : {Fit::kAmple, Fit::kTight, Fit::kSheds, Fit::kDoubtful}) {
    if (fit < best || fit > worst) continue;
    if (NodeInfo* node = choose([&](const NodeInfo& each) { return NextFitOn(each, size, now) == fit; }))
      return node;
  }
  // The others are busy, so a doubted node may show with one repair that its trouble is over.
  return choose([&](const NodeInfo& node) {
    return node.doubted(now) && now >= node.doubted_at + kTrialAfter && node.repairs == 0 &&
           FitOn(node, size, 0) <= worst;
  });
}

}  // namespace rangewell::meta
