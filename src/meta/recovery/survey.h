// What the ledger, the meta servers and the nodes of a pool say of its history.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "io/loop.h"
#include "ledger/ledger.h"
#include "rangewell/status.h"
#include "wire/caller.h"

namespace rangewell::meta {

struct RolledNode {
  std::string address;
  wire::NodeRoll roll;
  uint64_t incarnation = 0;
};

using RunName = std::pair<std::string, uint64_t>;  // A node's address and incarnation.

struct Survey {
  uint64_t pool_id = 0;
  ledger::Page page;
  std::vector<wire::ServerRoll> servers;
  // The servers that may be renewing leases, and did not answer. Nothing listens at the first's addresses.
  std::set<std::string> refusing;
  std::set<std::string> silent;
  std::vector<RolledNode> nodes;
  std::set<RunName> mute;  // Servers hear them, but they did not answer.
};

std::optional<uint64_t> GenerationIn(const ledger::Page& page);  // Its id, if there is a map.

// Takes one survey. No node is asked while a server that it knows of has yet to be.
class Surveyor {
 public:
  struct Options {
    uint64_t pool_id = 0;  // 0 for that of the servers, or without any for the ledger's.
    std::vector<std::string> servers;
    std::vector<std::string> dead;  // They are not asked.
    access::CredentialsPtr credentials = nullptr;
    // As in a RollCall. No server is fenced unless the ledger still has this generation.
    uint32_t fence = 0;
    std::optional<uint64_t> generation = {};
    std::set<RunName> mute = {};  // As in an earlier survey. They get only a moment.
  };

  Surveyor(io::Loop& loop, ledger::Ledger& ledger, Options options, std::function<void(Result<Survey>)> done);

 private:
  struct Route {
    wire::Caller* server = nullptr;
    uint64_t peer = 0;
  };

  void AddServer(const std::string& address);
  void AskServer(wire::Caller& server);
  void TakeServer(wire::Caller& server, const wire::Message* answer);
  void AskNode(const RunName& run, size_t attempt);
  void Advance();
  void End(Result<Survey> result);

  io::Loop& loop_;
  const Options options_;
  std::function<void(Result<Survey>)> done_;
  const Time patient_until_;
  Survey survey_;
  std::map<std::string, wire::Caller> servers_;
  std::deque<std::unique_ptr<io::Timer>> retries_;
  std::map<RunName, std::vector<Route>> routes_;
  std::deque<RunName> unasked_;
  size_t servers_awaited_ = 0;
  size_t nodes_awaited_ = 0;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
