#include "meta/views/grants.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace rangewell::meta {
namespace {

constexpr size_t kWitnesses = 3;
constexpr size_t kMaxDoubts = 64;  // A node shows its mark again with every heartbeat.
constexpr Duration kWantFloorFor = 2 * kHeartbeatInterval;

void Merge(const ViewLog::Run& run, Grants::Record& record) {
  record.place = std::max(record.place, run.stay != 0 ? Grants::kMember : Grants::kAbsent);
  record.absent_since = std::max(record.absent_since, run.absent_since);
  record.on_roster_since = run.on_roster_since;
  record.as_nameless = run.as_nameless;
  record.may_have_lapsed = run.may_have_lapsed;
  record.resigned = run.stay == 0 && run.farewell.has_value();
}

wire::Farewell FarewellOf(const NodeInfo& node) {
  if (node.farewell == NodeInfo::kNone) return wire::RESTARTS;
  return node.farewell == NodeInfo::kGoodbye ? wire::GOODBYE : wire::LEFT_DISKS;
}

}  // namespace

void Grants::Follow() {
  bool changed = TakeLatest();
  ResolveDoubts();
  if (gathered_since_ != membership_.listening_since() && HasGathered())
    gathered_since_ = membership_.listening_since();
  Settle();
  changed |= Count();
  Announce(changed);
  AskWitnesses();
}

bool Grants::TakeLatest() {
  const ViewLogPtr& read = membership_.views().latest();
  if (read == latest_) return false;
  if (!read || !latest_ || read->generation().id() != latest_->generation().id()) {
    unsettled_.clear();
    settled_ = counted_ = nullptr;
  }
  latest_ = read;
  leavers_.clear();
  if (!latest_) return true;
  unsettled_.push_back(latest_);
  for (const NodeInfo& node : roster_.nodes()) {
    if (loop_.Now() < node.leased_until && !latest_->latest().HasMember(node.name_hash))
      leavers_.push_back(node.id);
  }
  return true;
}

bool Grants::MayAct() const {
  const Time since = membership_.listening_since();
  return !membership_.halted() && doubts_.empty() &&
         (gathered_since_ == since || loop_.Now() >= since + kGatherNodesFor);
}

// Nodes that know better than the ledger get time to dial. But another server on this ledger has given them
// that time, or this one had before it dozed, and the nodes that were found then are the members.
bool Grants::HasGathered() const {
  const Time since = membership_.listening_since();
  if (loop_.Now() >= since + kGatherNodesFor) return true;
  if (!latest_ || !(membership_.vouched() || membership_.only_dozed())) return false;
  const RunHashes& members = latest_->latest().members;
  return !members.empty() && std::ranges::all_of(members, [&](RunHash run) {
    const NodeInfo* node = roster_.FindRun(run);
    // What it reads just after a pause may have waited throughout. But no pause is as short as a heartbeat.
    return node != nullptr && node->up() &&
           (node->connected_at + kHeartbeatInterval >= since ||
            node->heartbeat_at > since + kRenewalInterval);
  });
}

// That server may only be behind, so it takes a read that began later to show that the ledger is.
void Grants::ResolveDoubts() {
  const auto unfounded = [&](const Doubt& doubt) {
    return membership_.halted() || doubt.generation != membership_.map().generation().id() ||
           (latest_ && latest_->Has(doubt.mark));
  };
  if (membership_.map().shards().empty()) return;
  std::erase_if(doubts_, unfounded);
  if (doubts_.empty() || membership_.views().current_at() <= doubts_.front().raised) return;
  const Doubt doubt = std::exchange(doubts_, {}).front();
  hooks_.on_refuted();
  const std::string lack =
      fmt::format("the log of views lacks entries that the node {} has seen", doubt.node);
  const bool forked = latest_ && doubt.mark.index() <= latest_->number();
  membership_.HaltPool(forked ? fmt::format("{}: {}", Halt::kForked, lack) : lack);
}

void Grants::Settle() {
  while (!unsettled_.empty() && unsettled_.front()->number() <= membership_.read_by_all()) {
    settled_ = std::move(unsettled_.front());
    unsettled_.pop_front();
    witnesses_due_.clear();
  }
}

