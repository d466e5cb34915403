#include "cli/pool_id.h"

#include <fmt/format.h>

#include "base/pool_address.h"

namespace rangewell::cli {

Result<uint64_t> ChoosePoolId(uint64_t by_flag, uint64_t by_address, const access::Keys& keys) {
  using Source = std::pair<const char*, uint64_t>;
  Source chosen("", 0);
  for (const Source& source : {Source("--pool-id", by_flag), Source("--pool", by_address),
                               Source(keys.secrets ? "the secret" : "the token", keys.pool_id())}) {
    if (chosen.second == 0) chosen = source;
    if (source.second == 0 || source.second == chosen.second) continue;
    return Status(Code::kInvalid,
                  fmt::format("{} names the pool {}, but {} names {}", chosen.first,
                              FormatPoolId(chosen.second), source.first, FormatPoolId(source.second)));
  }
  return chosen.second;
}

Result<uint64_t> RequirePoolId(uint64_t by_flag, uint64_t by_address, const access::Keys& keys) {
  Result<uint64_t> id = ChoosePoolId(by_flag, by_address, keys);
  if (!id.ok() || *id != 0) return id;
  return Status(Code::kInvalid,
                "it must be told its pool's id: give --pool-id ID, or add the line `pool ID` to the secret. "
                "`rangewell init` prints a new pool's. For one that exists, run `rangewell status`, or "
                "`rangewell pool-id --ledger LEDGER`");
}

}  // namespace rangewell::cli
