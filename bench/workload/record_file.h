// Records as files: a workload file whose lines also say how each operation ended.
#pragma once

#include <filesystem>

#include "workload/record.h"

namespace rangewell::bench {

// One load generator's part of a workload: the clients whose number leaves `index` when divided by `count`.
struct Share {
  uint32_t index = 0;
  uint32_t count = 1;

  bool Has(uint32_t client) const { return client % count == index; }
};

// `verdicts`, if any, are written for people to read. Whoever loads the record judges it afresh.
void WriteRecord(const std::filesystem::path& file, const Record& record, Share share = {},
                 std::span<const Verdict> verdicts = {});

// Reads a whole record, or merges all the shares of one. With `some_lost`, shares may be missing, as when a
// generator's machine was destroyed. Their puts that others read then count as puts of unknown outcome.
Record ReadRecord(const std::vector<std::filesystem::path>& files, bool some_lost = false);

}  // namespace rangewell::bench
