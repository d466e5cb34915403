// Whatever answers on etcd's port must not crash a meta server.
#include "fuzzing.h"
#include "ledger/etcd/etcd_json.h"

namespace rangewell::fuzz {

void Fuzz(Input input) {
  // Half the inputs get a good header, which the fuzzer would take long to find.
  const std::string header =
      input.UpTo(1) ? R"({"header":{"raft_term":"1","revision":"2"},"kvs":[{"key":)" : "";
  ledger::etcd::ParseReply(header + std::string(input.Rest()));
}

}  // namespace rangewell::fuzz
