// `rangewell recover`.

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/text.h"
#include "base/values.h"
#include "cli/commands.h"
#include "cli/confirm.h"
#include "cli/pool_id.h"
#include "cli/pool_plan.h"
#include "cli/recovery_run.h"
#include "rangewell/client.h"

namespace rangewell::cli {
namespace {

constexpr Duration kLookEvery = 200ms;
constexpr double kSecondsForNodesToEnter = 10;
// Every server has read the new map by then. A halt that lasts needs another run, while the leases are proof.
constexpr double kSecondsForHaltsToEnd = 5;

// That of the pool which `up` started on this ledger, if there is one.
std::string LocalAddressFor(const std::string& ledger) {
  const std::filesystem::path file = ledger.substr(ledger.find(':') + 1);
  for (const std::string& dir : {file.parent_path().parent_path().string(), std::string()}) {
    const Result<std::filesystem::path> folder = PoolFolder(dir);
    const Result<Cluster> cluster = folder.ok() ? ReadCluster(*folder) : folder.status();
    if (cluster.ok() && LedgerOf(*cluster).address == ledger) return cluster->address;
  }
  return "";
}

Result<access::KeyWatcher> KeysFor(const RecoverCommand& command) {
  const std::string variable = FromEnvironment("RANGEWELL_INSECURE");
  const Result<bool> insecure = variable.empty() ? false : ParseSwitch(variable);
  if (!insecure.ok()) return insecure.status();
  return access::KeyWatcher::Start({.token = {FromEnvironment("RANGEWELL_TOKEN"), command.token_file},
                                    .secrets = SecretSource(command.secret_file),
                                    .tls = command.tls,
                                    .only_user = *insecure ? std::nullopt : std::optional(geteuid())});
}

Result<meta::RecoveryOptions> OptionsFor(const RecoverCommand& command, LedgerSession& session,
                                         const access::CredentialsPtr& credentials) {
  PoolAddress pool = command.pool;
  if (const std::string local = pool.servers.empty() ? LocalAddressFor(command.ledger) : ""; !local.empty()) {
    Result<PoolAddress> parsed = ParsePoolAddress(local);
    if (!parsed.ok()) return parsed.status();
    pool = std::move(*parsed);
  }
  const Result<uint64_t> id = ChoosePoolId(command.pool_id, pool.pool_id, *credentials->keys());
  if (!id.ok()) return id.status();
  pool.pool_id = *id;

  // This also waits for a ledger that has only just been started.
  const Result<wire::PoolMap> map = session.ReadMap(ForAtMost(command.timeout));
  if (!map.ok() && map.status().code() != Code::kInvalid) return map.status();
  if (pool.servers.empty() && map.ok()) {
    for (const auto& member : map->members()) pool.servers.push_back(member.address());
  }
  if (pool.servers.empty()) {
    return Status(Code::kInvalid, (map.ok() ? "the ledger lists no meta server" : map.status().message()) +
                                      ", so name the pool's meta servers with --pool");
  }
  using enum meta::RecoveryOptions::Unproved;
  return meta::RecoveryOptions{.pool_id = pool.pool_id,
                               .servers = pool.servers,
                               .dead = command.dead,
                               .unproved = command.keep_unproved   ? kKeep
                                           : command.drop_unproved ? kDrop
                                                                   : kAsk,
                               .only = command.only,
                               .credentials = credentials,
                               .leases_only = command.leases_only,
                               .shards = command.shards != 0 ? command.shards : meta::kDefaultShards};
}

// It names the pool, since some of the servers may be dead, and unknown to the new ledger.
Status AwaitServing(const RecoverCommand& command, LedgerSession& session,
                    const meta::RecoveryOptions& options) {
  const Result<wire::PoolMap> map = session.ReadMap(ForAtMost(command.timeout));
  if (!map.ok()) return map.status();
  const std::optional<access::Token> token = options.credentials->keys()->token;
  const ClientOptions client_options{.threads = 1,
                                     .connect_timeout = FromSeconds(command.timeout),
                                     .token = token ? token->Reveal() : "",
                                     .tls_ca_file = command.tls.authority};
  const auto client =
      Client::Connect(PoolAddress{map->pool_id(), options.servers}.ToString(), client_options);
  if (!client.ok()) return client.status();
  const KeepTrying halt_may_end = ForAtMost(kSecondsForHaltsToEnd);
  for (const KeepTrying keep_trying = ForAtMost(command.timeout);; std::this_thread::sleep_for(kLookEvery)) {
    const Result<PoolStatus> pool = (*client)->Describe();
    if (pool.ok() && pool->serving) return {};
    if (pool.ok() && pool->halted && !halt_may_end().ok())
      return {Code::kUnavailable,
              "the plan was carried out, but the pool is halted. " + pool->advice.front()};
    if (!keep_trying().ok())
      return {Code::kTimeout,
              "the plan was carried out, but the pool does not serve yet: see `rangewell status`"};
  }
}

// Gives what there is to say of the replicas that stay out.
std::string AwaitNodes(LedgerSession& session, meta::RecoveryOptions options) {
  const std::vector<std::string> only = std::exchange(options.only, {});
  options.unproved = meta::RecoveryOptions::kAsk;
  for (const KeepTrying keep_trying = ForAtMost(kSecondsForNodesToEnter);;
       std::this_thread::sleep_for(kLookEvery)) {
    const Result<meta::RecoveryPlan> plan = RecoveryRun(session, options).Plan();
    if (!plan.ok() || plan->step == meta::RecoveryPlan::kNothingToDo) return "";
    const bool expected =
        only.empty() || std::ranges::find_first_of(plan->unproved, only) != plan->unproved.end();
    if (!expected || !keep_trying().ok()) return plan->text;
  }
}

}  // namespace

Status Recover(const RecoverCommand& command) {
  if (command.keep_unproved && command.drop_unproved)
    return {Code::kInvalid, "--keep-unproved excludes --drop-unproved"};
  if (!command.only.empty() && !command.keep_unproved && !command.drop_unproved)
    return {Code::kInvalid, "--only requires --keep-unproved or --drop-unproved"};
  const auto keys = KeysFor(command);
  if (!keys.ok()) return keys.status();
  const auto session =
      LedgerSession::Open(command.ledger, command.ledger_tls.empty() ? command.tls : command.ledger_tls);
  if (!session.ok()) return session.status();
  const Result<meta::RecoveryOptions> options = OptionsFor(command, **session, keys->credentials());
  if (!options.ok()) return options.status();

  RecoveryRun run(**session, *options);
  const Result<meta::RecoveryPlan> plan = run.Plan();
  if (!plan.ok()) return plan.status();
  fmt::print("{}", plan->text);
  std::fflush(stdout);
  if (plan->step == meta::RecoveryPlan::kNothingToDo) return {};
  if (plan->step == meta::RecoveryPlan::kNeedsOrder)
    return {Code::kUnavailable, "nothing was changed, since some replicas are unproved"};
  if (Status agreed = command.yes ? Status() : Confirm("Go on?", "nothing was changed"); !agreed.ok())
    return agreed;
  if (Status status = run.CarryOut(*plan); !status.ok()) return status;
  if (Status status = AwaitServing(command, **session, *options); !status.ok()) return status;
  const std::string left_out = AwaitNodes(**session, *options);
  fmt::print("Done: the pool serves.\n{}", left_out);
  return {};
}

}  // namespace rangewell::cli
