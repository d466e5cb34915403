#include "meta/ownership/tenure.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace rangewell::meta {
namespace {

constexpr size_t kWitnesses = 3;
// Just after a wipe, nodes hang up on this server while one that has not noticed it is still confirmed. They
// may be the only ones with the latest mark. Those that stay connected are enrolled only at their next
// heartbeat.
constexpr Duration kRedialTime = 2 * kHeartbeatInterval;
constexpr Duration kLookAgainAfter = 50ms;

bool IsOnlyFromDisk(const wire::ShardReport& report) {
  return report.from_disk() && !report.has_memory_synced();
}

Stamp MemorySyncedOf(const wire::ShardReport& report) {
  return wire::StampOf(report.has_memory_synced() ? report.memory_synced() : report.synced());
}

bool HoldsAllSinceOusted(const wire::ShardReport& report) {
  return report.hold().ousted() && report.hold().before() > MemorySyncedOf(report).epoch;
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
  found_ = std::move(found);
  found_.damaged |= !found_.log && services_.membership.map().shards(static_cast<int>(shard())).logged();
  const uint64_t logged = found_.log ? found_.log->position().epoch() : 0;
  log_.SetEpoch(std::max(
      {least_epoch, services_.membership.least_epoch(), logged + 1, services_.polls.EpochOf(shard()) + 1}));
  services_.membership.NoteEpoch(epoch());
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
  const auto hold = report.has_hold() ? std::optional(report.hold()) : std::nullopt;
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
      attachment.hold = hold;
      attachment.knows_gaps = report.knows_gaps();
      attachment.empty = report.empty();
      attachment.emptied_in = report.emptied_in();
      if (phase_ == Phase::kAttaching) {
        reports_[node.id] = report;
        break;
      }
      if (!log_.draft().Contains(report.mark())) return false;
      // A hold covers only what was put in earlier epochs.
      if (report.mark().position().term() == term() && MustHold(node, report)) return false;
      Admit(node, report);
      services_.heartbeat_soon(node.id);
      break;
    default:
      attachment.label = label;
      if (hold && !attachment.hold) attachment.emptied_in = epoch();
      attachment.hold = hold;
      attachment.emptied_in = std::max(attachment.emptied_in, report.emptied_in());
      attachment.mark_held = report.mark_held();
      attachment.leased = attachment.state >= Attachment::kReported && report.view_held() != 0;
      attachment.view_held = std::max(attachment.view_held, report.view_held());
      if (!log_.awaits_witnesses()) return true;
  }
  AdvanceSoon();
  return true;
}

bool Tenure::MustHold(const NodeInfo& node, const wire::ShardReport& report) const {
  return !report.empty() && !IsOnlyFromDisk(report) && !HoldsAllSinceOusted(report) &&
         views_.WasOusted(node, MemorySyncedOf(report));
}

void Tenure::Admit(const NodeInfo& node, const wire::ShardReport& report) {
  views_.NoteMark(node.id, report.mark());
  gaps_.NoteMark(node.incarnation(), report.mark());
  if (report.changed_elsewhere()) gaps_.DoubtEarlierEpochs();
  checkpoints_.Admit(node);
  if (report.empty()) return NoteKnown(node.id);
  if (IsOnlyFromDisk(report)) {
    // Changes leave tombstones for it, on the roster or not. If it has been silent for a lease, what the
    // index lacks has been a miss already, and no call need wait for its inventory.
    const bool was_silent = node.was_long_unheard && services_.loop.Now() >= views_.began() + kLeaseWait &&
                            views_.PlaceOf(node.id) != Views::kMember && !views_.HasResigned(node.id);
    if (was_silent) NoteKnown(node.id);
    return;
  }
  if (HoldsAllSinceOusted(report)) return;
  Attachment& attachment = attachments_[node.id];
  attachment.ousted = MustHold(node, report);
  // One that is behind the base keeps only what has a receipt, on the roster or not.
  const bool by_receipts = tombstones_.receipts().any() && MemorySyncedOf(report) < log_.counted().base();
  if (attachment.ousted || (!by_receipts && !views_.IsOnRoster(node, MemorySyncedOf(report))))
    attachment.state = Attachment::kToReset;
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
  if (phase_ == Phase::kAttaching && HeardEveryone()) JudgeLog();
  if (log_.needs_an_entry() && attachments_.CountFrom(Attachment::kReported) > 0) log_.Amend();
  if (log_.awaits_witnesses()) GatherWitnesses();
  if (open()) checkpoints_.Advance();
  const bool waiting = !open() || views_.Advance() || log_.awaits_witnesses();
  if (open() && std::exchange(places_changes_, views_.changes()) != views_.changes()) on_places_changed_();
  AdvanceSoon(waiting ? kLookAgainAfter : kHeartbeatInterval);
}

