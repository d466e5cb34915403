#include "storage/eviction/recency_policy.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace rangewell::storage {
namespace {

// These are shares of the node's memory, and are compared with how much has been written to it.
constexpr double kMinYouth = 0.1;
constexpr double kPeriod = 0.25;
// Nodes evict at slightly different ages, so a parent needs a lead to outlive children on other nodes. The
// lead grows by this much whenever the number of its followers doubles.
constexpr double kLeadPerDoubling = 0.1;
constexpr uint16_t kMaxFollowers = 255;
// Millions may grow old with one write, or lie before the first of a namespace. One call deals with this
// many.
constexpr int kMaxStepsPerCall = 1024;
// If the next to go was used this lately, so many more are looked at. Replicas that were passed over lie
// there.
constexpr Duration kJustUsed = 2s;
constexpr int kLookAhead = 64;
constexpr size_t kSamplesPerTurnover = 1024;
constexpr size_t kMaxSamples = 16 * kSamplesPerTurnover;

uint64_t ShareOf(uint64_t whole, double share) {
  return static_cast<uint64_t>(static_cast<double>(whole) * share);
}

}  // namespace

void RecencyPolicy::Add(Replica& replica, Time now) {
  written_ += std::max<size_t>(replica.pages, 1);
  if (written_by_.empty() || written_ - written_by_.back().second > capacity_ / kSamplesPerTurnover) {
    written_by_.emplace_back(now, written_);
    if (written_by_.size() > kMaxSamples) written_by_.pop_front();
  }
  if (written_ - period_began_ > ShareOf(capacity_, kPeriod)) {
    period_began_ = written_;
    oldest_read_before_ = std::exchange(oldest_read_, 0);
  }
  Restore(replica, now);
}

void RecencyPolicy::Restore(Replica& replica, Time now) {
  ++groups_[replica.mark()].entries;
  auto& entry = replica.MakePolicyState<Entry>();
  const uint64_t used_at = replica.last_used < now ? WrittenBy(replica.last_used) : written_;
  entry.spare_place.first = used_at;
  Insert(entry, {IsYoung(used_at) ? used_at : 0, used_at + Lead(replica), replica.last_used});
  EndYouths();
}

uint64_t RecencyPolicy::WrittenBy(Time time) const {
  const auto later = std::ranges::upper_bound(written_by_, std::pair(time, UINT64_MAX));
  return later == written_by_.begin() ? 0 : std::prev(later)->second;
}

uint64_t RecencyPolicy::Lead(const Replica& replica) const {
  if (replica.followers == 0) return 0;
  return ShareOf(capacity_, kLeadPerDoubling * std::log2(1 + std::min(replica.followers, kMaxFollowers)));
}

bool RecencyPolicy::IsYoung(uint64_t used_at) const {
  return written_ - used_at <= ShareOf(capacity_, kMinYouth);
}

// Those that are left over are still first among the young.
void RecencyPolicy::EndYouths() {
  auto eldest = all_.lower_bound(Place{.young_since = 1});
  for (int i = 0; i < kMaxStepsPerCall && eldest != all_.end() && !IsYoung(eldest->place.young_since); ++i) {
    Entry& entry = *eldest++;
    Move(entry, {.rank = entry.place.rank, .when = entry.place.when});
  }
}

void RecencyPolicy::Remove(Replica& replica) {
  SetSpare(replica, false);
  auto& entry = replica.policy_state<Entry>();
  all_.erase(all_.iterator_to(entry));
  entry.~Entry();
  const auto group = groups_.find(replica.mark());
  if (--group->second.entries == 0) groups_.erase(group);
}

void RecencyPolicy::Read(Replica& replica, Time now) {
  auto& entry = replica.policy_state<Entry>();
  oldest_read_ = std::max(oldest_read_, written_ - entry.used_at());
  Requeue(entry, now);
  RequeueSpare(entry, now);
}

// This counts as a use, though not one that makes a spare young again.
void RecencyPolicy::Touch(Replica& replica, Time now) { Requeue(replica.policy_state<Entry>(), now); }

void RecencyPolicy::SetSpare(Replica& replica, bool spare) {
  auto& entry = replica.policy_state<Entry>();
  if (spare == entry.spare()) return;
  const size_t pages = replica.pages;
  if (entry.used_at() < counted_before_) counted_pages_ += spare ? pages : -pages;
  if (!spare) return void(spares_.erase(spares_.iterator_to(entry)));
  entry.spare_place.second = replica.last_used;
  spares_.insert(spares_.end(), entry);
  SparePlace& first = groups_.at(replica.mark()).first_spare;
  first = std::min(first, entry.spare_place);
}

void RecencyPolicy::Insert(Entry& entry, Place place) {
  entry.place = place;
  all_.empty() || all_.rbegin()->place <= place ? all_.push_back(entry) : void(all_.insert(entry));
  NoteKind(entry.replica());
}

void RecencyPolicy::NoteKind(Replica& replica) {
  for (Group* group : {&groups_.at(replica.mark()), &whole_}) {
    for (Place& first : group->first) first = std::min(first, replica.policy_state<Entry>().place);
  }
}

void RecencyPolicy::Move(Entry& entry, Place place) {
  all_.erase(all_.iterator_to(entry));
  Insert(entry, place);
}

void RecencyPolicy::Requeue(Entry& entry, Time now) {
  Move(entry, {.young_since = written_, .rank = written_ + Lead(entry.replica()), .when = now});
}

void RecencyPolicy::RequeueSpare(Entry& entry, Time now) {
  const bool spare = entry.spare();
  SetSpare(entry.replica(), false);
  entry.spare_place = {written_, now};
  if (spare) spares_.insert(spares_.end(), entry);
}

