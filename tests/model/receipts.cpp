// A model of receipts (src/meta/log/receipts.h), for one shard whose log overflows all the time.
//
// It checks that no holder in touch has an ended version, that a holder never loses a version for which it had
// a receipt in the ledger, and that the log stays within its bound. Holders are memories, drives, and copies of
// drives that were made at any time. Leases and views are left to model.cpp: here a holder leaves in one step.
//
//   receipts-model SEEDS    checks that many seeds, and then shows that each rule is needed
#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

namespace {

enum Rule {
  kIssue,          // The owner issues receipts for what an absent holder has.
  kLogChanges,     // A change logs a tombstone if its key has a receipt.
  kCarry,          // Trimming carries the latest such tombstone forward,
  kCarryClears,    // and that of the namespace.
  kNameVersion,    // A receipt is good for one version, and not for its key.
  kLogUntilRead,   // A new owner logs every change until it has read the receipts.
  kEndWhenLanded,  // A receipt that is ended, or found missing, goes on costing tombstones until the head says so.
  kVoidAfterOld,   // An owner that knows no receipts voids them.
  kStayBehind,     // A holder that is behind stays so until its inventory has ended.
  kCarryPrefixes,  // Trimming carries a prefix's tombstone if its folder had a receipt when it was logged, and has one now.
  kLapsedAreBehind,  // A holder that has left the roster with no order is behind every base,
  kLapsedStayOut,    // and stays out whole if it has a version with neither a receipt nor a tombstone.
  kRules,
};
constexpr std::array<const char*, kRules> kNames = {"Issue",        "LogChanges",    "Carry",
                                                    "CarryClears",  "NameVersion",   "LogUntilRead",
                                                    "EndWhenLanded", "VoidAfterOld", "StayBehind",
                                                    "CarryPrefixes", "LapsedAreBehind", "LapsedStayOut"};

constexpr int kKeys = 4;
constexpr int kNamespace = -1;  // The key of a clear's tombstone.
// Keys are two to a folder. The tombstone of a prefix is kPrefix less its number: first the folders, then the keys.
constexpr int kPrefix = -2;
constexpr int kPrefixes = kKeys / 2 + kKeys;
constexpr size_t kBudget = 3;   // Tombstones, beside those that are carried.
constexpr int kSteps = 400;

int FolderOf(int name) { return kPrefix - name < kKeys / 2 ? kPrefix - name : (kPrefix - name - kKeys / 2) / 2; }
bool Covers(int name, int key) {
  if (name > kPrefix) return name == key || name == kNamespace;
  return kPrefix - name < kKeys / 2 ? key / 2 == FolderOf(name) : key == kPrefix - name - kKeys / 2;
}

// A version is the time of its put.
using Objects = std::map<int, int>;

struct Holder {
  bool disk = false;
  bool present = true;
  bool known = true;      // The index has all that it holds.
  bool forgotten = false; // Or it is a copy, of which the pool never heard.
  int synced = 0;
  Objects objects = {};
  Objects promised = {};  // Those whose receipts have been in the ledger.
  bool lapsed = false;    // It was forgotten with no order, so its receipts last.
};

struct Receipt {
  int holder, key, version;
  auto operator<=>(const Receipt&) const = default;
};

struct Log {
  int base = 0;
  int checkpoint = 0;
  std::vector<std::pair<int, int>> tombstones;  // A key, and the time of its change.
  std::set<Receipt> receipts;
  std::set<int> for_folders;  // The prefixes whose tombstones receipts may depend on.
  bool kept_by_old = false;
};

class Run {
 public:
  Run(int seed, int without) : random_(seed), without_(without), prefixes_(seed % 4 == 0) {
    for (int i = 0; i < 3; ++i) holders_.push_back({.disk = seed % 3 != 0 && i > 0});
  }