bool Grants::IsWitness(const NodeInfo& node) const {
  const wire::Position& mark = node.heartbeat.mark();
  return node.up() && mark.index() >= settled_->number() && latest_->Has(mark);
}

// One witness is a member of the view that counted before, if any is in touch. A roll call asks for those.
bool Grants::Count() {
  if (counted_ == settled_) return false;
  const View& before = (counted_ ? counted_ : settled_)->latest();
  const size_t needed = std::clamp<size_t>(roster_.count_up(), 1, kWitnesses);
  size_t witnesses = 0;
  bool member_is_up = false;
  bool member_has_it = false;
  for (const NodeInfo& node : roster_.up()) {
    const bool witness = IsWitness(node);
    witnesses += witness ? 1 : 0;
    if (!member_has_it && (witness || !member_is_up) && before.HasMember(node.name_hash)) {
      member_is_up = true;
      member_has_it = witness;
    }
    if (witnesses >= needed && member_has_it) break;
  }
  if (witnesses < needed || member_is_up != member_has_it) return false;
  counted_ = settled_;
  witnesses_due_.clear();
  return true;
}

// The others get the mark with their next heartbeat. Each call asks a few more, in case these are slow.
void Grants::AskWitnesses() {
  if (counted_ == settled_ || !MayAct() || roster_.count_up() == 0) return;
  const View& before = (counted_ ? counted_ : settled_)->latest();
  const size_t count = roster_.count_up();
  size_t asked = 0;
  bool member_asked = false;
  for (size_t i = 0, first = loop_.Random() % count; i < count && (asked < kWitnesses || !member_asked);
       ++i) {
    const NodeInfo& node = roster_.up().Nth(first + i);
    if (IsWitness(node)) continue;
    const bool member = before.HasMember(node.name_hash);
    if (asked >= kWitnesses && !member) continue;
    ++asked;
    member_asked |= member;
    witnesses_due_.insert(node.id);
    hooks_.answer_soon(node.id);
  }
}

void Grants::Recount() {
  std::vector<Record> records(roster_.id_limit());
  Record nameless;
  for (const ViewLog* log : {counted_.get(), latest_.get()}) {
    if (log == nullptr) continue;
    for (const auto& [hash, run] : log->roster()) {
      const NodeInfo* node = roster_.FindRun(hash);
      if (node == nullptr && hash != kNameless)
        node = roster_.Enrol(run.name.address(), run.name.incarnation(), /*logged=*/true);
      RW_CHECK(node != nullptr || hash == kNameless);
      records.resize(roster_.id_limit());
      Record& record = hash == kNameless ? nameless : records[node->id];
      Merge(run, record);
      if (log != latest_.get()) continue;
      record.stay = run.stay;
      record.in_latest_view = log->latest().HasMember(hash);
    }
  }
  records_.resize(records.size());
  changes_ += records != records_ || nameless != nameless_ ? 1 : 0;
  records_ = std::move(records);
  nameless_ = nameless;
}

const Grants::Record& Grants::RecordOf(NodeId node) const {
  static const Record stranger;
  return node < records_.size() ? records_[node] : stranger;
}

void Grants::Announce(bool entries_changed) {
  if (entries_changed) Recount();
  const bool acts = MayAct();
  const bool grants = MayGrant();
  const bool began_to_grant = !std::exchange(granted_, grants) && grants;
  if (std::exchange(acted_, acts) != acts || entries_changed) hooks_.on_change();
  if (!grants || !(entries_changed || began_to_grant)) return;
  for (const NodeInfo& node : roster_.nodes()) {
    const uint64_t stay = node.up() ? StayOf(node) : 0;
    if (stay != 0 && stay != node.offered_stay) hooks_.answer_soon(node.id);
  }
}

bool Grants::MayGrant() const {
  return counted_ && latest_ == membership_.views().latest() && membership_.confirmed() && MayAct() &&
         latest_->latest().Names(membership_.id()) && !membership_.may_have_left();
}

