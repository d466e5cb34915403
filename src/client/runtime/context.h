// What all of a client's operations share.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "client/lookup/resolver.h"
#include "client/lookup/router.h"
#include "client/lookup/touch.h"
#include "client/runtime/admission.h"
#include "client/runtime/call_table.h"
#include "client/runtime/io_thread.h"
#include "client/runtime/open_views.h"
#include "client/runtime/stop_gate.h"
#include "client/runtime/tallies.h"
#include "transfer/schedule/dispatcher.h"

namespace rangewell::client {

struct Context {
  Context(const std::vector<io::Loop*>& loops, io::Loop& timer_loop, PoolAddress address,
          access::CredentialsPtr own_credentials, bool shared_memory)
      : credentials(std::move(own_credentials)),
        calls(timer_loop, loops),
        dispatcher(loops.front()->Random()),
        local_nodes(shared_memory ? std::make_unique<transport::LocalNodes>(*loops.front(), credentials)
                                  : nullptr),
        io_threads(MakeIoThreads(loops, credentials, dispatcher, local_nodes.get())),
        views(loops.front()->Random()),
        router(*loops.front(), credentials, std::move(address)),
        resolver(io_threads.front()->connections(), router, tallies) {}

  // The earliest of the least loaded, so that a quiet client keeps to few threads and few connections.
  // A busy client that can spare its first I/O thread leaves that one to lookups and refusals, which must be
  // quick.
  IoThread& IdlestIoThread() const {
    bool spare_first = io_threads.size() > 4 && io_threads[0]->load() + io_threads[1]->load() > 0;
    return **std::min_element(io_threads.begin() + (spare_first ? 1 : 0), io_threads.end(),
                              [](auto& a, auto& b) { return a->load() < b->load(); });
  }

  // A small put is mostly calls to its owner. Beside the router it wakes no other thread, and it shares its
  // messages with all the others.
  IoThread& IoThreadForPut(bool small) const {
    return small && !io_threads.front()->crowded() ? *io_threads.front() : IdlestIoThread();
  }

  // The loop on which `router` may be used.
  io::Loop& meta_loop() const { return io_threads.front()->loop(); }

  const access::CredentialsPtr credentials;
  Tallies tallies;
  Admission admission;
  CallTable calls;
  const std::shared_ptr<StopGate> stops = std::make_shared<StopGate>();
  transfer::Dispatcher dispatcher;
  std::unique_ptr<transport::LocalNodes> local_nodes;  // Null if it shares no memory.
  std::vector<std::unique_ptr<IoThread>> io_threads;
  OpenViews views;
  Router router;
  Resolver resolver;
  Touches touches;

 private:
  static std::vector<std::unique_ptr<IoThread>> MakeIoThreads(const std::vector<io::Loop*>& loops,
                                                              const access::CredentialsPtr& credentials,
                                                              transfer::Dispatcher& dispatcher,
                                                              transport::LocalNodes* local_nodes) {
    std::vector<std::unique_ptr<IoThread>> io_threads;
    for (io::Loop* loop : loops)
      io_threads.push_back(std::make_unique<IoThread>(*loop, credentials, dispatcher, local_nodes));
    return io_threads;
  }
};

}  // namespace rangewell::client