  std::string Play() {
    for (now_ = 1; now_ <= kSteps && broken_.empty(); ++now_) {
      Step();
      for (Holder& holder : holders_) {
        if (!holder.present) continue;
        holder.synced = now_;
        for (const auto& [key, version] : holder.objects) {
          if (IsEnded(key, version)) broken_ = "an ended version is back";
        }
      }
    }
    return broken_;
  }
  int redeemed = 0;
  int lapsed_returns = 0;

 private:
  bool With(Rule rule) const { return rule != without_; }
  int Choose(int count) { return static_cast<int>(random_() % count); }
  bool IsEnded(int key, int version) {
    return std::ranges::any_of(ended_, [&](auto each) { return Covers(each.first, key) && version < each.second; });
  }

  void Step() {
    const int id = Choose(static_cast<int>(holders_.size()));
    Holder& holder = holders_[id];
    const int key = Choose(kKeys);
    const int draw = Choose(100);
    if (draw < 14) return Put(holder, key);
    if (draw < 20) return Remove(key);
    if (draw < 21) return Clear();
    if (draw < 26) return Evict(holder, key);
    if (draw < 29 && prefixes_ && !old_) return Change(kPrefix - Choose(kPrefixes), /*indexed=*/true);
    if (draw < 40) return Change(kKeys + now_, /*indexed=*/true);  // Another key's.
    if (draw < 50) return Land();
    if (draw < 58) return Trim();
    if (draw < 63) return void(holder.present = false);
    if (draw < 71) return Issue(id);
    if (draw < 77) return Return(holder);
    if (draw < 82) return EndReceipts(id);
    if (draw < 86) return TakeOver();
    if (draw < 92) return ReadReceipts();
    if (draw < 96) return AdvanceCheckpoint();
    if (draw < 98 && !holder.present) {
      for (const auto& [held, version] : holder.objects) notes_[held] = now_;
      holder.lapsed = !holder.disk && (holder.lapsed || !holder.forgotten) && Choose(3) > 0;
      holder.forgotten = true;
      if (!holder.lapsed) holder.promised.clear();
    } else if (draw >= 98 && holder.disk && holders_.size() < 8) {
      holders_.push_back({true, false, false, true, holder.synced, holder.objects});
    }
  }

  static bool IsAwaited(const Holder& holder) { return !holder.present && !holder.forgotten; }
  bool IsOnRoster(const Holder& holder) const { return IsAwaited(holder) && holder.synced >= landed_.base; }
  bool IsIndexed(const Holder& holder) const { return holder.present || (holder.known && IsOnRoster(holder)); }
  bool HasReceipt(int key) const {
    return std::ranges::any_of(in_force_, [&](const Receipt& each) { return key <= kPrefix ? each.key / 2 == FolderOf(key) : Covers(key, each.key); });
  }

  // A change that needs a tombstone takes effect when that lands.
  void Change(int key, bool indexed) {
    const bool disks = std::ranges::any_of(holders_, &Holder::disk);
    const bool on_a_disk = disks && (indexed || landed_.checkpoint < taken_over_ || notes_.contains(key));
    const bool passes_by = std::ranges::any_of(holders_, [&](const Holder& holder) {
      return IsOnRoster(holder) && (!holder.known || holder.objects.contains(key));
    });
    const bool receipt = With(kLogChanges) && (HasReceipt(key) || (unsure_ && With(kLogUntilRead)));
    if (key <= kPrefix && (HasReceipt(key) || unsure_)) draft_.for_folders.insert(key);
    if (key >= kKeys || key <= kNamespace || on_a_disk || passes_by || receipt) {
      draft_.tombstones.emplace_back(key, now_);
      Land();
    }
    ended_[key] = now_;
    for (Holder& holder : holders_) {
      if (!holder.present) continue;
      for (int each = 0; each < kKeys; ++each) {
        if (Covers(key, each)) Evict(holder, each);
      }
    }
  }

