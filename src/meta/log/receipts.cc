#include "meta/log/receipts.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/ids.h"
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "meta/log/prefixes.h"

namespace rangewell::meta {
namespace {

constexpr int kMaxCells = 1024;  // The head lists them, and is written again with every entry.

constexpr HashOfKey kAnyFolder = 0;  // It stands for those that an earlier release left out.

uint64_t HashOf(std::string_view bytes) { return HashOfName(bytes).first; }

uint64_t HashOf(std::string_view key, const Version& version, std::string_view digest) {
  return HashOf(fmt::format("{:016x}{:016x}{}{}", version.high, version.low, digest, key)) | 1;
}

}  // namespace

// An owner of an older release passes the head's fields on, and yet logs nothing for their sake.
bool Receipts::BeginLoad() {
  if (log_.draft().head.receipt_cells().empty()) return false;
  wire::LogHead& head = log_.Amend().head;
  const int earlier = head.history_size() - 2;
  if (earlier < 0 || head.history(earlier).term() != head.receipts_kept_in()) head.clear_receipt_cells();
  head.set_receipts_kept_in(log_.term());
  loading_ = unsure_ = !head.receipt_cells().empty();
  return true;
}

bool Receipts::Take(const ledger::Cell& cell) {
  if (!cell.key.starts_with(keys::Receipts(log_.shard()))) return false;
  const auto id = static_cast<uint32_t>(keys::LastNumberOf(cell.key));
  wire::Receipts stored;
  if (std::ranges::count(log_.draft().head.receipt_cells(), id) == 0 || !ParseChecked(cell, stored) ||
      stored.keys_size() != stored.versions_size()) {
    log_.DeleteWhenLanded(cell.key);
    return true;
  }
  // An earlier release wrote a clear's receipt only once for each address, so those cells stay together.
  Account& account = AccountOf({stored.address(), stored.put_epochs().empty() ? 0 : stored.run()});
  if (std::ranges::count(account.cells, id) > 0) return true;  // It was written since the scan began.
  account.holder.issued = std::max(account.holder.issued, wire::StampOf(stored.issued()));
  account.holder.drives.insert(stored.drives().begin(), stored.drives().end());
  account.cells.push_back(id);
  const int described =
      std::min({stored.put_epochs_size(), stored.put_times_size(), stored.expires_ms_size()});
  for (int i = 0; i < stored.keys_size(); ++i) {
    Receipt receipt{stored.keys(i), stored.versions(i), account.number};
    if (i < described) {
      receipt.put = {stored.put_epochs(i), stored.put_times(i)};
      receipt.expires_ms = stored.expires_ms(i);
    }
    Enforce(account, receipt);
  }
  if (!stored.with_folders()) Enforce(account, {kAnyFolder, 0, account.number});
  return true;
}

void Receipts::EndLoad() {
  if (!std::exchange(loading_, false)) return;
  const int listed = log_.draft().head.receipt_cells_size();
  StrikeOffOtherCells();
  if (log_.draft().head.receipt_cells_size() < listed) {
    spdlog::error("the ledger has lost receipts of shard {}, so an absent node may lose objects",
                  log_.shard());
    for (const Run run : Runs()) {
      if (run.incarnation != 0) continue;  // Its cells stand alone.
      Release(accounts_.at(run).number);
      End(run);
    }
  }
  log_.WhenCounted(lifetime_.Guard([this] { unsure_ = false; }));
}

void Receipts::StrikeOffOtherCells() {
  std::vector<uint32_t> cells;
  for (const auto& [run, account] : accounts_) std::ranges::copy(account.cells, std::back_inserter(cells));
  if (std::ssize(cells) != log_.draft().head.receipt_cells_size())
    log_.Amend().head.mutable_receipt_cells()->Assign(cells.begin(), cells.end());
}

bool Receipts::NeedTombstone(std::string_view key) const {
  return unsure_ || (!in_force_.empty() && KeepTombstone(HashOf(key)));
}

bool Receipts::KeepTombstone(HashOfKey key) const {
  const auto found = in_force_.lower_bound({key});
  return found != in_force_.end() && found->key == key;
}

HashOfKey Receipts::HashOfFolder(std::string_view key) { return HashOf(NameOfClear(FolderOf(key))); }

bool Receipts::MayHaveFolder(HashOfKey folder) const {
  return unsure_ || KeepTombstone(folder) || LackFolders();
}

bool Receipts::LackFolders() const { return KeepTombstone(kAnyFolder); }

bool Receipts::Has(std::string_view key, const Version& version, std::string_view digest) const {
  const Receipt wanted{HashOf(key), HashOf(key, version, digest)};
  const auto found = in_force_.lower_bound(wanted);
  return found != in_force_.end() && found->key == wanted.key && found->version == wanted.version;
}

std::vector<Receipts::Vouched> Receipts::VersionsOf(std::string_view key) const {
  std::vector<Vouched> versions;
  if (in_force_.empty()) return versions;
  const HashOfKey hash = HashOf(key);
  for (auto at = in_force_.lower_bound({hash}); at != in_force_.end() && at->key == hash; ++at) {
    const auto issuer =
        std::ranges::find(accounts_, at->account, [](const auto& each) { return each.second.number; });
    if (issuer != accounts_.end())
      versions.push_back({issuer->first, {0, at->version}, at->put, at->expires_ms});
  }
  return versions;
}

Version Receipts::StandIn(std::string_view key, const Version& version, std::string_view digest) {
  return {0, HashOf(key, version, digest)};
}

Receipts::Account& Receipts::AccountOf(Run run) {
  Account& account = accounts_[run];
  if (account.number == 0) account.number = ++last_account_;
  return account;
}

void Receipts::Issue(const NodeInfo& holder, std::string_view key, const Version& version,
                     std::string_view digest, const Origin& origin) {
  Account& account = AccountOf(Run::Of(holder));
  if (account.in_force + 3 > budget_()) return;
  account.holder.drives.insert(holder.heartbeat.drives().begin(), holder.heartbeat.drives().end());
  const Receipt receipt{HashOf(key), HashOf(key, version, digest), account.number, origin.stamp,
                        origin.expires_ms};
  if (!Enforce(account, receipt)) return;
  const HashOfKey name_space = HashOf(NamespacePrefixOf(key));
  const std::array clears{name_space,
                          FolderOf(key) != NamespacePrefixOf(key) ? HashOfFolder(key) : name_space};
  for (const HashOfKey clear : clears) Enforce(account, {clear, 0, account.number});
  account.unwritten.push_back({receipt, clears});
  account.holder.issued = StampAt(log_.epoch(), services_.loop.Now());
  account.holder.first_unwritten = std::min(account.holder.first_unwritten, services_.loop.Now());
}

void Receipts::NoteDrive(uint64_t address, uint64_t drive) {
  for (auto at = accounts_.lower_bound({address}); at != accounts_.end() && at->first.address == address;
       ++at) {
    if (!at->second.unwritten.empty()) at->second.holder.drives.insert(drive);
  }
}

// False if it was in force already.
bool Receipts::Enforce(Account& account, const Receipt& receipt) {
  const bool is_new = in_force_.insert(receipt).second;
  account.in_force += is_new ? 1 : 0;
  return is_new;
}

void Receipts::Release(uint64_t account) {
  absl::erase_if(in_force_, [&](const Receipt& receipt) { return receipt.account == account; });
}

// The dead go first, and take no other kind's room. Memory that is away is seldom seen again, so holders
// without drives go next. Of each kind the oldest goes first.
bool Receipts::MakeRoom(Run run) {
  while (true) {
    size_t written = accounts_.at(run).in_force;
    std::optional<std::tuple<bool, bool, Stamp, Run>> first;
    for (const auto& [other, account] : accounts_) {
      if (other == run || account.cells.empty()) continue;
      written += account.in_force;
      const std::tuple rank(!account.holder.presumed_dead, !account.holder.drives.empty(),
                            account.holder.issued, other);
      if (!first || rank < *first) first = rank;
    }
    if (!first || (written <= budget_() && log_.draft().head.receipt_cells_size() < kMaxCells)) return true;
    const Run next = std::get<Run>(*first);
    if (!HolderOf(next).presumed_dead) {
      if (HolderOf(run).presumed_dead) return false;
      spdlog::warn("shard {} has no room for more receipts, so it gives up those of an absent node",
                   log_.shard());
    }
    End(next);
  }
}

size_t Receipts::WriteSome(Run run) {
  Account& account = accounts_.at(run);
  if (!MakeRoom(run)) {
    End(run);
    return 0;
  }
  wire::LogHead& head = log_.Amend().head;
  wire::Receipts stored;
  stored.set_address(run.address);
  stored.set_with_folders(true);
  stored.set_run(run.incarnation);
  stored.mutable_drives()->Assign(account.holder.drives.begin(), account.holder.drives.end());
  wire::SetStamp(stored.mutable_issued(), account.holder.issued);
  std::set<Receipt> receipts;
  auto next = account.unwritten.begin();
  for (; next != account.unwritten.end() && receipts.size() + 3 <= kPerCell; ++next) {
    receipts.insert(next->receipt);
    for (const HashOfKey clear : next->clears) receipts.insert({clear});
  }
  for (const Receipt& receipt : receipts) {
    stored.add_keys(receipt.key);
    stored.add_versions(receipt.version);
    stored.add_put_epochs(receipt.put.epoch);
    stored.add_put_times(receipt.put.time);
    stored.add_expires_ms(receipt.expires_ms);
  }
  account.unwritten.erase(account.unwritten.begin(), next);
  if (account.unwritten.empty()) {
    account.unwritten.shrink_to_fit();
    account.holder.first_unwritten = kNever;
  }
  if (head.receipt_cells_size() < kMaxCells) {
    const auto id = static_cast<uint32_t>(services_.loop.Random());
    services_.writer.Write(CheckedCell(keys::ReceiptCell(log_.shard(), id), stored));
    account.cells.push_back(id);
    head.add_receipt_cells(id);
    head.set_receipts_kept_in(log_.term());
  }
  return receipts.size();
}

// They stay in force until no later owner can find them.
void Receipts::End(Run run) {
  const Account ended = std::move(accounts_.extract(run).mapped());
  if (ended.cells.empty()) {
    for (const auto& [receipt, clears] : ended.unwritten) {
      in_force_.erase(receipt);
      for (const HashOfKey clear : clears) in_force_.erase({clear, 0, ended.number});
    }
    return;
  }
  for (const uint32_t id : ended.cells) log_.DeleteWhenLanded(keys::ReceiptCell(log_.shard(), id));
  StrikeOffOtherCells();
  log_.WhenWitnessed(lifetime_.Guard([this, number = ended.number] { Release(number); }));
}

void Receipts::PresumeDead(Run run, bool presumed) {
  Holder& holder = accounts_.at(run).holder;
  holder.presumed_dead = presumed;
  if (presumed) holder.drives.clear();
}

bool Receipts::EndThoseOfTheDead() {
  std::vector<Run> dead = Runs();
  std::erase_if(dead, [this](Run run) { return !HolderOf(run).presumed_dead; });
  for (const Run run : dead) End(run);
  return !dead.empty();
}

std::vector<Receipts::Run> Receipts::Runs() const {
  if (loading_) return {};
  const auto runs = std::views::keys(accounts_);
  return {runs.begin(), runs.end()};
}

std::optional<Stamp> Receipts::IssuedFor(uint64_t drive) const {
  std::optional<Stamp> latest;
  for (const auto& [run, account] : accounts_) {
    if (account.holder.drives.contains(drive))
      latest = std::max(latest, std::optional(account.holder.issued));
  }
  return latest;
}

}  // namespace rangewell::meta
