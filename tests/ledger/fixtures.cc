#include "fixtures.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "ledger/open.h"

namespace rangewell::ledger {

// Made before any thread, as in the programs. TSan cannot see the lock under which spdlog would make it.
[[maybe_unused]] const auto* const kLogger = spdlog::default_logger_raw();

bool Eventually(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

TempFolder::TempFolder() {
  std::string pattern = std::filesystem::temp_directory_path() / "rangewell-ledger-XXXXXX";
  path_ = mkdtemp(pattern.data());
}

std::string NewSqlite(const std::string& path) {
  EXPECT_TRUE(Create("sqlite:" + path).ok());
  return "sqlite:" + path;
}

BlockingLedger::BlockingLedger(const std::string& address)
    : ledger_(std::move(*Open(*threads_.loops()[0], address))) {
  threads_.Start();
}

BlockingLedger::BlockingLedger(std::unique_ptr<Backend> backend)
    : ledger_(BindToLoop(*threads_.loops()[0], std::move(backend))) {
  threads_.Start();
}

void BlockingLedger::OnLoop(const std::function<void(std::unique_ptr<Ledger>&)>& work) {
  auto finished = std::make_shared<std::promise<void>>();
  threads_.loops()[0]->Post([&, finished] {
    work(ledger_);
    finished->set_value();
  });
  finished->get_future().wait();
}

std::future<Commit> BlockingLedger::Start(Transaction transaction, Duration timeout) {
  auto commit = std::make_shared<std::promise<Commit>>();
  OnLoop([&](auto& ledger) {
    ledger->Apply(transaction, timeout, [commit](Commit answer) { commit->set_value(answer); });
  });
  return commit->get_future();
}

std::optional<Page> BlockingLedger::Read(Scan scan, Duration timeout) {
  auto page = std::make_shared<std::promise<std::optional<Page>>>();
  OnLoop([&](auto& ledger) {
    ledger->Read(scan, timeout, [page](std::optional<Page> answer) { page->set_value(std::move(answer)); });
  });
  return page->get_future().get();
}

std::optional<std::string> BlockingLedger::Get(const std::string& key) {
  const Page page = Read({key, key + '\0'}).value();
  return page.cells.empty() ? std::nullopt : page.cells[0].value;
}

EtcdCluster::EtcdCluster(int size, const std::string& program) : processes_(size) {
  for (int i = 0; i < size; ++i) {
    const std::string name = "member" + std::to_string(i);
    members_.push_back({name, *ports_.Reserve(), *ports_.Reserve(), folder_ / name});
  }
  for (int i = 0; i < size; ++i) {
    launch::Argv command = CommandOf(i);
    if (!program.empty()) command.front() = program;
    Run(i, command);
  }
  for (int i = 0; i < size; ++i) AwaitServing(i);
}

std::string EtcdCluster::address(int first) const {
  auto members = members_;
  std::ranges::rotate(members, members.begin() + first % members.size());
  return launch::EtcdLedgerAddress(members);
}

launch::Argv EtcdCluster::CommandOf(int index) const {
  const auto commands = launch::EtcdCommands(members_);
  if (!commands.ok()) throw std::runtime_error(commands.status().ToString());
  return (*commands)[index];
}

void EtcdCluster::Run(int index, const launch::Argv& command) {
  processes_[index] = std::move(*launch::Process::Start(command, {}));
}

void EtcdCluster::Start(int index) { Run(index, CommandOf(index)); }

void EtcdCluster::Replace(int index) {
  const launch::EtcdMember& old = members_[index];
  const int other = (index + 1) % static_cast<int>(members_.size());
  const std::string id = Control(index, "endpoint status | cut -d, -f2 | tr -d '\\n'");
  Kill(index);
  std::filesystem::remove_all(old.data_dir);
  // etcd refuses either while it has not been healthy for some seconds.
  const auto change = [&](const std::string& arguments, const char* words) {
    EXPECT_TRUE(Eventually([&] { return Control(other, arguments).find(words) != std::string::npos; }));
  };
  change("member remove" + id, "removed from");
  change("member add " + old.name + " --peer-urls=http://" + old.peer, "added to");
  launch::Argv command = CommandOf(index);
  command.emplace_back("--initial-cluster-state=existing");
  Run(index, command);
  AwaitServing(index);
}

void EtcdCluster::SaveAndRestore() {
  const int size = static_cast<int>(members_.size());
  const std::string snapshot = folder_ / "snapshot";
  Control(0, "snapshot save " + snapshot);
  for (int i = 0; i < size; ++i) Kill(i);
  for (int i = 0; i < size; ++i) {
    std::filesystem::remove_all(members_[i].data_dir);
    std::string arguments = "snapshot restore " + snapshot;
    for (const std::string& flag : CommandOf(i)) {
      if (flag.starts_with("--name") || flag.starts_with("--data") || flag.starts_with("--initial"))
        arguments += " " + flag;
    }
    EXPECT_NE(Control(i, arguments).find("restored snapshot"), std::string::npos);
    Start(i);
  }
  for (int i = 0; i < size; ++i) AwaitServing(i);
}

void EtcdCluster::StartAlone(int index) {
  std::filesystem::remove_all(members_[index].data_dir);
  processes_[index] =
      std::move(*launch::Process::Start(launch::EtcdCommands({members_[index]})->front(), {}));
}

void EtcdCluster::Kill(int index) { processes_[index].reset(); }

void EtcdCluster::Pause(int index) {
  processes_[index]->Signal(SIGSTOP);
  waitpid(processes_[index]->pid(), nullptr, WUNTRACED);
}

void EtcdCluster::AwaitServing(int index) const {
  EXPECT_TRUE(BlockingLedger("etcd:" + member(index)).Read({"a", "b"}));
}

std::string EtcdCluster::Control(int index, const std::string& arguments) const {
  const std::string command =
      "ETCDCTL_API=3 etcdctl --endpoints=" + member(index) + " " + arguments + " 2>&1";
  FILE* pipe = popen(command.c_str(), "r");
  std::string output;
  for (int c; (c = fgetc(pipe)) != EOF;) output += static_cast<char>(c);
  pclose(pipe);
  return output;
}

int EtcdCluster::Leader() const {
  int index = -1;
  EXPECT_TRUE(Eventually([&] {
    index = (index + 1) % members_.size();
    return Control(index, "endpoint status").find(", true, false,") != std::string::npos;
  }));
  return index;
}

}  // namespace rangewell::ledger