  bool IsHeld(int key) const {
    return std::ranges::any_of(holders_, [&](const Holder& each) { return each.present && each.objects.contains(key); });
  }
  void Put(Holder& holder, int key) {
    if (!holder.present || IsHeld(key)) return;
    Change(key, /*indexed=*/false);
    holder.objects[key] = now_;
  }
  void Remove(int key) { Change(key, IsHeld(key)); }
  void Clear() { Change(kNamespace, true); }
  void Evict(Holder& holder, int key) {
    if (!holder.present || holder.objects.erase(key) == 0) return;
    holder.promised.erase(key);
    notes_[key] = now_;
  }

  void Land() {
    landed_ = draft_;
    if (!read_ || old_) return;
    unsure_ = false;
    in_force_ = draft_.receipts;
  }

  void Trim() {
    if (!read_ || draft_.tombstones.size() <= kBudget) return;
    auto& all = draft_.tombstones;
    for (size_t left = all.size() - kBudget; left > 0; --left) {
      const auto [key, time] = all.front();
      all.erase(all.begin());
      draft_.base = std::max(draft_.base, time);
      const bool latest = std::ranges::none_of(all, [&](auto each) { return each.first == key && each.second > time; });
      const bool wanted = HasReceipt(key) && (key > kPrefix || draft_.for_folders.contains(key));
      if (latest && wanted && With(key <= kPrefix ? kCarryPrefixes : key == kNamespace ? kCarryClears : kCarry)) {
        all.emplace_back(key, time);
      } else if (latest) {
        draft_.for_folders.erase(key);
      }
    }
    if (all.size() > kBudget + kKeys + 1 + (prefixes_ ? kPrefixes : 0)) broken_ = "the log has outgrown its bound";
  }

  void Issue(int id) {
    Holder& holder = holders_[id];
    if (!read_ || old_ || holder.present || !IsIndexed(holder)) return;
    for (const auto& [key, version] : holder.objects) {
      if (IsEnded(key, version)) continue;
      holder.promised[key] = version;
      if (!With(kIssue)) continue;
      draft_.receipts.insert({id, key, version});
      in_force_.insert({id, key, version});
    }
    Land();
  }

  // At any time, as when they outgrow their budget, since no safety may rest on when.
  void EndReceipts(int id) {
    if (!read_ || old_ || ((IsAwaited(holders_[id]) || holders_[id].lapsed) && Choose(4) > 0)) return;
    holders_[id].promised.clear();
    std::erase_if(draft_.receipts, [&](const Receipt& each) { return each.holder == id; });
    if (!With(kEndWhenLanded)) in_force_ = draft_.receipts;
  }

  void TakeOver() {
    const bool cold = Choose(2) == 0;
    draft_ = landed_;
    old_ = Choose(8) == 0;
    if (draft_.kept_by_old && !old_ && With(kVoidAfterOld)) draft_.receipts.clear();
    draft_.kept_by_old = old_;
    landed_ = draft_;
    for (Holder& holder : holders_) {
      holder.known &= holder.present || !cold;
      if (old_) holder.promised.clear();
    }
    in_force_.clear();
    notes_.clear();
    taken_over_ = now_;
    read_ = old_ || draft_.receipts.empty();
    unsure_ = !read_;
  }

  // A cell that this owner cannot read may be whole for the next, on another member of the ledger.
  void ReadReceipts() {
    if (std::exchange(read_, true)) return;
    const int unread = Choose(4) == 0 ? Choose(static_cast<int>(holders_.size())) : -1;
    unsure_ = std::erase_if(draft_.receipts, [&](const Receipt& each) { return each.holder == unread; }) > 0 &&
              With(kEndWhenLanded);
    if (unread >= 0) holders_[unread].promised.clear();
    in_force_ = draft_.receipts;
  }

