// What each command of the rangewell program takes. main.cc fills these in from the command line; it alone
// includes the parser, which is slow to compile.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "access/key_sources.h"
#include "base/limits.h"
#include "meta/config.h"
#include "node/config.h"
#include "rangewell/status.h"

namespace rangewell::cli {

// local_pool.cc

struct UpOptions {
  uint32_t nodes = 3;
  uint32_t metas = 2;
  uint64_t memory = uint64_t{256} << 20;
  uint32_t replicas = kDefaultReplicas;
  bool shedding = true;
  std::string ledger = "sqlite";
  std::string dir;  // Empty means the default.
  bool detach = false;
  bool secure = false;
  bool share_memory = false;  // As in node::Config.
  bool tls = false;
};
Status Up(const UpOptions& options);
Status Down(const std::string& dir);

// servers.cc

struct ServerOptions {
  std::string http;
  bool insecure = false;
  std::string secret_file;
  io::TlsFiles tls;
};

struct NodeOptions {
  node::Config config = {.listen = "127.0.0.1:7410"};
  ServerOptions server;
  int threads = 0;  // 0 picks a number.
  std::string replica_log;
};
Status RunNode(const NodeOptions& options);

struct MetaOptions {
  meta::Config config = {.listen = "127.0.0.1:7400"};
  ServerOptions server;
  std::string ledger;
  io::TlsFiles ledger_tls;  // Empty means the server's own.
};
Status RunMeta(const MetaOptions& options);

// init.cc

struct InitOptions {
  std::string ledger;
  uint32_t shards = meta::Config{}.shards;
  bool replace = false;
  bool just_created = false;
  double timeout = 30;
  io::TlsFiles tls = {};
};
Status Init(const InitOptions& options);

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
Status MakeCertificates(const std::string& dir, const std::vector<std::string>& hosts, bool replace);

// The file if there is one, and otherwise RANGEWELL_SECRET.
access::Source SecretSource(const std::string& file);

// objects.cc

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

// status.cc

Status ShowStatus(const PoolOptions& pool, bool json, bool watch);

// drain.cc

struct DrainCommand {
  std::string node;
  bool cancel = false;
  double timeout = 3600;
};
Status Drain(const PoolOptions& pool, const DrainCommand& command);

}  // namespace rangewell::cli
