#include "meta/ownership/tenure.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "wire/generation.h"

namespace rangewell::meta {
namespace {

constexpr size_t kWitnesses = 3;
constexpr Duration kLookAgainAfter = 50ms;

bool IsOnlyFromDisk(const wire::ShardReport& report) {
  return report.from_disk() && !report.has_memory_synced();
}

Stamp MemorySyncedOf(const wire::ShardReport& report) {
  return wire::StampOf(report.has_memory_synced() ? report.memory_synced() : report.synced());
}

}  // namespace

Tenure::Tenure(Services& services, uint32_t shard, uint64_t least_epoch, io::Callback on_places_changed)
    : services_(services),
      on_places_changed_(std::move(on_places_changed)),
      log_(services, shard, [this] { EntryLanded(); }),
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
  log_.SetEpoch(std::max({least_epoch, logged + 1, services_.polls.EpochOf(shard()) + 1}));
  phase_ = Phase::kAttaching;
  AdvanceSoon();
}

Stamp Tenure::NextStamp() {
  ++last_stamp_.time;
  return last_stamp_ = std::max(last_stamp_, StampAt(epoch(), services_.loop.Now()));
}

bool Tenure::NamesStandby(uint64_t member) const {
  return std::ranges::all_of(std::array{&log_.counted(), &log_.draft()}, [&](const LogState* log) {
    const wire::View* view = log_.CurrentView(*log);
    return view != nullptr && std::ranges::count(view->servers(), member, &wire::View::Server::id) > 0;
  });
}

void Tenure::FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat) {
  if (phase_ != Phase::kReading) attachments_.FillHeartbeat(node, open(), heartbeat);
}

bool Tenure::TakeReport(const NodeInfo& node, const wire::ShardReport& report) {
  Attachment& attachment = attachments_[node.id];
  if (report.term() != term() || attachment.state == Attachment::kDetached) return true;
  const auto label = report.has_label() ? std::optional(wire::StampOf(report.label())) : std::nullopt;
  switch (report.kind()) {
    case wire::ShardReport::SUPERSEDED:
      return false;
    case wire::ShardReport::CLAIMED:
      attachment.state = Attachment::kDetached;
      return true;
    case wire::ShardReport::ATTACHED:
      if (attachment.state != Attachment::kAsked) return true;
      attachment.state = Attachment::kReported;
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
      if (!log_.draft().Contains(report.mark())) return false;
      Admit(node, report);
      services_.heartbeat_soon(node.id);
      break;
    default:
      attachment.label = label;
      attachment.emptied_in = std::max(attachment.emptied_in, report.emptied_in());
      attachment.mark_held = report.mark_held();
      attachment.leased = attachment.state >= Attachment::kReported && report.view_held() != 0;
      attachment.view_held = std::max(attachment.view_held, report.view_held());
      if (!log_.awaits_witnesses()) return true;
  }
  AdvanceSoon();
  return true;
}

void Tenure::Admit(const NodeInfo& node, const wire::ShardReport& report) {
  checkpoints_.Admit(node);
  if (report.empty()) return NoteKnown(node.id);
  if (IsOnlyFromDisk(report)) {
    // Changes leave tombstones for it, on the roster or not. If its address has been silent for a lease, or
    // the index has listed an earlier run there, what that lacks has been a miss already, and no call need
    // wait for its inventory.
    const auto was_listed = [&](const NodeInfo& run) {
      return index_->Knows(run.id) && views_.PlaceOf(run.id) != Views::kStranger;
    };
    const auto is_awaited = [&](const NodeInfo& run) {
      return views_.PlaceOf(run.id) == Views::kMember || views_.HasResigned(run.id);
    };
    const bool was_silent = node.was_long_unheard && services_.loop.Now() >= views_.began() + kLeaseWait &&
                            !services_.roster.AnyRunAt(node.address(), is_awaited);
    if (was_silent || services_.roster.AnyRunAt(node.address(), was_listed)) NoteKnown(node.id);
    return;
  }
  // One that is behind the base keeps only what has a receipt, on the roster or not.
  const bool by_receipts = tombstones_.receipts().any() && MemorySyncedOf(report) < log_.counted().base();
  if (!by_receipts && !report.kept_by_order() && !views_.IsOnRoster(node, MemorySyncedOf(report)))
    attachments_[node.id].state = Attachment::kToReset;
}

void Tenure::NoteKnown(NodeId node) {
  attachments_[node].broken_off = 0;
  index_->SetKnown(node, true);
  services_.feed.NoteKnown(shard(), node, true);
}

void Tenure::EndInventory(NodeId node) {
  attachments_[node].state = Attachment::kSynced;
  attachments_[node].listed = services_.loop.Now();
  NoteKnown(node);
  services_.heartbeat_soon(node);
  if (attachments_[node].from_disk) views_.NoteSuccessorListed();
}

