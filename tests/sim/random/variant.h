// Ways to make a run harder. They have seeds of their own, so that the ordinary seeds keep their faults.
#pragma once

#include <array>
#include <cstdint>

namespace rangewell::sim {

struct Variant {
  bool full = false;   // The pool is full,
  bool plain = false;  // or it has no theme.
  bool aim = false;    // Faults strike in the middle of commits and repairs.
  bool dense = false;  // There are three times as many.
  bool drains = false;
  bool three_replicas = false;
  bool network = false;       // Links flap, the pool splits in two, and reads of the ledger are lost.
  bool drift = false;         // Clocks are as far apart as leases allow.
  bool long_faults = false;   // Of up to 12 minutes.
  bool for_good = false;      // Some servers never return.
  bool one_fault = false;     // And then every read of a survivor must succeed.
  bool disks = false;         // Nodes have drives,
  bool bad_disks = false;     // and often crash, and start from copies of any node's.
  bool managed = false;       // Objects expire, and the namespace is listed and cleared.
  bool lost_ledgers = false;  // The ledger is often wiped, or restored with no `init --replace`.
  bool keeping = false;       // Objects are pinned, prefetched and explained, and prefixes cleared.
  bool rests = false;         // There are enough meta servers for streams to rest, as in a large pool.
};

inline constexpr uint64_t kFirstHardSeed = 10'000'000;
inline constexpr uint64_t kFirstSeedWithDisks = 20'000'000;
inline constexpr uint64_t kFirstSeedWithBadDisks = 25'000'000;
inline constexpr uint64_t kFirstManagedSeed = 40'000'000;
inline constexpr uint64_t kFirstSeedWithLostLedgers = 50'000'000;
inline constexpr uint64_t kFirstKeepingSeed = 60'000'000;
inline constexpr uint64_t kFirstSeedWithRests = 70'000'000;

inline Variant VariantOf(uint64_t seed) {
  if (seed >= kFirstSeedWithRests) {
    constexpr std::array<uint64_t, 7> kLike = {0,
                                               kFirstHardSeed,
                                               0,
                                               kFirstHardSeed,
                                               kFirstManagedSeed,
                                               kFirstSeedWithBadDisks,
                                               kFirstSeedWithLostLedgers};
    Variant variant = VariantOf(kLike[seed % kLike.size()] + (seed - kFirstSeedWithRests) / kLike.size());
    variant.rests = true;
    return variant;
  }
  if (seed >= kFirstKeepingSeed) {
    constexpr std::array<uint64_t, 7> kLike = {
        0,     kFirstHardSeed,      kFirstManagedSeed,     kFirstHardSeed + 1'000,
        1'000, kFirstSeedWithDisks, kFirstSeedWithBadDisks};
    Variant variant = VariantOf(kLike[seed % kLike.size()] + (seed - kFirstKeepingSeed) / kLike.size());
    variant.keeping = true;
    return variant;
  }
  if (seed >= kFirstSeedWithLostLedgers) {
    constexpr std::array<uint64_t, 5> kLike = {0, 0, 0, kFirstManagedSeed, kFirstSeedWithBadDisks};
    Variant variant =
        VariantOf(kLike[seed % kLike.size()] + (seed - kFirstSeedWithLostLedgers) / kLike.size());
    variant.lost_ledgers = true;
    return variant;
  }
  if (seed >= kFirstManagedSeed) {
    constexpr std::array<uint64_t, 5> kLike = {0, kFirstHardSeed, 0, kFirstHardSeed, kFirstSeedWithDisks};
    Variant variant = VariantOf(kLike[seed % kLike.size()] + (seed - kFirstManagedSeed) / kLike.size());
    variant.managed = true;
    return variant;
  }
  constexpr std::array<Variant, 9> kVariants = {{
      {.full = true, .aim = true},
      {.plain = true, .aim = true},
      {.full = true, .dense = true, .drains = true},
      {.full = true, .dense = true, .three_replicas = true, .network = true},
      {.plain = true, .dense = true, .drains = true, .network = true},
      {.network = true, .drift = true},
      {.long_faults = true},
      {.for_good = true},
      {.one_fault = true},
  }};
  if (seed >= kFirstSeedWithDisks)
    return {.full = true,
            .aim = seed % 3 == 1,
            .dense = seed % 3 == 2,
            .drains = seed % 3 == 2,
            .disks = true,
            .bad_disks = seed >= kFirstSeedWithBadDisks,
            .managed = seed >= kFirstSeedWithBadDisks && seed % 4 == 3};
  return seed < kFirstHardSeed ? Variant() : kVariants[(seed - kFirstHardSeed) % kVariants.size()];
}

}  // namespace rangewell::sim
