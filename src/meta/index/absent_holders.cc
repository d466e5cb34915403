#include "meta/index/absent_holders.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/ids.h"
#include "wire/absent_nodes.h"

namespace rangewell::meta {
namespace {

// A process is replaced sooner. No put can take the place of a silent holder's version before a lease is
// over.
constexpr Duration kAwayAfter = 2s;
// A node's label is newer than any receipt by then, unless one of its drives is held.
constexpr Duration kLabelledWithin = 20s;
constexpr Duration kLookForReturnsEvery = 5s;
constexpr size_t kCellsPerEntry = 16;
constexpr size_t kEntriesPerStep = 256;

// Null unless the roster has the run, and no order or successor has made it leave.
const NodeInfo* OnRoster(const Catalog& catalog, Receipts::Run run) {
  const NodeInfo* node = catalog.services().roster.FindRun(run.hash());
  return node != nullptr && catalog.services().grants.PlaceOf(node->id) != Grants::kStranger &&
                 !catalog.tenure().places().IsForgotten(node->id)
             ? node
             : nullptr;
}

// What the nodes that have caught up stand for.
class Returns {
 public:
  enum Verdict { kAwaited, kPresumedDead, kNeedless };

  explicit Returns(Catalog& catalog) : catalog_(catalog) {
    for (const NodeList::Drive& drive : catalog.tenure().checkpoints().drives().Named())
      ++drives_[drive.id].names;
    for (const NodeInfo& node : catalog.services().roster.up()) {
      const Attachment& attachment = catalog.tenure().attachments()[node.id];
      if (!catalog.attached(node.id) || !attachment.current) continue;
      addresses_.insert(StableHash(node.address()));
      memories_.insert(node.incarnation());  // It may have had another address.
      for (const uint64_t id : node.heartbeat.drives()) drives_[id].labels.push_back(attachment.label);
    }
  }

  // Copies of a drive share its id, and each is named.
  Verdict Judge(Receipts::Run run, const Receipts::Holder& holder) const {
    bool replaced = addresses_.contains(run.address);
    for (const uint64_t id : holder.drives) {
      const auto drive = drives_.find(id);
      if (drive == drives_.end()) continue;  // It has been drained or forgotten.
      const auto is_newer = [&](std::optional<Stamp> label) { return label >= holder.issued; };
      if (std::ranges::count_if(drive->second.labels, is_newer) < std::max(drive->second.names, 1))
        return kAwaited;
      replaced = true;
    }
    const NodeInfo* node = catalog_.services().roster.FindRun(run.hash());
    if (memories_.contains(run.incarnation) || (node != nullptr && node->farewell == NodeInfo::kGoodbye))
      return kNeedless;
    if (run.incarnation == 0 || (node != nullptr && node->farewell == NodeInfo::kLeftDisks))
      return replaced ? kNeedless : kAwaited;
    return OnRoster(catalog_, run) == nullptr || node->succeeded() ? kPresumedDead : kAwaited;
  }

 private:
  struct Drive {
    int names = 0;
    absl::InlinedVector<std::optional<Stamp>, 1> labels;
  };

  const Catalog& catalog_;
  absl::flat_hash_set<uint64_t> addresses_, memories_;
  absl::flat_hash_map<uint64_t, Drive> drives_;
};

}  // namespace

AbsentHolders::AbsentHolders(Catalog& catalog)
    : catalog_(catalog),
      services_(catalog.services()),
      receipts_(catalog.tenure().tombstones().receipts()),
      timer_(services_.loop.NewTimer()) {
  Tick();
}

std::optional<Version> AbsentHolders::VersionAway(std::string_view key) const {
  const Tombstones& tombstones = catalog_.tenure().tombstones();
  if (!tombstones.loaded()) return std::nullopt;
  for (const Receipts::Vouched& vouched : receipts_.VersionsOf(key)) {
    if (vouched.put != Stamp() && !tombstones.Ends(key, vouched.put) &&
        !catalog_.HasExpired(Origin{.expires_ms = vouched.expires_ms}) && IsAway(vouched.holder))
      return vouched.version;
  }
  return std::nullopt;
}

// Receipts outlast a return by some seconds, and some are for what was only damaged or evicted.
bool AbsentHolders::IsAway(Receipts::Run run) const {
  const NodeInfo* node = services_.roster.FindRun(run.hash());
  if (node == nullptr ? run.incarnation != 0 : !node->up() && node->farewell == NodeInfo::kNone) return true;
  return std::ranges::any_of(receipts_.HolderOf(run).drives, [&](uint64_t drive) {
    return std::ranges::none_of(services_.roster.up(), [&](const NodeInfo& each) {
      return each.heartbeat.silent_drives() == 0 && std::ranges::count(each.heartbeat.drives(), drive) > 0;
    });
  });
}

void AbsentHolders::Tick() {
  timer_->Set(services_.loop.Now() + kHeartbeatInterval, [this] { Tick(); });
  if (!catalog_.tenure().open() || !services_.membership.confirmed() || !passing_for_.empty() ||
      !catalog_.lists_are_whole())
    return;
  FindNodesAway();
  if (!passing_for_.empty()) return ContinuePass();
  if (services_.loop.Now() >= next_look_) EndNeedless();
  WriteSome();
}

// A server that hears no node makes no change, and may well be the one that is cut off.
void AbsentHolders::FindNodesAway() {
  const Time now = services_.loop.Now();
  const Places& places = catalog_.tenure().places();
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (catalog_.attached(node.id) || !places.IsWelcome(node.id) ||
        (node.up() && places.PlaceOf(node.id) == Places::kMember)) {
      away_.erase(node.id);
      continue;
    }
    const Time listed = catalog_.tenure().attachments()[node.id].listed;
    Away& away = away_.try_emplace(node.id, Away{now, listed}).first->second;
    if (away.listed != listed) away = {now, listed};
    if (now >= away.since + kAwayAfter && services_.roster.count_up() > 0 &&
        !std::exchange(away.passed, true))
      passing_for_.insert(node.id);
  }
}

