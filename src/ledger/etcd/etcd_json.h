// The ledger's calls in the words of etcd's JSON gateway.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ledger/ledger.h"

namespace rangewell::ledger::etcd {

struct Request {
  std::string path;
  std::string body;         // Empty for a GET.
  bool repeatable = false;  // It does no harm to send it twice.
  bool of_the_past = false;
};

Request TransactionRequest(const Transaction& transaction);
Request ScanRequest(const Scan& scan, uint64_t revision = 0);  // 0 is the latest.
Request CompactionRequest(const std::string& revision);        // Answered when the compaction has ended.
Request StatusRequest();
Request MemberListRequest();
Request DefragmentRequest();  // These two are answered with nothing that ParseReply accepts.
Request DisarmRequest(const std::string& member_id);
Request MetricsRequest();  // Its answer is not JSON, and goes to ParseMetrics.
Request ProbeRequest();    // Only a member that is in touch with a quorum answers it.

// The answer to any of these. The fields that a request does not have stay as they are here.
struct Reply {
  uint64_t cluster = 0;
  uint64_t member = 0;
  uint64_t term = 0;  // Rises with every election.
  bool succeeded = false;
  bool too_large = false;       // Of a transaction. Nothing else is then set.
  bool lacks_revision = false;  // Of a scan of the past. Likewise.
  Page page;
  size_t members = 0;
  uint64_t log_entries = 0;  // That the member knows to be committed.
  uint64_t applied_entries = 0;
  uint64_t bytes_in_use = 0;
  uint64_t file_bytes = 0;
  std::vector<std::string> members_out_of_space;  // Their ids. While there is any, etcd takes no write.
  uint64_t quota = 0;
  uint64_t snapshots_begun = 0;
  uint64_t snapshots_ended = 0;

  // The member reuses no page meanwhile, so what it has in use says nothing of the records.
  bool snapshot_open() const { return snapshots_begun > snapshots_ended; }
};

// These give nothing unless `body` is a well-formed answer.
std::optional<Reply> ParseReply(std::string_view body);
std::optional<Reply> ParseMetrics(std::string_view body);

}  // namespace rangewell::ledger::etcd