void Tenure::EndTrial(NodeId node) {
  Attachment& attachment = attachments_[node];
  if (!std::exchange(attachment.on_trial, false)) return;
  attachment.broken_off = 0;
  AdvanceSoon();
}

void Tenure::NodeDown(NodeId node) {
  if (open() && !index_->Knows(node) && attachments_.StateOf(node) != Attachment::kDetached) {
    // Unless most others have got through, the fault may well be this server's.
    const bool alone = 2 * attachments_.CountFrom(Attachment::kSynced) > services_.roster.count_up();
    attachments_[node].broken_off += alone ? 1 : 0;
  }
  attachments_[node].state = Attachment::kDetached;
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
  if (open()) checkpoints_.Advance();
  const bool waiting = !open() || views_.Advance() || log_.awaits_witnesses();
  if (open() && std::exchange(places_changes_, views_.changes()) != views_.changes()) on_places_changed_();
  AdvanceSoon(waiting ? kLookAgainAfter : kHeartbeatInterval);
}

// A server to which no node has come may have an old ledger.
bool Tenure::HeardEveryone() const {
  return attachments_.AllAre(Attachment::kReported) && !services_.membership.unproven();
}

bool Tenure::IsWholeFor(const Index* index, const LogState& log) const {
  const uint64_t last_term = log.position().term();
  if (index == nullptr || last_term == 0 || std::ranges::count(index->terms, last_term) == 0) return false;
  if (index->own) return true;
  const auto& views = log.head.views();
  return !views.empty() && views.rbegin()->id().term() == last_term &&
         std::ranges::count(views.rbegin()->servers(), services_.membership.id(), &wire::View::Server::id) >
             0;
}

void Tenure::TakeOver() {
  LogState log = found_ ? *found_ : LogState::FirstOf(services_.membership.map().generation());
  for (const auto& [node, report] : reports_) {
    if (log.Contains(report.mark())) continue;
    const std::string lack = fmt::format("the log of shard {} lacks entries that the node {} has seen",
                                         shard(), services_.roster[node].address());
    const bool is_only_behind = LogState::Of(report.mark()).Has(log.position());
    return services_.membership.HaltPool(is_only_behind ? lack : fmt::format("{}: {}", Halt::kForked, lack));
  }
  const std::shared_ptr<Index>& earlier = services_.standby.IndexOf(shard());
  const bool warm = IsWholeFor(earlier.get(), log);

  // Nodes that know better than the log get time to dial. But an owner that has only just fed this server
  // had given them that time, and they are its members.
  const Time listening_since = services_.membership.listening_since();
  const auto all_reported = [&](const wire::View& view) {
    return view.members() != 0 && std::ranges::all_of(log.Nodes(view.members()), [&](const auto& member) {
             return reports_.contains(member.node);
           });
  };
  const bool informed = warm &&
                        (earlier->own ? services_.membership.only_dozed()
                                      : services_.standby.FedAt(shard()) > listening_since) &&
                        !log.head.views().empty() && all_reported(*log.head.views().rbegin());
  if (!informed && services_.loop.Now() < listening_since + kGatherNodesFor) return;

  index_ = warm ? earlier : std::make_shared<Index>();
  index_->terms = {warm ? log.position().term() : 0, term()};
  index_->own = true;
  services_.feed.Offer(shard(), index_, term());
  services_.stats.cold_takeovers += found_ && !warm ? 1 : 0;

  phase_ = Phase::kOpening;
  log_.Begin(std::move(log), [this] {
    phase_ = Phase::kOpen;
    services_.membership.NoteLogged(shard());
  });
  tombstones_.Load(/*leftovers=*/!found_ && services_.membership.map().generation().number() > 0,
                   [this] { attachments_.Prompt(Attachment::kReported); });
  views_.Begin();
  for (const auto& [node, report] : std::exchange(reports_, {})) Admit(services_.roster[node], report);
  attachments_.Prompt(Attachment::kToReset);
  found_ = {};
}

void Tenure::EntryLanded() {
  attachments_.EntryLanded();
  more_witnesses_at_ = kLongAgo;
  AdvanceSoon();
}

// An epoch's first entry goes to every node, and a later one to a few.
void Tenure::GatherWitnesses() {
  const Time now = services_.loop.Now();
  const size_t needed = open() ? kWitnesses : SIZE_MAX;
  const bool ask = now >= more_witnesses_at_;
  if (ask) more_witnesses_at_ = now + kLookAgainAfter;
  if (attachments_.GatherWitnesses(needed, ask ? needed : 0) && (open() || HeardEveryone()))
    log_.Count(attachments_.HasWitness());
}

}  // namespace rangewell::meta
