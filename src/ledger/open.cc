#include "ledger/open.h"

#include <absl/strings/strip.h>

#include <algorithm>

#include "base/text.h"
#include "base/values.h"
#include "ledger/backend.h"
#include "ledger/etcd/etcd.h"
#include "ledger/sqlite/sqlite.h"

namespace rangewell::ledger {
namespace {

// Empty if the address is of another kind.
std::string SqlitePath(absl::string_view address) {
  return absl::ConsumePrefix(&address, "sqlite:") ? Unwrapped(std::string(address)) : "";
}

Result<std::unique_ptr<Backend>> OpenBackend(const std::string& address, access::CredentialsPtr credentials,
                                             uint64_t first_member) {
  if (const std::string path = SqlitePath(address); !path.empty()) return OpenSqlite(path);
  absl::string_view rest = address;
  if (absl::ConsumePrefix(&rest, "etcd:")) {
    auto parsed = ParseAddresses(std::string(rest));
    if (!parsed.ok()) return parsed.status();
    std::vector<std::string>& members = *parsed;
    std::ranges::rotate(members, members.begin() + static_cast<ptrdiff_t>(first_member % members.size()));
    return OpenEtcd({.members = std::move(members), .credentials = std::move(credentials)});
  }
  return Status(Code::kInvalid,
                "'" + address + "' is not a ledger; write sqlite:PATH or etcd:HOST:PORT,HOST:PORT,...");
}

}  // namespace

Result<std::unique_ptr<Ledger>> Open(io::Loop& loop, const std::string& address,
                                     access::CredentialsPtr credentials, uint64_t first_member) {
  auto backend = OpenBackend(address, std::move(credentials), first_member);
  if (!backend.ok()) return backend.status();
  return BindToLoop(loop, std::move(*backend));
}

Status Create(const std::string& address, bool replace_damaged) {
  const std::string path = SqlitePath(address);
  return path.empty() ? Status() : CreateSqlite(path, replace_damaged);
}

}  // namespace rangewell::ledger
