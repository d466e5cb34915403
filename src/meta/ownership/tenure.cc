#include "meta/ownership/tenure.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "meta/log/earlier_formats.h"
#include "wire/generation.h"

namespace rangewell::meta {
namespace {

constexpr size_t kWitnesses = 3;
constexpr Duration kLookAgainAfter = 50ms;

bool IsOnlyFromDisk(const wire::ShardReport& report) {
  return report.from_disk() && !report.has_memory_synced();
}

}  // namespace

Tenure::Tenure(Services& services, uint32_t shard, uint64_t least_epoch, OnMoves on_moves)
    : services_(services),
      on_moves_(std::move(on_moves)),
      log_(services, shard, [this] { more_witnesses_at_ = kLongAgo, AdvanceSoon(); }),
      timer_(services.loop.NewTimer()) {
  // An earlier tenure's last entry may still be on its way.
  services_.writer.WhenWritten(lifetime_.Guard([this, shard, least_epoch] {
    services_.reader.Read(shard, lifetime_.Guard([this, least_epoch](LogReader::Found found) {
      LogRead(std::move(found), least_epoch);
    }));
  }));
}

void Tenure::LogRead(LogReader::Found found, uint64_t least_epoch) {
  const wire::PoolMap& map = services_.membership.map();
  if (!found && map.shards(static_cast<int>(shard())).logged())
    return services_.membership.HaltPool(fmt::format("the log of shard {} is missing or damaged", shard()));
  found_ = std::move(found);
  const uint64_t logged = found_ ? found_->position().epoch() : wire::StartOf(map.generation()).epoch;
  log_.SetEpoch(std::max(least_epoch, logged + 1));
  phase_ = Phase::kAttaching;
  AdvanceSoon();
}

Stamp Tenure::NextStamp() {
  ++last_stamp_.time;
  return last_stamp_ = std::max(last_stamp_, StampAt(epoch(), services_.loop.Now()));
}

bool Tenure::NamesStandby(uint64_t member) const {
  return log_.counted().head.standby() == member && log_.draft().head.standby() == member;
}

void Tenure::FollowViews() {
  places_.FollowViews();
  AdvanceSoon();
}

bool Tenure::FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat) {
  return phase_ == Phase::kReading || attachments_.FillHeartbeat(node, open(), heartbeat);
}

bool Tenure::TakeReport(const NodeInfo& node, const wire::ShardReport& report) {
  Attachment& attachment = attachments_[node.id];
  if (report.term() != term() || attachment.state == Attachment::kDetached) return true;
  const auto label = report.has_label() ? std::optional(wire::StampOf(report.label())) : std::nullopt;
  switch (report.kind()) {
    case wire::ShardReport::SUPERSEDED:
      return false;
    case wire::ShardReport::CLAIMED:
      attachments_.Move(node.id, Attachment::kDetached);
      return true;
    case wire::ShardReport::LAPSED:
      Detach(node.id);
      services_.heartbeat_soon(node.id);
      return true;
    case wire::ShardReport::ATTACHED:
      if (attachment.state != Attachment::kAsked) return true;
      attachments_.Move(node.id, Attachment::kReported);
      attachment.has_reported = true;
      attachment.current = report.current();
      attachment.synced = wire::StampOf(report.synced());
      attachment.has_prepared = report.has_prepared();
      attachment.from_disk = report.from_disk();
      if (report.has_memory_synced()) attachment.memory_synced = wire::StampOf(report.memory_synced());
      attachment.label = label;
      attachment.empty = report.empty();
      attachment.emptied_in = report.emptied_in();
      if (phase_ == Phase::kAttaching) {
        reports_[node.id] = report;
        break;
      }
      if (!log_.draft().Has(report.mark().position())) return false;
      Admit(node, report);
      services_.heartbeat_soon(node.id);
      break;
    default:
      attachment.label = label;
      attachment.emptied_in = std::max(attachment.emptied_in, report.emptied_in());
      attachment.mark_held = report.mark_held();
      attachment.current = attachment.state >= Attachment::kReported && report.current();
      if (!log_.awaits_witnesses()) return true;
  }
  AdvanceSoon();
  return true;
}

