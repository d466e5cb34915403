// What each command of the rangewell program takes. cli/arguments fills these in from the command line.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "access/key_sources.h"
#include "base/limits.h"
#include "base/pool_address.h"
#include "launch/custodian.h"
#include "meta/config.h"
#include "node/config.h"
#include "rangewell/status.h"

namespace rangewell::cli {

// local_pool.cc

struct UpOptions {
  uint32_t nodes = 3;
  uint32_t metas = 2;
  uint64_t memory = uint64_t{256} << 20;
  bool overcommit = false;  // As in NodeOptions.
  uint32_t replicas = kDefaultReplicas;
  bool shedding = true;
  std::string ledger = "sqlite";
  std::string dir;  // Empty means the default.
  // Gives the shell back once the pool serves: after 0.3 s with SQLite, in one run. It is off so that Ctrl-C
  // ends a trial and leaves nothing behind. Turn it on in scripts. See journal/local-pools.md.
  bool detach = false;
  // Admits whoever has a token, and keeps namespaces apart, at a cost too small to measure in reads. It is
  // off because every client then needs a token. Turn it on to share the pool with some users. See
  // journal/access.md.
  bool secure = false;
  bool insecure = false;      // As in ServerOptions.
  bool share_memory = false;  // As in node::Config.
  uint64_t disk_size = 0;     // For each node, if it is to have a disk.
  // Encrypts every connection. It is off because a local pool's bytes cross no network, and reads took three
  // times the processor time when it was added. Turn it on to try clients with TLS. See journal/access.md,
  // and journal/costs-of-the-fixes.md for today's cost.
  bool tls = false;
};
Status Up(const UpOptions& options);
Status Down(const std::string& dir);

// servers.cc

struct ServerOptions {
  // Serves metrics and health checks, at a cost that was not measured. It is off because it opens a port that
  // asks for no token. Set it wherever the pool is monitored. See journal/hostile-peers.md.
  std::string http;
  // Lets a server without a secret admit other users, and listen beyond loopback. That saves handing out
  // tokens, and 22 us for each new connection. It is off because whoever can connect may then read, write and
  // remove anything. Turn it on only in a network that you wholly trust. See journal/access.md.
  bool insecure = false;
  // Tokens keep strangers and tenants apart, and TLS keeps the bytes from those who can see the network. Both
  // are off until they are given files, which only an operator can make, and TLS costs processor time. Use a
  // secret beyond loopback, and TLS where the network is not trusted. See journal/access.md.
  std::string secret_file;
  io::TlsFiles tls;
};

struct NodeOptions {
  node::Config config = {.listen = "127.0.0.1:7410"};
  PoolAddress pool;
  ServerOptions server;
  int threads = 0;  // 0 picks a number.
  // Takes more memory than there is, which gives tiny objects a larger allowance for their keys. It is off
  // because the kernel kills such a node as it fills. Turn it on only for one that never will. See
  // journal/bugs/more-memory-than-there-is.md.
  bool overcommit = false;
  // Lets a checker tell an eviction from a loss: in 100,000 random records it found 64,438 more violations.
  // It is off because it writes a line for each replica, without bound. Set it for a fault test. See
  // journal/exact-checker.md.
  std::string replica_log;
  // The custodian that holds its memory after SIGTERM. With one, a rolling restart of a full pool keeps all
  // of it, and without, 6%. It is off because a custodian must be running: `up`, the systemd unit and the
  // chart start one, and set this. Set it wherever nodes are restarted. See journal/restarts.md.
  std::string custodian;
  // A folder on each drive. What memory evicts is then kept there, which lifts the hits of a pool that is too
  // small for its traffic. There is none by default, since it wears the drive. See journal/disk-tier.md.
  std::vector<std::string> disks;
  uint64_t disk_size = 0;  // Of each.
  // With it, an SSD that cannot be mounted keeps no node down, so the recipes in deploy/ set it. There is no
  // figure. It is off so that folders are made, and a wrong one is refused. Turn it on where each folder is
  // a mount point. See journal/bugs/bad-drive-kept-its-node-down.md.
  bool skip_missing_disks = false;
};
Status RunNode(const NodeOptions& options);
Status RunCustodian(const launch::CustodianOptions& options);

struct MetaOptions {
  meta::Config config = {.listen = "127.0.0.1:7400"};
  ServerOptions server;
  std::string ledger;
  io::TlsFiles ledger_tls;  // Empty means the server's own.
  // Each is a whole server, so puts and lookups scale with them. There is one by default, since each takes a
  // port, and a stream from every node. Add more when a server's thread is over half busy:
  // journal/meta-on-several-cores.md.
  int threads = 1;
};
Status RunMeta(const MetaOptions& options);

// init.cc

struct InitOptions {
  std::string ledger;
  uint64_t pool_id = 0;  // 0 for the secret's, or else a new one.
  uint32_t shards = 0;   // 0 for the default.
  // Empties the ledger's pool. There is no figure to give. It is off because every object is forgotten. See
  // journal/bugs/replace-returns-early.md.
  bool replace = false;
  // Lets a pool with a given id take puts at once, and not after 15 s. It is off because that id's ledger may
  // have been wiped, while its leases still run. Turn it on in a launcher that has just made the id up. See
  // journal/bugs/init-skips-the-wait.md.
  bool just_created = false;
  std::string secret_file;
  double timeout = 30;
  io::TlsFiles tls = {};
};
Status Init(const InitOptions& options);
Status ShowPoolId(const InitOptions& options);

// recover.cc

struct RecoverCommand {
  std::string ledger;
  PoolAddress pool;
  uint64_t pool_id = 0;
  // These two are orders, and have no gain to measure. They are off because one may bring removed objects
  // back, and the other destroys objects. Give one when `recover` says that replicas are unproved. See
  // journal/lost-ledger.md.
  bool keep_unproved = false;
  bool drop_unproved = false;
  // Proves less, so more needs an order. There is no figure. It is off so that a roll call can spare that
  // order. Turn it on if other nodes than those that answer may have served the pool. See
  // journal/lost-ledger.md.
  bool leases_only = false;
  uint32_t shards = 0;  // 0 for the default.
  std::vector<std::string> only;
  std::vector<std::string> dead;
  bool yes = false;
  double timeout = 60;
  std::string token_file;
  std::string secret_file;
  io::TlsFiles tls;
  io::TlsFiles ledger_tls;  // Empty means `tls`.
};
Status Recover(const RecoverCommand& command);

// keys.cc

struct TokenCommand {
  std::vector<std::string> name_spaces;
  std::string right = "read";
  std::string name;  // Empty picks one.
  std::string secret_file;
  std::string output = "-";
};
Status MakeSecret(const std::string& output);
Status MakeToken(const TokenCommand& command);
// `replace` overwrites files that exist, which saves deleting them, and has no figure. It is off because all
// who trust the old authority are locked out. Turn it on to replace them on purpose. See
// journal/bugs/keys-overwritten.md.
Status MakeCertificates(const std::string& dir, const std::vector<std::string>& hosts, bool replace);

// The file if there is one, and otherwise RANGEWELL_SECRET.
access::TextOrFile SecretSource(const std::string& file);

// objects.cc

// `progress`, `json` and `watch` below only choose what is printed, and a drain's `cancel` what is done. They
// have no gain to measure, and no journal entry.

struct PoolOptions {
  std::string address;  // Empty means the pool in the default folder.
  std::string name_space = "default";
  double timeout = 60;
  std::string token_file;
  std::string tls_authority;
};

struct PutCommand {
  std::string key;
  std::string file;
  uint32_t replicas = 0;
  std::optional<Duration> ttl;
  bool progress = false;
};
Status Put(const PoolOptions& pool, const PutCommand& command);

struct ReadCommand {
  std::string key;
  std::vector<std::string> ranges;
  std::string output = "-";
  bool progress = false;
};
Status Read(const PoolOptions& pool, const ReadCommand& command);

Status Stat(const PoolOptions& pool, const std::string& key, bool json);
Status Remove(const PoolOptions& pool, const std::string& key);

// namespaces.cc

Status List(const PoolOptions& pool, const std::string& prefix, bool json);

struct ClearCommand {
  std::optional<std::string> prefix;
  bool yes = false;
  double timeout = 600;
};
Status Clear(const PoolOptions& pool, const ClearCommand& command);

// keeping.cc

Status Explain(const PoolOptions& pool, const std::string& key, bool json);

struct KeepCommand {
  std::vector<std::string> keys;
  double seconds = 0;  // For a pin.
};
Status Pin(const PoolOptions& pool, const KeepCommand& command);
Status Prefetch(const PoolOptions& pool, const KeepCommand& command);

struct ResizeCommand {
  std::string node;
  uint64_t memory = 0;
  double timeout = 3600;
};
Status Resize(const PoolOptions& pool, const ResizeCommand& command);

// status.cc

Status ShowStatus(const PoolOptions& pool, bool json, bool watch);

// plan.cc

Status ShowPlan(const PoolOptions& pool, const std::optional<std::string>& name_space, bool json);

// quota.cc

struct QuotaCommand {
  std::string name_space;
  std::optional<std::string> size;  // Or "none". Without it, the quota is shown.
};
Status Quota(const PoolOptions& pool, const QuotaCommand& command, bool json);

// drain.cc

struct DrainCommand {
  std::string node;
  bool cancel = false;
  double timeout = 3600;
};
Status Drain(const PoolOptions& pool, const DrainCommand& command);

// forget.cc

struct ForgetCommand {
  std::vector<std::string> addresses;
  bool yes = false;
};
Status Forget(const PoolOptions& pool, const ForgetCommand& command);

}  // namespace rangewell::cli
