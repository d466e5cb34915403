#include "meta/placement/placement.h"

#include <array>

#include "base/limits.h"

namespace rangewell::meta {
namespace {

// Each replica goes to the best of this many nodes, drawn in proportion to their memory. Taking the best of
// all would send every write to the emptiest, and swamp it. This way no node gets over three times its share.
constexpr int kDraws = 3;
// A draw tries this many nodes blindly before it goes through them all.
constexpr int kBlindTries = 16;

// Above this a node counts as full. Writes then follow memory alone, so that all evict at the same age.
constexpr double kFull = 0.95;

// One replica goes to the writer's own host, which spares two links and serves that host's later reads. But a
// host that writes more than the others must not evict sooner, so its node may be only so much fuller than
// the one drawn, and have been given only so much more. These are shares of a node's memory.
constexpr double kMaxFuller = 0.05;
constexpr double kMaxAhead = 0.1;
// A node that has been away, or is new, is not owed all that the others were given meanwhile.
constexpr double kMaxBehind = 2 * kMaxAhead;
// Sizes are only the writers' word, so one that lies must not be able to keep writes from a node for good.
constexpr double kMaxCredited = 1;

// The pool has ample room if this share of its memory is on nodes that need not evict. They then take all the
// writes, which is still no more than kDraws times their share.
constexpr double kAmpleRoom = 1.0 / kDraws;

// A node makes one repair at a time. Sending them all to the emptiest would make the last one wait for long.
constexpr double kCostPerRepair = 0.25;

class Chooser {
 public:
  Chooser(io::Loop& loop, Roster& roster, int meta_servers, Vacancies vacancies)
      : loop_(loop),
        roster_(roster),
        now_(loop_.Now()),
        meta_servers_(meta_servers),
        vacancies_(std::move(vacancies)) {}

  NodeInfo* Next() {
    NodeInfo* best = BestOfDraws();
    if (best == nullptr) return nullptr;
    if (MustEvict(*best) && PoolHasAmpleRoom()) best = BestWithRoom(best);
    NodeInfo* own = best->host != vacancies_.writer_host ? WritersNode() : nullptr;
    if (own != nullptr && MustEvict(*own) && !MustEvict(*best) && PoolHasAmpleRoom()) own = nullptr;
    if (own != nullptr && Cost(*own) <= Cost(*best) + kMaxFuller && own->given <= best->given + kMaxAhead)
      best = own;
    best->assigned += vacancies_.size;
    best->given +=
        meta_servers_ * static_cast<double>(vacancies_.size) / static_cast<double>(best->heartbeat.memory());
    vacancies_.beside.push_back(best);
    return best;
  }

 private:
  bool Suits(const NodeInfo& node) const {
    auto same_domain = [&](const NodeInfo* taken) {
      return taken->heartbeat.domain() == node.heartbeat.domain();
    };
    return !(needs_room_ && MustEvict(node)) && CanTake(node, vacancies_.size) && vacancies_.allowed(node) &&
           std::ranges::none_of(vacancies_.beside, same_domain);
  }

  // Lower is better.
  double Cost(const NodeInfo& node) const {
    auto bytes = static_cast<double>(node.heartbeat.used() + node.assigned + vacancies_.size);
    bool overdue = now_ - node.LastHeard(now_) > kHeartbeatInterval * 3 / 2;
    return std::min(bytes / static_cast<double>(node.heartbeat.memory()), kFull) + (overdue ? 1 : 0) +
           (vacancies_.writer_host.empty() ? kCostPerRepair * node.repairs : 0);
  }

  // Going by its own report. What it has been assigned since may never arrive.
  bool MustEvict(const NodeInfo& node) const {
    return static_cast<double>(node.heartbeat.used() + vacancies_.size) >=
           kFull * static_cast<double>(node.heartbeat.memory());
  }

  bool PoolHasAmpleRoom() const {
    double all = 0, with_room = 0;
    for (const NodeInfo& node : roster_.up()) {
      if (!CanTake(node, vacancies_.size)) continue;
      all += static_cast<double>(node.heartbeat.memory());
      with_room += MustEvict(node) ? 0 : static_cast<double>(node.heartbeat.memory());
    }
    return with_room >= kAmpleRoom * all;
  }

  NodeInfo* BestWithRoom(NodeInfo* otherwise) {
    needs_room_ = true;
    NodeInfo* best = BestOfDraws();
    needs_room_ = false;
    return best != nullptr && Cost(*best) <= Cost(*otherwise) ? best : otherwise;
  }

  NodeInfo* Draw() {
    const Roster::Nodes& nodes = roster_.up();
    for (int tries = 0; tries < kBlindTries && nodes.size() > 0 && roster_.max_memory() > 0; ++tries) {
      NodeInfo& node = nodes.Nth(loop_.Random());
      if (loop_.Random() % roster_.max_memory() < node.heartbeat.memory() && Suits(node)) return &node;
    }
    NodeInfo* drawn = nullptr;
    uint64_t total = 0;
    for (NodeInfo& node : nodes) {
      if (!Suits(node)) continue;
      total += node.heartbeat.memory();
      if (loop_.Random() % total < node.heartbeat.memory()) drawn = &node;
    }
    return drawn;
  }

  NodeInfo* BestOfDraws() {
    std::array<NodeInfo*, kDraws> drawn{};
    for (NodeInfo*& node : drawn) {
      node = Draw();
      if (node == nullptr) return nullptr;
    }
    // By the middle one. One that is far ahead would pull all the rest up, and a busy writer would seem
    // behind.
    std::array<double, kDraws> given{};
    std::ranges::transform(drawn, given.begin(), &NodeInfo::given);
    std::ranges::sort(given);
    for (NodeInfo* node : drawn)
      node->given = std::clamp(node->given, given[kDraws / 2] - kMaxBehind, given[kDraws / 2] + kMaxCredited);
    return std::ranges::min(drawn, {}, [&](const NodeInfo* node) {
      return std::tuple(Cost(*node), MustEvict(*node), node->given);
    });
  }

  NodeInfo* WritersNode() {
    const std::vector<NodeInfo*>& nodes = roster_.OnHost(vacancies_.writer_host);
    if (nodes.empty() || std::ranges::count(vacancies_.beside, vacancies_.writer_host, &NodeInfo::host) > 0)
      return nullptr;
    NodeInfo* node = nodes[loop_.Random() % nodes.size()];
    return Suits(*node) ? node : nullptr;
  }

  io::Loop& loop_;
  Roster& roster_;
  const Time now_;
  const int meta_servers_;
  Vacancies vacancies_;
  bool needs_room_ = false;  // While it is set, no node that must evict suits.
};

}  // namespace

bool CanTake(const NodeInfo& node, uint64_t size) {
  return node.up() && !node.displaced && node.reach != NodeInfo::kUnreachable && !node.draining() &&
         node.heartbeat.memory() > 0 && node.heartbeat.largest_object() >= size;
}

std::vector<NodeInfo*> ChooseNodes(io::Loop& loop, Roster& roster, int meta_servers, Vacancies vacancies) {
  const size_t count = vacancies.count;
  Chooser chooser(loop, roster, meta_servers, std::move(vacancies));
  std::vector<NodeInfo*> chosen;
  while (chosen.size() < count) {
    NodeInfo* node = chooser.Next();
    if (node == nullptr) break;
    chosen.push_back(node);
  }
  return chosen;
}

}  // namespace rangewell::meta
