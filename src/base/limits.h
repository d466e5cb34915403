// The limits and times that more than one role must agree on. A limit that concerns one class is beside it.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace rangewell {

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr size_t kMaxNamespaceBytes = 128;
inline constexpr size_t kMaxAttributeBytes = 256 * kKiB;
inline constexpr uint64_t kMaxObjectBytes = 64 * kGiB;
// An object's size, a checksum for each part of 64 KiB, and its attributes.
inline constexpr size_t kMaxManifestBytes = 8 + 4 * (kMaxObjectBytes / (64 * kKiB)) + kMaxAttributeBytes;
inline constexpr uint32_t kDefaultReplicas = 2;
inline constexpr uint32_t kMaxReplicas = 16;
inline constexpr uint32_t kMaxShards = 4096;
inline constexpr size_t kMaxNodes = 65536;
inline constexpr size_t kMaxAddressBytes = 300;
inline constexpr std::chrono::days kMaxTtl{3650};
inline constexpr std::chrono::days kMaxPin{30};
inline constexpr size_t kMaxClearedPrefixBytes = 256;  // Each length in a log costs inventories a hash.
inline constexpr size_t kMaxQuotas = 1000;
inline constexpr uint64_t kMinQuota = 4 * kKiB;  // Less is probably a size without its unit.

// These bound the one part of a call that its deadline cannot cut short, which is freeing its memory.
inline constexpr size_t kMaxRangesPerRead = size_t{1} << 22;
inline constexpr size_t kMaxBuffersPerCall = size_t{1} << 22;
inline constexpr size_t kMaxKeysPerCall = size_t{1} << 16;
inline constexpr size_t kMaxAttributeBytesPerStat = 128 * kMiB;

inline constexpr size_t kMaxExtentsPerRequest = size_t{1} << 16;
inline constexpr size_t kMaxKeysPerTouch = 4096;
inline constexpr size_t kMaxKeysPerLookup = 256;
inline constexpr size_t kMaxItemsPerReport = 4096;  // From a node to a meta server.
inline constexpr size_t kMaxSparesPerQuestion = 1024;
inline constexpr size_t kMaxMovesPerStep = 256;  // Of a resize.
inline constexpr uint64_t kMaxWriteStep = 512 * kKiB;
// An object whose bytes and attributes come to no more than this travels in one message, with others like it.
inline constexpr size_t kMaxSmallObjectBytes = 16 * kKiB;
inline constexpr size_t kMaxSmallWrites = 64;  // In that message.
inline constexpr size_t kMaxOrdersPerResponse = 256;
inline constexpr size_t kMaxFrameBytes = 16 * kMiB;

// No server holds anything for a call longer than this, whatever the call's deadline.
inline constexpr Duration kMaxCallTime = 10min;

// A reader gives each request at most this long, so one that stalls pins no object for minutes.
inline constexpr Duration kLongestRequest = 10s;

// How long to wait for a span to pass on another clock, whose rate may differ by up to a tenth.
constexpr Duration WithClockMargin(Duration span) { return span + span / 10; }

// A node may serve a shard for kLease from when it asked its owner, or for kRenewal from before a poll.
inline constexpr Duration kLease = 10s;
inline constexpr Duration kLeaseWait = WithClockMargin(kLease);
inline constexpr Duration kRenewal = 7s;
inline constexpr Duration kRenewalWait = WithClockMargin(kRenewal);
// Polls renew a lease for at most this long after the last one from an owner.
inline constexpr Duration kDefaultOutageLimit = 2h;

// A meta server beats in the ledger, and is confirmed for kConfirmedFor from sending a beat that landed.
// Others take its shards after seeing no beat for kTakeoverWait, by when it is no longer confirmed.
inline constexpr Duration kRenewalInterval = 250ms;
inline constexpr Duration kConfirmedFor = 1750ms;
inline constexpr Duration kTakeoverWait = 2s;

// A repair waits this long for the node that suits it best, at its owner or in that node's own queue.
inline constexpr Duration kRepairPatience = 10s;

// A node and a meta server exchange a heartbeat this often, and give up on a stream that stays silent.
inline constexpr Duration kHeartbeatInterval = 1s;
inline constexpr Duration kSilenceLimit = 3s;
// A node dials a lost meta server again within this time.
inline constexpr Duration kLongestRedialPause = 2s;
// So a server that has been running for this long has heard from every node that can reach it.
inline constexpr Duration kGatherNodesFor = 4s;

}  // namespace rangewell
