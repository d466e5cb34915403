// Real ledgers for tests, and blocking calls on them.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <string>
#include <vector>

#include "io/loop_threads.h"
#include "launch/etcd.h"
#include "launch/ports.h"
#include "ledger/backend.h"
#include "ledger/ledger.h"

namespace rangewell::ledger {

// Long enough that only a hang reaches it.
inline constexpr Duration kPatience = 60s;

// Polls `condition`, and says whether it came true.
bool Eventually(const std::function<bool()>& condition);

class TempFolder {
 public:
  TempFolder();
  ~TempFolder() { std::filesystem::remove_all(path_); }
  std::string operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// Gives the address.
std::string NewSqlite(const std::string& path);

class BlockingLedger {
 public:
  explicit BlockingLedger(const std::string& address);
  explicit BlockingLedger(std::unique_ptr<Backend> backend);
  ~BlockingLedger() { threads_.Stop(); }

  std::future<Commit> Start(Transaction transaction, Duration timeout = kPatience);
  Commit Apply(Transaction transaction, Duration timeout = kPatience) {
    return Start(std::move(transaction), timeout).get();
  }
  std::optional<Page> Read(Scan scan, Duration timeout = kPatience);
  std::optional<std::string> Get(const std::string& key);

  // Runs `work` on the ledger's loop, and waits for it.
  void OnLoop(const std::function<void(std::unique_ptr<Ledger>&)>& work);

 private:
  io::LoopThreads threads_{1, "ledger-test"};
  std::unique_ptr<Ledger> ledger_;
};

// Members of Debian's etcd-server on free loopback ports. The constructor waits until all serve.
class EtcdCluster {
 public:
  // They first run `program`, if there is one.
  explicit EtcdCluster(int size, const std::string& program = "");

  const std::string& member(int index) const { return members_[index].client; }
  std::string address(int first = 0) const;  // Of the ledger, with member `first` named first.
  int Leader() const;

  void Start(int index);
  void StartAlone(int index);  // On an empty disk, as a cluster of its own.
  void Replace(int index);     // By a new member at its addresses, as etcd's manual says.
  void SaveAndRestore();       // Every member, from one snapshot, with the same names and addresses.
  void Kill(int index);
  void Pause(int index);
  void AwaitServing(int index) const;

  // What etcdctl prints when it is given `arguments` and member `index`.
  std::string Control(int index, const std::string& arguments) const;

 private:
  launch::Argv CommandOf(int index) const;
  void Run(int index, const launch::Argv& command);

  TempFolder folder_;
  launch::PortReservations ports_;
  std::vector<launch::EtcdMember> members_;
  std::vector<std::optional<launch::Process>> processes_;
};

}  // namespace rangewell::ledger
