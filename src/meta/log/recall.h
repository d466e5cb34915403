// What a mark tells of a log's tombstones, and how a repair makes up for the entries that were lost.
//
// Every mark has the log's *bounds*, and a witness's also has its latest tombstones. A repair logs those
// again, so a node or a disk loses the shard only if it has missed a lost tombstone that no mark has.
#pragma once

#include <span>
#include <string>

#include "meta/log/log_state.h"

namespace rangewell::meta {

// These two are for the fields of a mark.
std::string DescribeBounds(const LogState& log);
std::string DescribeRecent(const LogState& log);
wire::Mark WitnessMarkOf(const LogState& log, Roster& roster);

// The epoch from which the log has gone on without the other's last entries, if every change since has left a
// tombstone that ends the other's versions. So it is when a witness comes after the repair. Otherwise 0.
uint64_t EpochThatOverrules(const LogState& log, const LogState& other);

// Before the log takes the marks' history, with the latest mark first. Raises its base and its checkpoint
// past all lost changes but those whose tombstones it gives.
wire::RecentTombstones MakeUpForLostEntries(LogState& log, std::span<const wire::Mark* const> marks,
                                            uint64_t epoch);

// For a log that has just been read.
void AdoptFromOlderRelease(LogState& log);

}  // namespace rangewell::meta
