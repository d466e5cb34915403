// Counts the hits of eviction policies on `chat`'s requests, in a model of 16 nodes that each evict alone.
// Nothing takes time in it, and every copy hears of every use at once.
//
//   rangewell-eviction-trials TRACE [POLICY ...]
//
// A policy is ORDER,YOUNG,READS,CHAIN,PLACE,BONUS:
//   ORDER  lru, or s3fifo with a probation of a tenth (s3) or of two thirds (s3long).
//   YOUNG  A spare is shed once it has gone unused while its node took in this share of its memory. 9 is
//   never.
//          If negative, that is the least, and it grows to cover all reads while none is of an old object.
//   READS  An object is passed over while it has been idle for less time than about this many of its last
//          reads spanned. 0 is never.
//   CHAIN  -1: nothing. 0: a save marks the objects before it as used, the first last. Above that, each is
//   also
//          moved ahead by this share of a node's memory times the logarithm of the objects that follow it.
//   PLACE  The lasting copy goes to the node that has kept least (0), or whose next victim is oldest (1).
//          The writer's own node is forgiven a tenth. With 2 and 3 it is forgiven nothing.
//   BONUS  Each of an object's first three reads moves it ahead by this share of a node's memory.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <list>
#include <random>
#include <set>
#include <span>
#include <unordered_map>
#include <utility>

#include "scenarios/chat_trace.h"

namespace rangewell::bench {
namespace {

constexpr int kNodes = 16;

struct Policy {
  char order[16] = "";
  double young = 9, reads = 0, chain = -1;
  int place = 0;
  double bonus = 0;
};

struct Object;
struct Replica {
  Object* object = nullptr;
  int node = -1;  // -1 once it is gone.
  bool spare = false, proven = false;
  int lives = 0;
  double rank = 0, used = 0, used_at = 0;
};
struct Object {
  std::span<const uint64_t> blocks;
  Replica replicas[2];
  double read_at = 0, span = 0;
  int reads = 0;
  double lead = 0;
};
using Queue = std::set<std::pair<double, Replica*>>;
struct Node {
  double used = 0, intake = 0, kept = 0, probation = 0;
  Queue queue, proven, spares;
  double ages[2] = {};  // The greatest of a read, in this period and the one before.
  double period = 0;
};

class Model {
 public:
  Model(Policy policy, double capacity) : policy_(policy), capacity_(capacity / kNodes * 0.97) {}

  std::pair<double, double> Run(const ChatTrace& trace) {
    double hits = 0, exposed = 0;
    for (const ChatRequest& request : trace.requests) {
      now_ = request.at;
      const int host = random_() % kNodes;
      bool hitting = true;
      std::vector<uint64_t> chain;
      for (std::span<const uint64_t> rest = request.blocks; !rest.empty();) {
        if (!objects_.contains(rest[0])) {
          hitting = false;
          Put(rest.first(std::min(rest.size(), kMostBlocksPerObject)), host);
        }
        Object& object = objects_.at(rest[0]);
        const size_t shared = std::ranges::mismatch(rest, object.blocks).in1 - rest.begin();
        if (hitting) {
          hits += shared;
          exposed += object.replicas[0].node < 0 || object.replicas[1].node < 0 ? shared : 0;
          Read(object);
        }
        chain.push_back(rest[0]);
        rest = rest.subspan(shared);
      }
      for (size_t after = 1; policy_.chain >= 0 && !hitting && after < chain.size(); ++after) {
        const auto found = objects_.find(chain[chain.size() - 1 - after]);
        if (found != objects_.end()) Touch(found->second, policy_.chain * capacity_ * std::log2(1.0 + after));
      }
    }
    return {hits / trace.total_blocks, exposed / hits};
  }

 private:
  bool lru() const { return policy_.order[0] == 'l'; }
  double Stamp(Node& node) { return node.intake += 1e-6; }
  Queue& QueueOf(Replica& r) { return r.proven ? nodes_[r.node].proven : nodes_[r.node].queue; }
  void Move(Replica& r, double rank, bool proven) {
    QueueOf(r).erase({r.rank, &r});
    if (proven && !r.proven) nodes_[r.node].probation -= r.object->blocks.size();
    r.proven = proven;
    r.used_at = now_;
    QueueOf(r).emplace(r.rank = rank, &r);
  }
  void Refresh(Replica& r) {
    Node& node = nodes_[r.node];
    node.spares.erase({r.used, &r});
    r.used = Stamp(node);
    if (r.spare) node.spares.emplace(r.used, &r);
  }
  void Touch(Object& object, double lead) {
    object.lead = lead;
    const double ahead = lead + policy_.bonus * capacity_ * std::min(object.reads, 3);
    for (Replica& r : object.replicas) {
      if (r.node >= 0 && lru()) Move(r, std::max(r.rank, Stamp(nodes_[r.node]) + ahead), false);
    }
  }
  void Read(Object& object) {
    if (object.reads++ > 0 && policy_.reads > 0)
      object.span = object.span * (1 - 1 / policy_.reads) + now_ - object.read_at;
    object.read_at = now_;
    Touch(object, object.lead);
    for (Replica& r : object.replicas) {
      if (r.node < 0) continue;
      nodes_[r.node].ages[0] = std::max(nodes_[r.node].ages[0], nodes_[r.node].intake - r.used);
      r.lives = std::min(r.lives + 1, 3);
      Refresh(r);
    }
  }
  bool BeingRead(const Object& object) const { return now_ - object.read_at < object.span; }