void Tenure::Admit(const NodeInfo& node, const wire::ShardReport& report) {
  if (checkpoints_.Admit(node) || !(report.current() || report.empty())) {
    attachments_[node.id].awaits_log = true;
    admitted_.emplace_back(node.id, attachments_[node.id].serial);
  }
  if (report.empty()) return NoteKnown(node.id);
  // No label vouches for what an operator has kept, so it may have any key until it has been listed.
  if (report.kept_by_order()) {
    index_->SetKnown(node.id, false);
    return services_.feed.NoteKnown(shard(), node.id, false);
  }
  if (!IsOnlyFromDisk(report)) return;
  // Changes leave tombstones for it, on the roster or not. If its address has been silent for a lease, or
  // the index has listed an earlier run there, what that lacks has been a miss already, and no call need
  // wait for its inventory.
  const auto was_listed = [&](const NodeInfo& run) {
    return index_->Knows(run.id) && places_.PlaceOf(run.id) != Places::kStranger;
  };
  const auto is_awaited = [&](const NodeInfo& run) {
    return places_.PlaceOf(run.id) == Places::kMember || places_.HasResigned(run.id);
  };
  const bool was_silent = node.was_long_unheard && services_.loop.Now() >= places_.began() + kLeaseWait &&
                          !services_.roster.AnyRunAt(node.address(), is_awaited);
  if (was_silent || services_.roster.AnyRunAt(node.address(), was_listed)) NoteKnown(node.id);
}

// A node's drives must be named, and the log have a checkpoint, by the time that they have objects. And it
// must not drop a version for a put whose tombstone may never land. No further put passes it by once it has
// reported.
void Tenure::LetAdmittedList() {
  if (admitted_.empty()) return;
  log_.WhenCounted([this, admitted = std::exchange(admitted_, {})] {
    for (const auto& [node, serial] : admitted) {
      if (attachments_[node].serial != serial) continue;
      attachments_[node].awaits_log = false;
      services_.heartbeat_soon(node);
    }
  });
}

void Tenure::NoteKnown(NodeId node) {
  attachments_[node].broken_off = 0;
  index_->SetKnown(node, true);
  services_.feed.NoteKnown(shard(), node, true);
}

void Tenure::EndInventory(NodeId node) {
  attachments_.Move(node, Attachment::kSynced);
  attachments_[node].synced_in = attachments_[node].listed_in;
  attachments_[node].listed = services_.loop.Now();
  NoteKnown(node);
  services_.heartbeat_soon(node);
  if (attachments_[node].from_disk) AdvanceSoon();
}

void Tenure::EndTrial(NodeId node) {
  Attachment& attachment = attachments_[node];
  if (!std::exchange(attachment.on_trial, false)) return;
  attachment.broken_off = 0;
  services_.heartbeat_soon(node);
  AdvanceSoon();
}

void Tenure::NodeDown(NodeId node) {
  if (open() && !index_->Knows(node) && attachments_.StateOf(node) != Attachment::kDetached) {
    // Unless most others have got through, the fault may well be this server's.
    const bool alone = 2 * attachments_.CountFrom(Attachment::kSynced) > services_.roster.count_up();
    attachments_[node].broken_off += alone ? 1 : 0;
  }
  Detach(node);
}

void Tenure::Detach(NodeId node) {
  attachments_.Move(node, Attachment::kDetached);
  reports_.erase(node);
  AdvanceSoon();
}

bool Tenure::IsOverdue(NodeId node) {
  const Attachment& attachment = attachments_[node];
  return attachment.state == Attachment::kAsked && services_.loop.Now() > attachment.asked + kSilenceLimit;
}

void Tenure::AdvanceSoon(Duration delay) {
  const Time when = services_.loop.Now() + delay;
  if (when >= advance_at_) return;
  advance_at_ = when;
  timer_->Set(when, [this] { Advance(); });
}

void Tenure::Advance() {
  advance_at_ = kNever;
  if (!services_.membership.confirmed() || phase_ == Phase::kReading) return;
  if (!open()) attachments_.Prompt(Attachment::kDetached);
  if (phase_ == Phase::kAttaching && HeardEveryone()) TakeOver();
  if (services_.membership.halted()) return;
  if (log_.needs_an_entry() && attachments_.CountFrom(Attachment::kReported) > 0) log_.Amend();
  if (log_.awaits_witnesses()) GatherWitnesses();
  if (open()) {
    standby_.Advance();
    Trim();
    if (const Places::Moves moves = places_.Advance(); moves.nameless || !moves.nodes.empty())
      on_moves_(moves);
    checkpoints_.Advance();
    LetAdmittedList();
  }
  AdvanceSoon(!open() || log_.awaits_witnesses() ? kLookAgainAfter : kHeartbeatInterval);
}

