#include "check/survivor_watch.h"

#include "check/replica_watch.h"

namespace rangewell::sim {
namespace {

using Event = node::ReplicaEvent;

// A node is given up after a lease of silence, of which it may spend half in finding its owner again.
constexpr Duration kLongTrouble = 5s;
// How far back such trouble can lie, and still be the reason for a miss.
constexpr Duration kLately = 18s;

}  // namespace

void SurvivorWatch::Poll() {
  for (const Program& node : pool_.nodes()) {
    const bool cut = std::ranges::any_of(
        pool_.metas(), [&](const Program& meta) { return pool_.network().IsCutOff(node.id(), meta.id()); });
    if (cut || node.paused()) troubles_[node.id()].push_back(pool_.now());
    if (!node.StaysOut()) continue;
    for (auto& [version, replicas] : replicas_) {
      for (Replica& replica : replicas) {
        if (replica.node == &node) replica.doubted_until = pool_.now() + kPollInterval;
      }
    }
  }
}

Duration SurvivorWatch::TroubleOf(const Program& node, Instant from, Instant to) {
  const std::vector<Instant>& polls = troubles_[node.id()];
  return kPollInterval * (std::ranges::upper_bound(polls, to) - std::ranges::lower_bound(polls, from));
}

bool SurvivorWatch::LostSince(const Program& node, const Version& version, Instant since) {
  return std::ranges::any_of(replicas_[version], [&](const Replica& replica) {
    return replica.node == &node && replica.until != kForever && replica.until >= since;
  });
}

// The tenure, if its put was acknowledged, nobody has asked to remove it, and it is too young to expire.
const Tenure* SurvivorWatch::Kept(const std::string& key, const Version& version) {
  const Tenure* tenure = history_.Find(key, version);
  if (tenure == nullptr || !tenure->put->ok() || !tenure->put->yes) return nullptr;
  if (tenure->remove_asked || history_.OfAnEarlierPool(*tenure)) return nullptr;
  if (pool_.now() >= tenure->may_expire) return nullptr;
  // A put whose first version was aborted has been acknowledged for a later one.
  return tenure == history_.TenureOf(*tenure->put) ? tenure : nullptr;
}

std::vector<const SurvivorWatch::Replica*> SurvivorWatch::SoundThroughout(const Tenure& tenure,
                                                                          Instant since) {
  std::vector<const Replica*> sound;
  for (const Replica& replica : replicas_[tenure.version]) {
    if (replica.from <= since && replica.until == kForever && !tenure.damaged_on.contains(replica.process))
      sound.push_back(&replica);
  }
  return sound;
}

void SurvivorWatch::Killed(Program& node) {
  for (auto& [version, replicas] : replicas_) {
    for (Replica& replica : replicas) {
      if (replica.node == &node && replica.until == kForever) replica.until = pool_.now();
    }
  }
}

void SurvivorWatch::Observe(Program& node, const Event& event) {
  std::vector<Replica>& replicas = replicas_[event.version];
  if (event.kind == Event::kPublished) return replicas.push_back({&node, node.first_process, pool_.now()});
  Replica& gone = *std::ranges::find(replicas.rbegin(), replicas.rend(), &node, &Replica::node);
  gone.until = pool_.now();
  const auto key = KeyIn(kNamespace, event.key);
  if (event.kind != Event::kDropped || !key) return;
  if (const Tenure* tenure = Kept(*key, event.version)) CheckDrop(gone, *tenure);
}

void SurvivorWatch::CheckDrop(const Replica& dropped, const Tenure& tenure) {
  const Instant now = pool_.now();
  if (tenure.damaged_on.contains(dropped.process) || !SoundThroughout(tenure, now).empty()) return;
  const auto excused = tenure.lost_with_the_log.find(dropped.process);
  if (excused != tenure.lost_with_the_log.end() && excused->second == now) return;
  const Duration trouble = TroubleOf(*dropped.node, dropped.from, now);
  if ((trouble >= kLongTrouble || dropped.doubted_until >= now) && history_.MayBeReplaced(tenure)) return;
  // A drain rests on another holder's word, which may be on its way, and which says nothing of damage.
  const auto vouched = [&](const Replica& other) {
    return other.node != dropped.node && now - kRollCall <= other.until;
  };
  const bool drained = dropped.node->drain_asked && tenure.until == kForever;
  if (drained && std::ranges::any_of(replicas_[tenure.version], vouched)) return;
  violations_.Add("{} dropped the last sound replica of {}, after {} of trouble", dropped.node->name,
                  tenure.key, ToString(trouble));
}

// At one time, every replica was readable.
void SurvivorWatch::CheckAcknowledgement(const Call& put) {
  const Tenure* tenure = history_.TenureOf(put);
  if (tenure == nullptr) return;
  size_t at_once = 0;
  for (const Replica& one : replicas_[tenure->version]) {
    std::set<std::string> domains;
    for (const Replica& other : replicas_[tenure->version]) {
      if (other.from <= one.from && one.from <= other.until) domains.insert(other.node->domain);
    }
    at_once = std::max(at_once, domains.size());
  }
  if (at_once < tenure->replicas)
    violations_.Add("{}, with at most {} of {} replicas at a time", put.ToString(), at_once,
                    tenure->replicas);
}

void SurvivorWatch::CheckMiss(const Call& call, const Tenure& tenure) {
  for (const Replica* replica : SoundThroughout(tenure, call.start)) {
    if (replica->doubted_until >= call.start || replica->node->StaysOut()) continue;
    const Duration ever = TroubleOf(*replica->node, tenure.ready, call.end);
    if (ever >= kLongTrouble && history_.MayBeReplaced(tenure)) continue;
    const Duration lately = TroubleOf(*replica->node, call.start - kLately, call.end);
    if (lately >= kLongTrouble) continue;
    return violations_.Add("false miss: {}, though {} holds it, and has had {} of trouble", call.ToString(),
                           replica->node->name, ToString(lately));
  }
}

void SurvivorWatch::Ended(const Call& call) {
  if (call.kind == Call::Kind::kPut && call.ok() && call.yes) CheckAcknowledgement(call);
  if (call.ok() || call.kind == Call::Kind::kPut || call.kind == Call::Kind::kRemove ||
      call.pieces.size() > 1)
    return;
  const bool names_one = !call.pieces.empty() && call.pieces[0].version;
  for (const Tenure& tenure : history_.TenuresOf(call.key)) {
    if (tenure.put->end >= call.start || (names_one && call.pieces[0].version != tenure.version)) continue;
    if (!Kept(call.key, tenure.version)) continue;
    if (call.status.code() == Code::kMiss) CheckMiss(call, tenure);
    if (tenure.until != kForever) continue;
    for (const Replica* replica : SoundThroughout(tenure, call.start)) {
      const bool corrupt = call.status.code() == Code::kCorrupt;
      const bool due = only_victim_ != nullptr && only_victim_ != replica->node &&
                       call.kind == Call::Kind::kRead && !call.fail_fast && call.timeout >= 1s;
      if (corrupt || due) violations_.Add("{}, though {} has it sound", call.ToString(), replica->node->name);
    }
  }
}

}  // namespace rangewell::sim