uint64_t Grants::StayOf(const NodeInfo& node) const {
  const Record& record = RecordOf(node.id);
  const bool due = record.in_latest_view && record.stay > node.heartbeat.given_up();
  return due && MayGrant() && record.stay <= counted_->number() ? record.stay : 0;
}

void Grants::WantFloor() {
  const bool is_news = loop_.Now() >= std::exchange(wants_floor_until_, loop_.Now() + kWantFloorFor);
  if (is_news) membership_.RenewSoon();
}

void Grants::TakeHeartbeat(const NodeInfo& node) {
  if (StayGivenUpBy(node) != 0) membership_.RenewSoon();
  const wire::NodeHeartbeat& heartbeat = node.heartbeat;
  if (!heartbeat.has_mark() || membership_.halted()) return;
  if (!latest_ || !latest_->Has(heartbeat.mark())) return Suspect(node);
  if (counted_ != settled_ && IsWitness(node) && Count()) Announce(/*entries_changed=*/true);
}

void Grants::Suspect(const NodeInfo& node) {
  const wire::Position& mark = node.heartbeat.mark();
  const auto same = [&](const Doubt& doubt) {
    return doubt.mark.term() == mark.term() && doubt.mark.index() == mark.index();
  };
  if (doubts_.size() == kMaxDoubts || std::ranges::any_of(doubts_, same)) return;
  doubts_.push_back({mark, node.heartbeat.generation().id(), node.address(), loop_.Now()});
  Announce(/*entries_changed=*/false);
  membership_.PollNow();
}

void Grants::NodeDown() {
  if (Count()) Announce(/*entries_changed=*/true);
}

void Grants::FillHeartbeat(NodeInfo& node, wire::MetaHeartbeat& heartbeat) {
  if (settled_ && MayAct() && node.heartbeat.mark().index() < settled_->number()) {
    *heartbeat.mutable_mark() = settled_->MarkFor(node.name_hash);
    heartbeat.set_wants_answer(witnesses_due_.erase(node.id) > 0);
  }
  node.offered_stay = StayOf(node);
  if (node.offered_stay == 0) return;
  wire::Grant& grant = *heartbeat.mutable_grant();
  grant.set_stay(node.offered_stay);
  grant.set_on_roster_since(records_[node.id].on_roster_since);
  grant.set_as_nameless(records_[node.id].as_nameless);
  grant.set_may_have_lapsed(records_[node.id].may_have_lapsed);
  grant.set_under(counted_->number());
  node.granted = node.heartbeat_at;
  node.leased_until = std::max(node.leased_until, node.heartbeat_at + kLeaseWait);
}

// A run that has ended takes no lease of any stay. One that has said goodbye is to leave the roster too.
uint64_t Grants::StayGivenUpBy(const NodeInfo& node) const {
  const Record& record = RecordOf(node.id);
  if (node.farewell == NodeInfo::kNone) return node.heartbeat.given_up() == record.stay ? record.stay : 0;
  if (record.stay != 0 || node.farewell == NodeInfo::kLeftDisks) return record.stay;
  return record.place != kStranger ? record.absent_since : 0;
}

void Grants::Describe(wire::MemberRenewal& renewal) {
  if (TakeLatest()) Announce(/*entries_changed=*/true);
  const Time now = loop_.Now();
  std::erase_if(leavers_, [&](NodeId node) { return now >= roster_[node].leased_until; });
  for (const NodeId node : leavers_) renewal.add_leased(roster_[node].name_hash);
  for (const NodeInfo& node : roster_.nodes()) {
    if (node.stuck) renewal.add_stuck(node.name_hash);
    const uint64_t stay = StayGivenUpBy(node);
    if (stay == 0) continue;
    wire::MemberRenewal::Resignation& resignation = *renewal.add_given_up();
    resignation.set_run(node.name_hash);
    resignation.set_stay(stay);
    resignation.set_farewell(FarewellOf(node));
  }
  renewal.set_wants_floor(now < wants_floor_until_);
  renewal.set_acts(MayAct());
}

}  // namespace rangewell::meta
