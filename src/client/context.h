// What all of a client's operations share.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "client/admission.h"
#include "client/call_table.h"
#include "client/lane.h"
#include "client/open_views.h"
#include "client/resolver.h"
#include "client/router.h"
#include "client/tallies.h"
#include "client/touch.h"
#include "transfer/dispatcher.h"

namespace rangewell::client {

struct Context {
  Context(const std::vector<io::Loop*>& loops, io::Loop& timer_loop, std::vector<std::string> metas,
          access::CredentialsPtr own_credentials, bool shared_memory)
      : credentials(std::move(own_credentials)),
        calls(timer_loop, loops),
        dispatcher(loops.front()->Random()),
        local_nodes(shared_memory ? std::make_unique<transfer::LocalNodes>(*loops.front(), credentials)
                                  : nullptr),
        lanes(MakeLanes(loops, credentials, local_nodes.get())),
        views(loops.front()->Random()),
        router(*loops.front(), credentials, std::move(metas)),
        resolver(lanes.front()->connections(), router, tallies) {}

  // The earliest of the least loaded, so that a quiet client keeps to few threads and few connections.
  // A busy client that can spare its first lane leaves that one to lookups and refusals, which must be quick.
  Lane& IdlestLane() const {
    bool spare_first = lanes.size() > 4 && lanes[0]->load() + lanes[1]->load() > 0;
    return **std::min_element(lanes.begin() + (spare_first ? 1 : 0), lanes.end(),
                              [](auto& a, auto& b) { return a->load() < b->load(); });
  }

  // The loop on which `router` may be used.
  io::Loop& meta_loop() const { return lanes.front()->loop(); }

  const access::CredentialsPtr credentials;
  Tallies tallies;
  Admission admission;
  Admission put_admission;  // Puts give way to reads, so they have a queue of their own.
  CallTable calls;
  transfer::Dispatcher dispatcher;
  std::unique_ptr<transfer::LocalNodes> local_nodes;  // Null if it shares no memory.
  std::vector<std::unique_ptr<Lane>> lanes;
  OpenViews views;
  Router router;
  Resolver resolver;
  Touches touches;

 private:
  static std::vector<std::unique_ptr<Lane>> MakeLanes(const std::vector<io::Loop*>& loops,
                                                      const access::CredentialsPtr& credentials,
                                                      transfer::LocalNodes* local_nodes) {
    std::vector<std::unique_ptr<Lane>> lanes;
    for (io::Loop* loop : loops) lanes.push_back(std::make_unique<Lane>(*loop, credentials, local_nodes));
    return lanes;
  }
};

}  // namespace rangewell::client