  // It may pass a drive whose objects all have receipts, but nothing's safety rests on that either.
  void AdvanceCheckpoint() {
    draft_.checkpoint = now_ - 1;
    for (const Holder& holder : holders_) {
      if (holder.disk && IsOnRoster(holder) && Choose(2) == 0)
        draft_.checkpoint = std::min(draft_.checkpoint, holder.synced);
    }
    draft_.checkpoint = std::max(draft_.checkpoint, landed_.checkpoint);
    Land();
    std::erase_if(notes_, [&](auto note) { return note.second < landed_.checkpoint; });
  }

  void Return(Holder& holder) {
    if (holder.present || !read_ || (holder.lapsed && old_)) return;
    Land();
    const int from = holder.disk ? std::max(draft_.base, draft_.checkpoint) : draft_.base;
    const bool behind = holder.synced < from || (holder.lapsed && With(kLapsedAreBehind));
    if (!behind && !holder.disk && holder.forgotten && !holder.lapsed) holder.objects.clear();
    if (behind && (old_ || !With(kStayBehind))) holder.synced = from;
    if (behind && old_) holder.objects.clear();
    if (Choose(4) == 0) return;  // Its inventory breaks off.

    bool stays_out = false;
    std::erase_if(holder.objects, [&](auto object) {
      const auto [key, version] = object;
      const bool has_receipt = std::ranges::any_of(in_force_, [&](const Receipt& each) {
        return each.key == key && (each.version == version || !With(kNameVersion));
      });
      const bool has_tombstone = std::ranges::any_of(draft_.tombstones, [&](auto each) {
        return Covers(each.first, key) && version < each.second;
      });
      redeemed += behind && has_receipt && !has_tombstone ? 1 : 0;
      const bool unproved = behind && !has_receipt && !has_tombstone;
      stays_out |= unproved && holder.lapsed && With(kLapsedStayOut);
      if (unproved && holder.lapsed && !stays_out && !IsEnded(key, version)) broken_ = "a lapsed holder is emptied";
      return !stays_out && (has_tombstone || unproved);
    });
    if (stays_out) return;
    lapsed_returns += std::exchange(holder.lapsed, false) && !holder.objects.empty() ? 1 : 0;
    for (const auto& [key, version] : holder.promised) {
      if (!IsEnded(key, version) && !holder.objects.contains(key)) broken_ = "an object is lost";
    }
    holder.present = holder.known = true;
    holder.forgotten = false;
  }

  std::mt19937 random_;
  const int without_;
  const bool prefixes_;
  int now_ = 0;
  std::string broken_;
  std::map<int, int> ended_;  // By key: older versions have been removed or replaced.
  std::vector<Holder> holders_;
  Log draft_, landed_;

  // The owner's memory.
  bool old_ = false;  // It is of a release that knows no receipts.
  bool read_ = true;
  bool unsure_ = false;
  int taken_over_ = 0;
  std::set<Receipt> in_force_;
  std::map<int, int> notes_;
};

}  // namespace

int main(int argc, char** argv) {
  const int seeds = argc > 1 ? std::atoi(argv[1]) : 100'000;
  long redeemed = 0, lapsed_returns = 0;
  for (int seed = 1; seed <= seeds; ++seed) {
    Run run(seed, kRules);
    if (const std::string broken = run.Play(); !broken.empty()) {
      std::printf("seed %d: %s\n", seed, broken.c_str());
      return 1;
    }
    redeemed += run.redeemed, lapsed_returns += run.lapsed_returns;
  }
  std::printf("%d seeds passed, in which receipts saved %ld replicas, and let %ld lapsed holders in with some\n",
              seeds, redeemed, lapsed_returns);

  bool all_needed = true;
  for (int rule = 0; rule < kRules; ++rule) {
    std::string broken;
    int seed = 0;
    while (broken.empty() && seed < seeds) broken = Run(++seed, rule).Play();
    std::printf("without %s: %s, at seed %d\n", kNames[rule], broken.empty() ? "nothing" : broken.c_str(), seed);
    all_needed &= !broken.empty();
  }
  return all_needed ? 0 : 1;
}
