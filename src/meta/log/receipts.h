// Keeps changes of other keys from costing an absent holder its objects.
//
// A *receipt* names a version that was alive when its holder went away. While it lasts, every change of its
// key logs a tombstone, and the latest of those is never trimmed. So whoever brings that version, however far
// behind the base or the checkpoint, may keep it unless a tombstone ends it.
//
// That holds for any set of cells, so losing some can cost objects, but never revives one.
// journal/receipts.md has the argument.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <map>
#include <set>

#include "base/ids.h"
#include "meta/log/shard_log.h"

namespace rangewell::meta {

// The half of a key's hash that its receipts have. For a namespace or a folder, it is that of its clear.
using HashOfKey = uint64_t;

class Receipts {
 public:
  struct Run {
    uint64_t address = 0;         // Its hash.
    Incarnation incarnation = 0;  // 0 stands for whatever was at that address.

    static Run Of(const NodeInfo& node) { return {StableHash(node.address()), node.incarnation()}; }
    RunHash hash() const { return address ^ incarnation; }
    auto operator<=>(const Run&) const = default;
  };
  // A run, and the drives that it had.
  struct Holder {
    std::set<uint64_t> drives;
    Stamp issued;  // Its latest receipt.
    Time first_unwritten = kNever;
    bool presumed_dead = false;  // Its receipts last only while no others need the room.
  };

  // What a receipt says of its version. The stamp is no earlier than its put's, or is 0 if it is unknown.
  struct Vouched {
    Run holder;
    Version version;  // It only stands for the real one: see StandIn.
    Stamp put;
    uint64_t expires_ms = 0;
  };

  // `budget` says how many the ledger may have.
  Receipts(Services& services, ShardLog& log, std::function<size_t()> budget)
      : services_(services), log_(log), budget_(std::move(budget)) {}

  // These three load them, with the tombstones. The first says whether there are cells to be read.
  bool BeginLoad();
  bool Take(const ledger::Cell& cell);  // False if it is no cell of receipts.
  void EndLoad();

  bool any() const { return unsure_ || !in_force_.empty(); }
  bool NeedTombstone(std::string_view key) const;
  bool KeepTombstone(HashOfKey key) const;
  static HashOfKey HashOfFolder(std::string_view key);
  bool MayHaveFolder(HashOfKey folder) const;  // Whether one may be for a key in it.
  bool LackFolders() const;                    // Some are of an earlier release, and so may be for any.
  bool Has(std::string_view key, const Version& version, std::string_view digest) const;
  std::vector<Vouched> VersionsOf(std::string_view key) const;
  static Version StandIn(std::string_view key, const Version& version, std::string_view digest);

  // The version is alive, and no change of its key is under way. The receipt is in force at once.
  void Issue(const NodeInfo& holder, std::string_view key, const Version& version, std::string_view digest,
             const Origin& origin);
  void NoteDrive(uint64_t address, uint64_t drive);  // It was last there.
  // Writes one cell of the holder's receipts, and ends others' if they would not fit beside them. Says
  // how many it has written.
  static constexpr size_t kPerCell = 1024;
  size_t WriteSome(Run run);
  void End(Run run);
  // A run that is presumed dead no longer stands for its drives.
  void PresumeDead(Run run, bool presumed);
  bool EndThoseOfTheDead();  // Says whether there were any.

  std::vector<Run> Runs() const;
  const Holder& HolderOf(Run run) const { return accounts_.at(run).holder; }
  // When the latest receipt for that drive's node was issued, if it has any.
  std::optional<Stamp> IssuedFor(uint64_t drive) const;

  size_t size() const { return in_force_.size(); }

 private:
  struct Receipt {
    HashOfKey key = 0;
    uint64_t version = 0;  // A hash too. It is 0 for a namespace or a folder.
    uint64_t account = 0;
    Stamp put = {};  // These two are as in Vouched.
    uint64_t expires_ms = 0;

    bool operator<(const Receipt& other) const {
      return std::tie(key, version, account) < std::tie(other.key, other.version, other.account);
    }
  };
  // A version's receipt is good only beside those that keep its clears' tombstones. So each cell has these
  // too.
  struct Unwritten {
    Receipt receipt;
    std::array<HashOfKey, 2> clears;  // Its namespace's and its folder's, which may be the same.
  };
  struct Account {
    uint64_t number = 0;
    Holder holder;
    std::vector<uint32_t> cells;
    size_t in_force = 0;
    std::vector<Unwritten> unwritten;
  };

  Account& AccountOf(Run run);
  bool Enforce(Account& account, const Receipt& receipt);
  void Release(uint64_t account);
  bool MakeRoom(Run run);
  void StrikeOffOtherCells();

  Services& services_;
  ShardLog& log_;
  const std::function<size_t()> budget_;
  absl::btree_set<Receipt> in_force_;
  std::map<Run, Account> accounts_;
  uint64_t last_account_ = 0;
  bool loading_ = false;
  bool unsure_ = false;  // A later owner may find receipts in the ledger that this one does not have.
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
