// A set of replicas, in an order of their versions. It is a tree because writers choose versions, and because
// a hash table of millions would hold every reader up while it grew.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "storage/index/replica.h"

namespace rangewell::storage {

class ReplicaTree {
 public:
  size_t size() const { return slots_.size(); }
  bool empty() const { return slots_.empty(); }
  Replica& front() const { return *slots_.begin()->replica; }

  Replica* Find(const Version& version) const {
    const auto found = slots_.find(version);
    return found != slots_.end() ? found->replica : nullptr;
  }
  // False if it has that version already.
  bool Insert(Replica& replica) { return slots_.insert({PrefixOf(replica.version), &replica}).second; }
  void Erase(const Replica& replica) { slots_.erase(replica.version); }

  // Visits replicas from `from` on, for as long as `budget` lasts, and says where to go on if any are left.
  // The version {} comes first. `visit` must not change the set.
  template <typename Visit>
  std::optional<Version> VisitFrom(const Version& from, size_t& budget, Visit visit) const {
    auto next = slots_.lower_bound(from);
    auto ahead = next;
    const auto prefetch = [&] {
      if (ahead == slots_.end()) return;
      const auto* bytes = reinterpret_cast<const char*>(&(ahead++)->replica->version);
      for (size_t line = 0; line < 3; ++line) __builtin_prefetch(bytes + 64 * line);
    };
    for (int i = 0; i < kPrefetched; ++i) prefetch();
    for (; next != slots_.end() && budget > 0; ++next, --budget) {
      prefetch();
      visit(*next->replica);
    }
    return next != slots_.end() ? std::optional(next->replica->version) : std::nullopt;
  }

 private:
  static constexpr int kPrefetched = 8;

  // A version's low half is random, so its first bits nearly always decide, without a look at the record.
  static uint32_t PrefixOf(const Version& version) { return version.low >> 32; }

  struct [[gnu::packed, gnu::aligned(4)]] Slot {
    uint32_t prefix;
    Replica* replica;
  };
  struct Less {
    using is_transparent = void;

    static uint32_t Prefix(const Slot& slot) { return slot.prefix; }
    static uint32_t Prefix(const Version& version) { return PrefixOf(version); }
    static std::pair<uint64_t, uint64_t> Whole(const Slot& slot) { return Whole(slot.replica->version); }
    static std::pair<uint64_t, uint64_t> Whole(const Version& version) { return {version.low, version.high}; }

    bool operator()(const auto& a, const auto& b) const {
      return Prefix(a) != Prefix(b) ? Prefix(a) < Prefix(b) : Whole(a) < Whole(b);
    }
  };

  absl::btree_set<Slot, Less> slots_;
};

}  // namespace rangewell::storage
