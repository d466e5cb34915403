// Brings what nodes wrote to their --replica-log into a record, and saves it with the record.
#pragma once

#include <filesystem>

#include "workload/record.h"

namespace rangewell::bench {

// The namespace that a run's clients use.
std::string NamespaceOfRun(uint64_t nonce);

// `logs` has a file for each node, in order. Lines about other keys than the record's are left out.
// For nodes that ran on this machine, `zero` is when the workload's clock started, by Now().
void AddReplicaLogs(const std::vector<std::filesystem::path>& logs, Record& record,
                    std::optional<double> zero = {});

// A line of a record file. Reading gives an event whose key is still to be looked up.
std::string ReplicaEventLine(const Workload& workload, const ReplicaEvent& event);
ReplicaEvent ReadReplicaEvent(const nlohmann::json& line, double t, uint32_t node);

}  // namespace rangewell::bench
