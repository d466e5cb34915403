// What the scenarios that kill servers say of the harm done.
#pragma once

#include "check/findings.h"

namespace rangewell::bench {

// The stretches, begun in `span`, during which puts failed or took over a second. They are in order.
std::vector<Interval> PutOutages(const Record& record, Interval span);
double LongestPutOutage(const Record& record, Interval span);

// Adds the fields `survivor_*`. They cover the reads whose object had been acknowledged when they were due,
// and had a replica on a live node from then until their deadline. Clients that were ever cut off are left
// out. It needs the nodes' replica logs.
void AddSurvivorFields(const Findings& findings, Report& report);

// The highest p99 among the rows of a report's "by_second".
double WorstSecondP99Ms(const Report& report);

}  // namespace rangewell::bench
