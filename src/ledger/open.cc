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

Result<std::unique_ptr<Backend>> OpenBackend(const std::string& address, access::CredentialsPtr credentials,
                                             uint64_t first_member) {
  absl::string_view rest = address;
  if (absl::ConsumePrefix(&rest, "sqlite:") && !Unwrapped(std::string(rest)).empty())
    return OpenSqlite(Unwrapped(std::string(rest)));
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

}  // namespace rangewell::ledger
