// Blocking use of a ledger, for the commands that are no servers.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>

#include "access/key_sources.h"
#include "io/loop_threads.h"
#include "ledger/ledger.h"
#include "meta/ownership/founding.h"

namespace rangewell::cli {

// It ends a wait for the ledger by giving an error.
using KeepTrying = std::function<Status()>;
KeepTrying ForAtMost(double seconds);

class LedgerSession {
 public:
  // `tls` is for etcd.
  static Result<std::unique_ptr<LedgerSession>> Open(const std::string& address, const io::TlsFiles& tls);
  explicit LedgerSession(access::KeyWatcher keys) : keys_(std::move(keys)) {}
  ~LedgerSession() { threads_.Stop(); }

  // Gives the pool's id.
  Result<uint64_t> Found(meta::Founding founding, const KeepTrying& keep_trying);
  std::optional<ledger::Page> ReadWatched();  // One attempt.
  // Gives kInvalid if the ledger has none that can be read.
  Result<wire::PoolMap> ReadMap(const KeepTrying& keep_trying);

  // Calls `start` on the loop, with the callback whose argument is then the result.
  template <typename T>
  T Await(const std::function<void(std::function<void(T)>)>& start) {
    const auto result = std::make_shared<std::promise<T>>();
    loop().Post([start, result] { start([result](T value) { result->set_value(std::move(value)); }); });
    return result->get_future().get();
  }

  io::Loop& loop() { return *threads_.loops().front(); }
  ledger::Ledger& ledger() { return *ledger_; }
  const std::string& address() const { return address_; }
  // With the same keys, and for the same loop. Null if the address is malformed.
  std::unique_ptr<ledger::Ledger> OpenAnother(const std::string& address);

 private:
  access::KeyWatcher keys_;
  std::string address_;
  io::LoopThreads threads_{1, "ledger"};
  std::unique_ptr<ledger::Ledger> ledger_;
};

}  // namespace rangewell::cli
