// `rangewell init` and `rangewell pool-id`.

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/pool_address.h"
#include "cli/commands.h"
#include "cli/lease_renewers.h"
#include "cli/ledger_session.h"
#include "cli/pool_id.h"
#include "cli/remark.h"

namespace rangewell::cli {
namespace {

// A server that has not yet read the new map may grant leases for as long as it is confirmed.
constexpr Duration kOldLeasesEnd = kTakeoverWait + kLeaseWait;

Status CannotNote(const std::string& secret_file, const std::string& id) {
  return {Code::kInvalid, fmt::format("cannot write to {}: add the line `pool {}` to it, and run this again",
                                      secret_file, id)};
}

Status CheckNone(const Addresses& unknown, const char* outcome) {
  if (unknown.empty()) return {};
  return {
      Code::kUnavailable,
      fmt::format("{}. The meta servers {} do not reach the ledger, and if they run, they may keep the old "
                  "objects readable. Mend that or stop them. If they are gone, see that another meta server "
                  "runs, and what `rangewell status` says",
                  outcome, fmt::join(unknown, ", "))};
}

}  // namespace

Status Init(const InitOptions& options) {
  if (options.replace && options.just_created) return {Code::kInvalid, "--just-created excludes --replace"};
  const Result<access::Keys> keys = access::LoadKeys({.secrets = SecretSource(options.secret_file)});
  if (!keys.ok()) return keys.status();
  const Result<uint64_t> named = ChoosePoolId(options.pool_id, 0, *keys);
  if (!named.ok()) return named.status();
  // With --pool-id, the servers can be given that too.
  const bool notes_id = !options.replace && !options.secret_file.empty() && *named == 0;
  if (notes_id && ::access(options.secret_file.c_str(), W_OK) != 0)
    return CannotNote(options.secret_file, access::RandomHex(sizeof(uint64_t)));

  const auto session = LedgerSession::Open(options.ledger, options.tls);
  if (!session.ok()) return session.status();
  const Result<Renewers> renewers =
      options.replace ? FindRenewers(**session, ForAtMost(options.timeout)) : Renewers();
  if (!renewers.ok()) return renewers.status();
  if (Status status = CheckNone(renewers->unknown, "nothing was changed"); !status.ok()) return status;
  const Result<uint64_t> founded = (*session)->Found({.pool_id = *named,
                                                      .shards = options.shards,
                                                      .replace = options.replace,
                                                      .id_is_new = options.just_created},
                                                     ForAtMost(options.timeout));
  if (!founded.ok()) return founded.status();
  const std::string id = FormatPoolId(*founded);

  if (options.replace) {
    const Renewers after = FindRenewersAgain(**session, renewers->in_touch, ForAtMost(options.timeout));
    if (Status status = CheckNone(after.unknown, "only the ledger was emptied"); !status.ok()) return status;
    Remark("Waiting {:.0f} s, until no lease on the old objects is left\n", Seconds(kOldLeasesEnd));
    std::this_thread::sleep_for(kOldLeasesEnd);
  } else if (notes_id) {
    // The file may lack its last newline.
    if (!(std::ofstream(options.secret_file, std::ios::app) << "\npool " << id << '\n' << std::flush))
      return CannotNote(options.secret_file, id);
    Remark("The pool's id is now in {}. Give that file to every meta server and node\n", options.secret_file);
  } else if (keys->pool_id() == 0) {
    Remark("Start every meta server and node with --pool-id {}\n", id);
  }
  fmt::print("{}\n", id);
  return {};
}

Status ShowPoolId(const InitOptions& options) {
  const auto session = LedgerSession::Open(options.ledger, options.tls);
  if (!session.ok()) return session.status();
  const Result<wire::PoolMap> map = (*session)->ReadMap(ForAtMost(options.timeout));
  if (map.ok()) fmt::print("{}\n", FormatPoolId(map->pool_id()));
  return map.status();
}

}  // namespace rangewell::cli
