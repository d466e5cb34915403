#include "ledger/open.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "ledger/backend.h"
#include "ledger/etcd.h"
#include "ledger/sqlite.h"

namespace rangewell::ledger {
namespace {

Result<std::unique_ptr<Backend>> OpenBackend(const std::string& address, access::CredentialsPtr credentials,
                                             uint64_t first_member) {
  absl::string_view rest = address;
  if (absl::ConsumePrefix(&rest, "sqlite:") && !rest.empty()) return OpenSqlite(std::string(rest));
  if (absl::ConsumePrefix(&rest, "etcd:")) {
    std::vector<std::string> members = absl::StrSplit(rest, ',');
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