// A server to which no node has come may have the wrong ledger.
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

// Whether each node that has followed another history is still a member here, so that changes have waited for
// it.
bool Tenure::HasAwaitedLostMarks(const LogState& log) const {
  return std::ranges::all_of(reports_, [&](const auto& report) {
    const NodeList::Member run{report.first, services_.roster[report.first].incarnation()};
    return log.Has(report.second.mark().position()) ||
           std::ranges::any_of(log.head.views(), [&](const wire::View& view) {
             return std::ranges::binary_search(log.Nodes(view.members()), run);
           });
  });
}

// Whether the ledger has been restored since the log was written, and a node that could know better is
// missing.
bool Tenure::MayBeBehind(const LogState& log) const {
  if (!found_.log || log.head.restores() >= services_.membership.map().restores()) return false;
  const auto reported = [&](const NodeList::Member& run) {
    return reports_.contains(run.node) && services_.roster[run.node].incarnation() == run.incarnation;
  };
  return LatestMembersOf(log).empty() || !std::ranges::all_of(log.head.views(), [&](const wire::View& view) {
           return view.members() != 0 && std::ranges::all_of(log.Nodes(view.members()), reported);
         });
}

void Tenure::JudgeLog() {
  LogState log = found_.log.value_or(LogState());
  std::vector<const wire::Mark*> marks;
  for (const auto& [node, report] : reports_) marks.push_back(&report.mark());
  // Not if another owner has repaired the log already.
  if (own_mark_ && LogState::Of(*own_mark_).Has(log.position())) marks.push_back(own_mark_.get());
  const bool trusted =
      !found_.damaged && !MayBeBehind(log) &&
      std::ranges::all_of(marks, [&](const wire::Mark* mark) { return log.Contains(*mark); });
  const std::shared_ptr<Index>& earlier = services_.standby.IndexOf(shard());
  const bool warm = trusted && IsWholeFor(earlier.get(), log);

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
  if (!trusted && services_.loop.Now() < began_ + kRedialTime) return;

  index_ = warm ? earlier : std::make_shared<Index>();
  index_->terms = {warm ? log.position().term() : 0, term()};
  index_->own = true;
  services_.feed.Offer(shard(), index_, term());
  services_.stats.cold_takeovers += found_.log && !warm ? 1 : 0;
  wire::RecentTombstones recalled;
  if (!trusted) {
    services_.membership.ComplainOfLostLogs();
    ++services_.stats.log_repairs;
    if (found_.damaged) log.RaiseBase(log.floor());
    OpenGaps(log, marks, epoch(), HasAwaitedLostMarks(log), own_mark_.get());
    recalled = log.Repair(marks, epoch());
  }

  log.head.set_restores(services_.membership.map().restores());
  phase_ = Phase::kOpening;
  log_.Begin(std::move(log), [this] {
    phase_ = Phase::kOpen;
    services_.membership.NoteLogged(shard());
  });
  tombstones_.Load(found_.leftovers || !trusted, [this] { attachments_.Prompt(Attachment::kReported); });
  tombstones_.LogAgain(recalled);
  views_.Begin();
  for (const auto& [node, report] : std::exchange(reports_, {})) Admit(services_.roster[node], report);
  attachments_.Prompt(Attachment::kToReset);
  found_ = {};
  own_mark_.reset();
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