// The base stays a lease behind, so that it passes no node that is in touch.
void Tenure::Trim() {
  const Time before = services_.loop.Now() - kLeaseWait;
  if (before < places_.began()) return;
  const LogState& log = log_.draft();
  Stamp limit = StampAt(epoch(), before);
  if (tombstones_.BaseToFit(limit) > log.base()) {
    for (const Attachment& attachment : attachments_.all()) {
      if (attachment.state == Attachment::kListing && (!attachment.current || attachment.from_disk))
        limit = std::min(limit, attachment.synced);
    }
  }
  if (const Stamp base = tombstones_.BaseToFit(limit); base > log.base()) log_.Amend().RaiseBase(base);
  tombstones_.DropUpToBase();
  if (HasNeedlessRoster(log)) DropRoster(log_.Amend());
}

// A server to which no node has come may have an old ledger.
bool Tenure::HeardEveryone() const {
  return attachments_.AllAre(Attachment::kReported) && !services_.membership.unproven();
}

bool Tenure::IsWholeFor(const Index* index, const LogState& log) const {
  const uint64_t last_term = log.position().term();
  if (index == nullptr || last_term == 0 || std::ranges::count(index->terms, last_term) == 0) return false;
  return index->own || log.head.standby() == services_.membership.id();
}

void Tenure::TakeOver() {
  LogState log = found_ ? *found_ : LogState::FirstOf(services_.membership.map().generation());
  for (const auto& [node, report] : reports_) {
    if (log.Has(report.mark().position())) continue;
    const std::string lack = fmt::format("the log of shard {} lacks entries that the node {} has seen",
                                         shard(), services_.roster[node].address());
    const bool is_only_behind = LogState::Of(report.mark()).Has(log.position());
    return services_.membership.HaltPool(is_only_behind ? lack : fmt::format("{}: {}", Halt::kForked, lack));
  }
  // Nodes that know better than the log get time to dial.
  if (!services_.grants.MayAct() || services_.grants.counted() == nullptr) return;

  const std::shared_ptr<Index>& earlier = services_.standby.IndexOf(shard());
  const bool warm = IsWholeFor(earlier.get(), log);
  index_ = warm ? earlier : std::make_shared<Index>(services_.open_entries);
  index_->terms = {warm ? log.position().term() : 0, term()};
  index_->own = true;
  services_.feed.Offer(shard(), index_, term());
  services_.stats.cold_takeovers += found_ && !warm ? 1 : 0;

  phase_ = Phase::kOpening;
  const auto has_reported = [&](const NodeInfo& node) {
    return reports_.contains(node.id) && services_.grants.latest()->Find(node.name_hash) != nullptr;
  };
  const bool all_present = std::ranges::count_if(services_.roster.nodes(), has_reported) ==
                           std::ssize(services_.grants.latest()->roster());
  log_.Begin(std::move(log), all_present, [this] {
    phase_ = Phase::kOpen;
    attachments_.Prompt(Attachment::kReported);
    services_.membership.NoteLogged(shard());
  });
  tombstones_.Load(/*leftovers=*/!found_ && services_.membership.map().generation().number() > 0,
                   [this] { attachments_.Prompt(Attachment::kReported); });
  places_.Begin();
  for (const auto& [node, report] : std::exchange(reports_, {})) Admit(services_.roster[node], report);
  found_ = {};
}

// The other nodes get the mark of an epoch's first entry when they are asked for their inventories.
void Tenure::GatherWitnesses() {
  const Time now = services_.loop.Now();
  const bool ask = now >= more_witnesses_at_;
  if (ask) more_witnesses_at_ = now + kLookAgainAfter;
  if (attachments_.GatherWitnesses(kWitnesses, ask ? kWitnesses : 0) && (open() || HeardEveryone()))
    log_.Count(attachments_.HasWitness());
}

}  // namespace rangewell::meta