uint64_t RecencyPolicy::FrontRank() const { return std::max(all_.begin()->place.rank, giving_way_at_); }

uint64_t RecencyPolicy::PagesAhead(const Replica& replica) const {
  const uint64_t rank = replica.policy_state<Entry>().place.rank;
  return rank - std::min(rank, FrontRank());
}

// It looks only at the spares that have become old, or young again, since the last call.
size_t RecencyPolicy::PagesOfOldSpares() {
  if (spares_.empty()) return 0;
  const uint64_t old_before = written_ - std::min(written_, YouthOfSpares());
  if (old_before == counted_before_) return counted_pages_;
  auto next = spares_.lower_bound(SparePlace{counted_before_, kLongAgo});
  // It can stop short only between spares of different ages.
  for (int steps = 0; next != spares_.end() && next->used_at() < old_before; ++next, ++steps) {
    if (steps >= kMaxStepsPerCall && next->used_at() >= counted_before_) return counted_pages_;
    counted_pages_ += next->replica().pages;
    counted_before_ = next->used_at() + 1;
  }
  for (int steps = 0; next != spares_.begin() && std::prev(next)->used_at() >= old_before; ++steps) {
    --next;
    if (steps >= kMaxStepsPerCall && next->used_at() < counted_before_) return counted_pages_;
    counted_pages_ -= next->replica().pages;
    counted_before_ = next->used_at();
  }
  counted_before_ = old_before;
  return counted_pages_;
}

// Shedding a spare makes room for an older object, and risks the reads of a younger one. If the oldest third
// of what the node holds is never read, that is a bad trade, so spares stay for as long as reads still come.
uint64_t RecencyPolicy::YouthOfSpares() const {
  const uint64_t least = ShareOf(capacity_, kMinYouth);
  const uint64_t oldest_read = std::max(oldest_read_, oldest_read_before_);
  const uint64_t oldest_held = written_ - std::min(written_, FrontRank());
  return oldest_read > oldest_held * 2 / 3 ? least : std::max(least, oldest_read + oldest_read / 10);
}

// Here and below, a replica that is passed over goes to the back, so that it is not looked at for every page.
EvictionPolicy::Choice RecencyPolicy::ChooseSpare(const Search& search) {
  if (search.mark && !groups_.contains(*search.mark)) return {};
  Group* group = search.mark ? &groups_.at(*search.mark) : nullptr;
  const SparePlace began = group != nullptr ? group->first_spare : SparePlace();
  auto next = group != nullptr ? spares_.lower_bound(began) : spares_.begin();
  for (int steps = 0; next != spares_.end() && written_ - next->used_at() > YouthOfSpares(); ++steps) {
    if (group != nullptr) group->first_spare = next->spare_place;
    if (steps >= kMaxStepsPerCall && (group == nullptr || group->first_spare != began))
      return {.unfinished = true};
    Entry& entry = *next++;
    Replica& replica = entry.replica();
    if (group != nullptr && replica.mark() != search.mark) continue;
    if (!search.IsBeingRead(replica) && !search.must_stay(replica)) return {&replica};
    RequeueSpare(entry, search.now);
  }
  return {};
}

// Replicas that were passed over during their reads lie behind those that were put meanwhile.
Replica& RecencyPolicy::OlderInPlaceOf(Entry& idle, const Search& search) {
  Replica* oldest = &idle.replica();
  if (search.in_place_of_oldest || search.now - oldest->last_used >= kJustUsed) return *oldest;
  auto next = all_.iterator_to(idle);
  for (int steps = 0; steps < kLookAhead && next != all_.end(); ++steps) {
    Replica& replica = next++->replica();
    if (!search.Wants(replica) || search.must_stay(replica)) continue;
    if (replica.followers > idle.replica().followers) continue;  // It has its lead for a reason.
    if (replica.last_used < oldest->last_used && !search.IsBeingRead(replica)) oldest = &replica;
  }
  return *oldest;
}

EvictionPolicy::Choice RecencyPolicy::ChooseVictim(const Search& search) {
  if (search.mark && !groups_.contains(*search.mark)) return {};
  Group* group = search.mark ? &groups_.at(*search.mark) : nullptr;
  const bool among_all = group == nullptr && search.kind == Kind::kAny;
  Place& first = (group != nullptr ? *group : whole_).first.at(static_cast<size_t>(search.kind));
  const Place began = first;
  Choice coldest;  // Readers must not be able to keep writers out, so it goes if all are being read.
  double fewest_reads = INFINITY;
  std::vector<Entry*> passed_over;
  int steps = 0;
  for (auto next = all_.lower_bound(began); next != all_.end(); ++next, ++steps) {
    Replica& replica = next->replica();
    if (!among_all && passed_over.empty()) {
      first = next->place;
      if (steps >= kMaxStepsPerCall && first != began) return {.unfinished = true};
    }
    if (!search.Wants(replica)) continue;
    const double reads = search.must_stay(replica) ? INFINITY : replica.RecentReads(search.now);
    const bool idle = reads < INFINITY && !search.IsBeingRead(replica);
    if (idle || reads < fewest_reads) coldest = {&replica}, fewest_reads = reads;
    if (idle) {
      coldest = {&OlderInPlaceOf(*next, search)};
      break;
    }
    passed_over.push_back(&*next);
    if (group != nullptr && passed_over.size() == group->entries) break;
  }
  if (among_all) giving_way_at_ = 0;
  if (search.in_place_of_oldest && coldest.replica != nullptr)
    giving_way_at_ = coldest.replica->policy_state<Entry>().place.rank;
  for (Entry* entry : passed_over) Requeue(*entry, search.now);
  return coldest;
}

}  // namespace rangewell::storage
