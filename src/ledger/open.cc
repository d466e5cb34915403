#include "ledger/open.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "ledger/backend.h"
#include "ledger/etcd.h"
#include "ledger/sqlite.h"

namespace rangewell::ledger {
namespace {

Result<std::unique_ptr<Backend>> OpenBackend(const std::string& address) {
  absl::string_view rest = address;
  if (absl::ConsumePrefix(&rest, "sqlite:") && !rest.empty()) return OpenSqlite(std::string(rest));
  if (absl::ConsumePrefix(&rest, "etcd:")) return OpenEtcd({.members = absl::StrSplit(rest, ',')});
  return Status(Code::kInvalid,
                "'" + address + "' is not a ledger; write sqlite:PATH or etcd:HOST:PORT,HOST:PORT,...");
}

}  // namespace

Result<std::unique_ptr<Ledger>> Open(io::Loop& loop, const std::string& address) {
  auto backend = OpenBackend(address);
  if (!backend.ok()) return backend.status();
  return BindToLoop(loop, std::move(*backend));
}

}  // namespace rangewell::ledger
