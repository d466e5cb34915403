#include "meta/log/tombstones.h"

#include "base/ids.h"
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::meta {
namespace {

constexpr int kPerBatch = 32;
constexpr uint64_t kBytesPerBatch = 1280;  // In the ledger, with its key and the ledger's own overhead.
constexpr double kShareOfQuota = 0.3;
// Renewals must always find room.
constexpr double kRefuseFrom = 0.9;
static_assert(kRefuseFrom < ledger::Space::kNearlyFull);

}  // namespace

const Tombstones::Latest* Tombstones::Find(std::string_view key) const {
  const auto found = by_key_.empty() ? by_key_.end() : by_key_.find(HashOfName(key));
  return found != by_key_.end() ? &found->second : nullptr;
}

bool Tombstones::Ends(std::string_view key, Stamp version) const {
  if (version >= newest_) return false;
  const std::string_view prefix = NamespacePrefixOf(key);
  if (last_namespace_.first != prefix) last_namespace_ = {std::string(prefix), HashOfName(prefix)};
  const auto ends = [&](KeyHash hash) { return Ends(hash, version); };
  return ends(last_namespace_.second) || ends(HashOfName(key)) ||
         prefixes_.Any(last_namespace_.second.first, key, ends);
}

bool Tombstones::Ends(KeyHash hash, Stamp version) const {
  const auto found = by_key_.find(hash);
  return found != by_key_.end() && version < found->second.stamp;
}

bool Tombstones::Commits(std::string_view key, Stamp version) const {
  const Latest* latest = Find(key);
  return latest != nullptr && latest->of_put && latest->stamp == version &&
         version.epoch >= log_.draft().head.trusted_from();
}

void Tombstones::Note(const wire::Tombstone& tombstone, uint64_t batch) {
  Latest& latest = by_key_[{tombstone.key_high(), tombstone.key_low()}];
  const Stamp stamp = wire::StampOf(tombstone.stamp());
  newest_ = std::max(newest_, stamp);
  if (tombstone.has_prefix()) prefixes_.Note({tombstone.key_high(), tombstone.key_low()}, tombstone.prefix());
  if (std::pair(stamp, batch) > std::pair(latest.stamp, latest.batch))
    latest = {stamp, tombstone.of_put(), batch};
}

Tombstones::Batch Tombstones::Summarize(uint64_t number, const wire::TombstoneBatch& stored) {
  Batch batch{number, wire::StampOf(stored.logged()), stored.token(), {}};
  batch.keys.reserve(stored.tombstones_size());
  for (const wire::Tombstone& tombstone : stored.tombstones())
    batch.keys.emplace_back(tombstone.key_high(), tombstone.key_low());
  return batch;
}

void Tombstones::Load(bool leftovers, io::Callback on_loaded) {
  if (log_.draft().head.next_batch() == 0) {
    wire::LogHead& fresh = log_.Amend().head;  // Its cells must not be mistaken for an earlier log's.
    fresh.set_first_batch(services_.loop.Random() / 2 + 1);
    fresh.set_next_batch(fresh.first_batch());
  }
  const auto head = std::make_shared<const wire::LogHead>(log_.draft().head);
  for (const wire::Tombstone& tombstone : head->tombstones()) Note(tombstone, head->next_batch());
  const bool has_receipts = receipts_.BeginLoad();
  if (!leftovers && !has_receipts && head->first_batch() == head->next_batch()) return;

  const auto found = std::make_shared<std::deque<Batch>>();
  auto take = [this, head, found](const ledger::Cell& cell) {
    if (receipts_.Take(cell)) return;
    const uint64_t number = keys::LastNumberOf(cell.key);
    if (number < head->first_batch() || number >= log_.draft().head.next_batch())
      return services_.writer.Write({cell.key});
    wire::TombstoneBatch stored;
    if (number >= head->next_batch() || !ParseChecked(cell, stored)) return;
    for (const wire::Tombstone& tombstone : stored.tombstones()) Note(tombstone, number);
    found->push_back(Summarize(number, stored));
  };
  auto done = [this, head, found, on_loaded = std::move(on_loaded)] {
    Loaded(*head, std::move(*found));
    on_loaded();
  };
  loading_ = true;
  services_.tombstone_scans.Take([this, take, done, alive = lifetime_.Watch()](ScanTurns::Turn turn) {
    if (alive.expired()) return;
    turn_ = std::move(turn);
    scan_.emplace(services_.loop, services_.ledger, keys::Under(keys::Tombstones(log_.shard())), take, done);
  });
}

// `head` is as it was when the load began.
void Tombstones::Loaded(const wire::LogHead& head, std::deque<Batch> found) {
  scan_.reset();
  turn_.reset();
  uint64_t missing = head.batch_tokens();
  for (const Batch& batch : found) missing ^= batch.token;
  if (missing != 0)
    return services_.membership.HaltPool(
        fmt::format("the ledger has lost tombstones of shard {}", log_.shard()));
  loading_ = false;
  batches_.insert(batches_.begin(), std::make_move_iterator(found.begin()),
                  std::make_move_iterator(found.end()));
  receipts_.EndLoad();
}

size_t Tombstones::MostBatches() const {
  const uint64_t quota = services_.ledger.space().quota;
  const auto bytes = static_cast<double>(quota != UINT64_MAX ? quota : ledger::Space::kDefaultQuota);
  return 1 + static_cast<size_t>(bytes * kShareOfQuota) / kBytesPerBatch /
                 services_.membership.map().shards_size();
}

// Each may come to keep a tombstone, and those must leave room for others.
size_t Tombstones::MostReceipts() const { return MostBatches() * kPerBatch / 2; }

bool Tombstones::ledger_is_full() const { return services_.ledger.space().share_used() >= kRefuseFrom; }

// The slack is for those that come between two trims.
bool Tombstones::full() const {
  return batches_.size() > MostBatches() + MostBatches() / 8 + 1 || ledger_is_full();
}

bool Tombstones::FullFor(std::string_view prefix) const {
  if (receipts_.LackFolders())
    return prefix != NamespacePrefixOf(prefix) && prefixes_.size() >= MostReceipts() / 2;
  const auto kept = [&](uint64_t folder) { return receipts_.MayHaveFolder(folder); };
  return prefix != FolderOf(prefix) && kept(Receipts::HashOfFolder(prefix)) &&
         prefixes_.CountGuests(kept) >= MostReceipts() / 2;
}

void Tombstones::Add(std::string_view key, Stamp stamp, bool of_put, io::Callback counted) {
  LogState& log = log_.Amend();
  // A clear adds its tombstone for each object that an absent node holds, and a key may be removed again and
  // again. The head needs each only once. A put's is never merged, since its very stamp commits it.
  const KeyHash hash = HashOfName(key);
  auto& latest = *log.head.mutable_tombstones();
  const auto same = std::ranges::find_if(latest, [&](const wire::Tombstone& each) {
    return !of_put && !each.of_put() && KeyHash(each.key_high(), each.key_low()) == hash;
  });
  wire::Tombstone& tombstone = same != latest.end() ? *same : *latest.Add();
  stamp = std::max(stamp, wire::StampOf(tombstone.stamp()));
  tombstone.set_key_high(hash.first);
  tombstone.set_key_low(hash.second);
  wire::SetStamp(tombstone.mutable_stamp(), stamp);
  tombstone.set_of_put(of_put);
  if (const std::string_view prefix = Prefixes::InName(key); !prefix.empty()) {
    tombstone.mutable_prefix()->set_bytes(static_cast<uint32_t>(prefix.size()));
    tombstone.mutable_prefix()->set_name_space(HashOfName(NamespacePrefixOf(prefix)).first);
    // A clear's last tombstone follows its pass, so no later receipt is for a version that it ends.
    if (const uint64_t folder = Receipts::HashOfFolder(prefix); receipts_.MayHaveFolder(folder))
      tombstone.mutable_prefix()->set_folder(folder);
    if (const auto earlier = prefixes_.Find(hash); earlier && earlier->folder() != 0)
      tombstone.mutable_prefix()->set_folder(earlier->folder());
  }
  Added(tombstone);
  log_.WhenWitnessed(std::move(counted));
}

void Tombstones::Added(const wire::Tombstone& tombstone) {
  LogState& log = log_.Amend();
  Note(tombstone, log.head.next_batch());
  ++services_.stats.tombstones;
  if (log.head.tombstones_size() >= kPerBatch) MoveOutOfHead(log);
}

void Tombstones::MoveOutOfHead(LogState& log) {
  wire::LogHead& head = log.head;
  wire::TombstoneBatch stored;
  stored.mutable_tombstones()->Swap(head.mutable_tombstones());
  wire::SetStamp(stored.mutable_logged(), StampAt(log_.epoch(), services_.loop.Now()));
  stored.set_token(services_.loop.Random());
  services_.writer.Write(CheckedCell(keys::TombstoneBatch(log_.shard(), head.next_batch()), stored));
  batches_.push_back(Summarize(head.next_batch(), stored));
  head.set_next_batch(head.next_batch() + 1);
  head.set_batch_tokens(head.batch_tokens() ^ stored.token());
}

Stamp Tombstones::BaseToFit(Stamp limit) const {
  Stamp base;
  for (size_t i = 0; loaded() && i + MostBatches() < batches_.size() && batches_[i].logged <= limit; ++i)
    base = std::max(base, batches_[i].logged);
  return base;
}

void Tombstones::CarryForward(KeyHash key, const Latest& latest,
                              const std::optional<Prefixes::Prefix>& prefix) {
  wire::Tombstone& tombstone = *log_.Amend().head.add_tombstones();
  tombstone.set_key_high(key.first);
  tombstone.set_key_low(key.second);
  wire::SetStamp(tombstone.mutable_stamp(), latest.stamp);
  tombstone.set_of_put(latest.of_put);
  if (prefix) *tombstone.mutable_prefix() = *prefix;
  Added(tombstone);
}

void Tombstones::DropUpToBase() {
  while (loaded() && batches_.size() > MostBatches() && batches_.front().logged <= log_.draft().base()) {
    const Batch oldest = std::move(batches_.front());
    batches_.pop_front();
    for (const KeyHash& key : oldest.keys) {
      const auto found = by_key_.find(key);
      if (found == by_key_.end() || found->second.batch != oldest.number) continue;
      const Latest latest = found->second;
      by_key_.erase(found);
      const std::optional<Prefixes::Prefix> prefix = prefixes_.Find(key);
      prefixes_.Erase(key);
      if (prefix ? prefix->folder() != 0 && receipts_.MayHaveFolder(prefix->folder())
                 : receipts_.KeepTombstone(key.first))
        CarryForward(key, latest, prefix);
    }
    wire::LogHead& head = log_.Amend().head;
    head.set_first_batch(oldest.number + 1);
    head.set_batch_tokens(head.batch_tokens() ^ oldest.token);
    log_.DeleteWhenLanded(keys::TombstoneBatch(log_.shard(), oldest.number));
  }
}

}  // namespace rangewell::meta
