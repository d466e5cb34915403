// What each kind of server shows at its --http address.
//
// /healthz fails only if restarting the process would help. /readyz also fails while the server is not yet,
// or no longer, doing its part in the pool.
#pragma once

#include <vector>

#include "access/credentials.h"
#include "meta/server.h"
#include "monitor/http_server.h"
#include "node/node.h"

namespace rangewell::monitor {

// `loops` are those that the node was started on. Visitors' tokens are checked against `credentials`.
Site NodeSite(node::Node& node, std::vector<io::Loop*> loops, access::CredentialsPtr credentials);

struct MetaThread {
  meta::Server* server = nullptr;
  io::Loop* loop = nullptr;
};

// Also has the status page, at /, which is the first thread's.
Site MetaSite(const std::vector<MetaThread>& threads, access::CredentialsPtr credentials);

}  // namespace rangewell::monitor