  double Horizon(const Node& node) const {
    return node.queue.empty() ? 0 : now_ - node.queue.begin()->second->used_at;
  }

  void Put(std::span<const uint64_t> blocks, int host) {
    int chosen[2];
    for (int i = 0; i < 2; ++i) {
      int best = -1;
      for (int draws = 0; draws < 3;) {
        const int n = random_() % kNodes;
        if (i == 1 && n == chosen[0]) continue;
        ++draws;
        if (best < 0 || nodes_[n].intake < nodes_[best].intake) best = n;
      }
      chosen[i] = i == 0 && nodes_[host].intake <= nodes_[best].intake + capacity_ / 10 ? host : best;
      while (nodes_[chosen[i]].used + blocks.size() > capacity_) Evict(nodes_[chosen[i]]);
    }
    const Node &own = nodes_[chosen[0]], &other = nodes_[chosen[1]];
    const double forgiven = policy_.place < 2 ? 0.1 : 0;
    const bool own_keeps = policy_.place % 2 == 0 ? own.kept <= other.kept + forgiven * capacity_
                                                  : Horizon(own) >= (1 - forgiven) * Horizon(other);
    const int spare = own_keeps ? 1 : 0;
    nodes_[chosen[1 - spare]].kept += blocks.size();
    Object& object = objects_[blocks[0]] = {blocks};
    for (int i = 0; i < 2; ++i) {
      Node& node = nodes_[chosen[i]];
      node.used += blocks.size(), node.intake += blocks.size(), node.probation += blocks.size();
      Replica& r = object.replicas[i] = {&object, chosen[i], i == spare && policy_.young < 9};
      node.queue.emplace(r.rank = Stamp(node), &r);
      r.used_at = now_;
      Refresh(r);
    }
  }

  double Young(Node& node) {
    if (node.intake > node.period + capacity_ / 4)
      node.ages[1] = std::exchange(node.ages[0], 0), node.period = node.intake;
    const double longest = std::max(node.ages[0], node.ages[1]);
    if (policy_.young > 0 || longest > (node.intake - node.queue.begin()->first) * 2 / 3)
      return std::abs(policy_.young);
    return std::max(-policy_.young, 1.1 * longest / capacity_);
  }

  Replica& Choose(Node& node) {
    const double young = Young(node);
    while (!node.spares.empty() && node.spares.begin()->first < node.intake - young * capacity_) {
      Replica& r = *node.spares.begin()->second;
      if (!BeingRead(*r.object) || r.object->reads < policy_.reads) return r;
      Refresh(r);
    }
    if (lru()) {
      for (size_t left = node.queue.size(); left > 0 && BeingRead(*node.queue.begin()->second->object);
           --left)
        Move(*node.queue.begin()->second, Stamp(node), false);
      return *node.queue.begin()->second;
    }
    const double share = policy_.order[2] == 'l' ? 2.0 / 3 : 0.1;
    while (true) {
      const bool probation =
          !node.queue.empty() && (node.probation >= share * capacity_ || node.proven.empty());
      Replica& r = *(probation ? node.queue : node.proven).begin()->second;
      if (r.lives-- == 0) return r;
      Move(r, Stamp(node), true);
    }
  }

  void Evict(Node& node) {
    Replica& r = Choose(node);
    Object& object = *r.object;
    QueueOf(r).erase({r.rank, &r});
    node.spares.erase({r.used, &r});
    node.used -= object.blocks.size();
    if (!r.proven) node.probation -= object.blocks.size();
    r.node = -1;
    Replica& other = object.replicas[&r == object.replicas];
    if (other.node < 0) return void(objects_.erase(object.blocks[0]));
    nodes_[other.node].spares.erase({other.used, &other});
    other.spare = false;
  }

  const Policy policy_;
  const double capacity_;
  std::mt19937_64 random_{1};
  Node nodes_[kNodes];
  std::unordered_map<uint64_t, Object> objects_;
  double now_ = 0;
};

}  // namespace
}  // namespace rangewell::bench

int main(int argc, char** argv) {
  using namespace rangewell::bench;
  const ChatTrace trace = ReadChatTrace(argv[1], 400'000, 1);
  const std::vector<double> shares = {0.02, 0.04, 0.08, 0.16, 0.32};
  fmt::print("Hit rate (and the share of hits that had one copy), by memory over distinct bytes\n{:22}", "");
  for (double share : shares) fmt::print("{:<14}", share);
  for (int replicas : {2, 1}) {
    fmt::print("\nideal LRU, {} replicas ", replicas);
    for (double share : shares)
      fmt::print("{:<14.3f}", IdealLruHitRate(trace, share * trace.distinct_blocks / replicas));
  }
  for (int i = 2; i < argc; ++i) {
    Policy policy;
    std::sscanf(argv[i], "%15[^,],%lf,%lf,%lf,%d,%lf", policy.order, &policy.young, &policy.reads,
                &policy.chain, &policy.place, &policy.bonus);
    std::vector<std::future<std::pair<double, double>>> runs;
    for (double share : shares)
      runs.push_back(
          std::async([&, share] { return Model(policy, share * trace.distinct_blocks).Run(trace); }));
    fmt::print("\n{:22}", argv[i]);
    for (auto& run : runs) {
      const auto [hits, exposed] = run.get();
      fmt::print("{:.3f} ({:.2f})  ", hits, exposed);
    }
  }
  fmt::print("\n");
}