void AbsentHolders::ContinuePass() {
  for (size_t left = kEntriesPerStep; !passing_for_.empty(); --left) {
    if (left == 0) return catalog_.InTurn(lifetime_.Guard([this] { ContinuePass(); }));
    const NodeId node = *passing_for_.begin();
    const auto issue = [&](const Entry& entry) {
      const Copy* copy = entry.CopyOn(node);
      if (copy == nullptr) return;
      if (entry.phase < Entry::kLive) away_.at(node).passed = false;
      catalog_.IssueReceipt(entry, *copy);
    };
    if (!catalog_.VisitNext(node, position_, issue)) passing_for_.erase(node);
  }
  EndNeedless();
  WriteSome();
}

void AbsentHolders::EndNeedless() {
  const std::vector<Receipts::Run> runs = receipts_.Runs();
  if (runs.empty()) return;
  next_look_ = services_.loop.Now() + kLookForReturnsEvery;
  for (const NodeList::Drive& drive : catalog_.tenure().checkpoints().drives().Named())
    receipts_.NoteDrive(drive.address, drive.id);
  const Returns returns(catalog_);
  for (const Receipts::Run run : runs) {
    const Returns::Verdict verdict = returns.Judge(run, receipts_.HolderOf(run));
    verdict == Returns::kNeedless ? receipts_.End(run)
                                  : receipts_.PresumeDead(run, verdict == Returns::kPresumedDead);
  }
}

// A cell's worth at a time, so that changes can pass in between. Each entry needs witnesses, so holders that
// have few receipts share one.
void AbsentHolders::WriteSome() {
  if (writing_ || catalog_.tenure().tombstones().ledger_is_full()) return;
  for (size_t cells = 0, written = 0; cells < kCellsPerEntry && written < Receipts::kPerCell; ++cells) {
    const std::optional<Receipts::Run> run = NextToWrite();
    if (!run) break;
    written += receipts_.WriteSome(*run);
    writing_ = true;
  }
  if (!writing_) return;
  catalog_.tenure().log().WhenCounted(lifetime_.Guard([this] {
    writing_ = false;
    if (services_.membership.confirmed() && passing_for_.empty()) WriteSome();
  }));
}

// A takeover's inventories lack what was evicted during it, and every node's receipts for those would be
// hundreds of cells in each shard.
std::optional<Receipts::Run> AbsentHolders::NextToWrite() const {
  const NamedDrives& drives = catalog_.tenure().checkpoints().drives();
  for (const Receipts::Run run : receipts_.Runs()) {
    const Receipts::Holder& holder = receipts_.HolderOf(run);
    if (holder.first_unwritten == kNever) continue;
    // A run that has left only its disks needs none, unless those stay away.
    const NodeInfo* node = services_.roster.FindRun(run.hash());
    const bool is_away = node != nullptr && away_.contains(node->id) &&
                         (node->farewell == NodeInfo::kNone || !node->displaced);
    if (services_.loop.Now() >= holder.first_unwritten + kLabelledWithin || is_away ||
        std::ranges::any_of(holder.drives, [&](uint64_t id) { return drives.IsLeftOut(id); }))
      return run;
  }
  return std::nullopt;
}

// Those of a node that is running go with its drives' names.
std::vector<Receipts::Run> AbsentHolders::ToForget(const std::string& address) const {
  std::vector<Receipts::Run> chosen = receipts_.Runs();
  if (address != wire::kAbsentNodes)
    std::erase_if(chosen, [&](Receipts::Run run) { return run.address != StableHash(address); });
  if (chosen.empty()) return chosen;
  absl::flat_hash_set<uint64_t> in_use;
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (node.up() || catalog_.tenure().places().IsWelcome(node.id)) in_use.insert(StableHash(node.address()));
  }
  std::erase_if(chosen, [&](Receipts::Run run) {
    return in_use.contains(run.address) &&
           (!receipts_.HolderOf(run).presumed_dead || OnRoster(catalog_, run) != nullptr);
  });
  return chosen;
}

void AbsentHolders::Forget(const std::string& address) {
  for (const Receipts::Run chosen : ToForget(address)) receipts_.End(chosen);
}

}  // namespace rangewell::meta
