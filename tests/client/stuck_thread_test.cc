// Calls to a pool of real processes, from a client whose only I/O thread is stuck in a callback.
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <thread>

#include "base/limits.h"
#include "io/memory/kernel_copier.h"
#include "kernel_hooks.h"
#include "launch/certificates.h"
#include "launch/ports.h"
#include "launch/process.h"
#include "rangewell/client.h"

namespace rangewell {
namespace {

constexpr Duration kPatience = 30s;  // Only a hang reaches it.
constexpr size_t kSize = 16 * kMiB;  // More than a socket or a ring holds.

// A callback, and a way to wait for it.
template <typename T>
class Answer {
 public:
  Client::Done<T> done() {
    return [promise = promise_](T value) { promise->set_value(std::move(value)); };
  }
  bool came(Duration within = kPatience) { return future_.wait_for(within) == std::future_status::ready; }
  T get() { return came() ? future_.get() : throw std::runtime_error("the call did not end"); }

 private:
  std::shared_ptr<std::promise<T>> promise_ = std::make_shared<std::promise<T>>();
  std::future<T> future_ = promise_->get_future();
};

class StuckThread : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    ClientOptions options{
        .threads = 1, .connect_timeout = kPatience, .shared_memory = GetParam() == "shared"};
    io::TlsFiles tls;
    if (GetParam() == "tls") tls = *launch::WriteCertificates(folder_, {"127.0.0.1"});
    options.tls_ca_file = tls.authority;
    const std::string pool_id = "0123456789abcdef";
    const auto start = [&](launch::Argv argv) {
      argv.insert(argv.begin(), RANGEWELL_PROGRAM);
      argv.insert(argv.end(), {"--pool-id", pool_id});
      if (!tls.empty())
        argv.insert(argv.end(),
                    {"--tls-ca", tls.authority, "--tls-cert", tls.certificate, "--tls-key", tls.key});
      return std::move(*launch::Process::Start(argv, {}));
    };
    const std::string ledger = "sqlite:" + folder_ + "/ledger";
    auto init = launch::Process::Start(
        {RANGEWELL_PROGRAM, "init", "--ledger", ledger, "--pool-id", pool_id, "--just-created"}, {});
    ASSERT_TRUE(Eventually([&] { return !init->Running(); }));
    const std::string address = *ports_.Reserve();
    meta_ = start({"meta", "--listen", address, "--ledger", ledger, "--replicas", "1"});
    node_ = start({"node", "--listen", *ports_.Reserve(), "--pool", address, "--memory", "128MiB"});
    client_ = std::move(*Client::Connect(address, options));
    ASSERT_TRUE(Eventually([&] { return client_->Put("k", {memory_}, {.timeout = kPatience}).ok(); }));
    ASSERT_TRUE(ReadAll().ok());
  }

  void TearDown() override {
    Unstick();
    client_.reset();
    munmap(memory_.data(), kSize);
    std::filesystem::remove_all(folder_);
  }

  static bool Eventually(const std::function<bool()>& condition) {
    for (const auto end = std::chrono::steady_clock::now() + kPatience; !condition();
         std::this_thread::sleep_for(1ms)) {
      if (std::chrono::steady_clock::now() > end) return false;
    }
    return true;
  }

  void Block() {
    blocked_ = true;
    released_.wait(false);
  }
  void Stick() {
    client_->StatAsync({"k"}, {.timeout = kPatience}, [this](auto) { Block(); });
    ASSERT_TRUE(Eventually([&] { return blocked_.load(); }));
  }
  void Unstick() {
    released_ = true;
    released_.notify_all();
  }

  std::vector<ObjectRead> Whole() const { return {{"k", {{0, kSize}}, {memory_}}}; }
  Status ReadAll() {
    std::vector<std::byte> into(kSize);
    return client_->Read("k", {{0, kSize}}, into, {.timeout = kPatience});
  }

  std::string folder_ = std::filesystem::temp_directory_path() / "rangewell-XXXXXX";
  const Buffer memory_{static_cast<std::byte*>(
                           mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                       kSize};
  launch::PortReservations ports_;
  std::optional<launch::Process> meta_;
  std::optional<launch::Process> node_;
  std::atomic<bool> blocked_ = false;
  std::atomic<bool> released_ = false;
  std::optional<KernelHooks> hooks_;
  std::unique_ptr<Client> client_;
};

TEST_P(StuckThread, EveryKindOfCallEnds) {
  Stick();
  Answer<Status> read, invalid;
  Answer<Result<bool>> put, remove;
  Answer<std::vector<Result<bool>>> put_many;
  Answer<std::vector<Result<ObjectInfo>>> stat;
  Answer<Result<View>> view;
  client_->ReadAsync(Whole(), {.timeout = 20ms}, read.done());
  client_->ReadAsync({{"", {}, {}}}, {}, invalid.done());
  client_->PutAsync("new", {memory_}, {.timeout = 20ms}, put.done());
  client_->PutManyAsync({{"many", {memory_}}}, {.timeout = 20ms}, put_many.done());
  client_->StatAsync({"k"}, {.timeout = 20ms}, stat.done());
  client_->RemoveAsync("k", 20ms, remove.done());
  client_->OpenViewAsync("k", {{0, 8}}, {.timeout = 20ms}, view.done());
  EXPECT_EQ(read.get().code(), Code::kTimeout);
  EXPECT_EQ(invalid.get().code(), Code::kInvalid);
  EXPECT_EQ(put.get().status().code(), Code::kTimeout);
  EXPECT_EQ(put_many.get().at(0).status().code(), Code::kTimeout);
  EXPECT_EQ(stat.get().at(0).status().code(), Code::kTimeout);
  EXPECT_EQ(remove.get().status().code(), Code::kTimeout);
  EXPECT_EQ(view.get().status().code(), Code::kTimeout);
  EXPECT_EQ(client_->Drain("node:7410", {.timeout = 20ms}).code(), Code::kTimeout);
  EXPECT_FALSE(client_->Describe(20ms).ok());

  mprotect(memory_.data(), kSize, PROT_NONE);
  Unstick();
  EXPECT_TRUE(ReadAll().ok());
}

TEST_P(StuckThread, BytesThatWaitInTheSocketAreNotReceivedOnceTheReadHasEnded) {
  node_->Signal(SIGSTOP);
  Answer<Status> read;
  client_->ReadAsync(Whole(), {.timeout = 500ms}, read.done());
  Stick();
  node_->Signal(SIGCONT);
  EXPECT_EQ(read.get().code(), Code::kTimeout);

  std::ranges::fill(memory_, std::byte{0xa5});
  Unstick();
  EXPECT_TRUE(ReadAll().ok());
  EXPECT_EQ(std::ranges::count(memory_, std::byte{0xa5}), kSize);
}

TEST_P(StuckThread, APutThatIsHalfSentReadsNoMoreOnceItHasEnded) {
  node_->Signal(SIGSTOP);
  Answer<Result<bool>> put;
  std::atomic<uint64_t> sent = 0;
  client_->PutAsync("new", {memory_},
                    {.timeout = 400ms, .on_progress = [&](uint64_t bytes) { sent = bytes; }}, put.done());
  ASSERT_TRUE(Eventually([&] { return sent > 0 || put.came(0s); }));
  Stick();
  node_->Signal(SIGCONT);
  EXPECT_EQ(put.get().status().code(), Code::kTimeout);

  const uint64_t sent_at_end = sent;
  mprotect(memory_.data(), kSize, PROT_NONE);
  Unstick();
  EXPECT_TRUE(ReadAll().ok());
  EXPECT_EQ(sent, sent_at_end);
}

TEST_P(StuckThread, AStepThatIsUnderWayHoldsUpItsOwnCallAndNoOther) {
  Answer<Status> stuck, other;
  Duration timeout = 250ms;
  std::atomic<int> steps = 0;
  for (; !blocked_; timeout *= 2) {  // On a slow machine the read may end before it has made progress.
    stuck = {};
    const auto on_progress = [&](size_t, uint64_t) { ++steps, Block(); };
    client_->ReadAsync(Whole(), {.timeout = timeout, .on_progress = on_progress}, stuck.done());
    ASSERT_TRUE(Eventually([&] { return blocked_ || stuck.came(0s); }));
  }
  client_->ReadAsync({{"k", {}, {}}}, {.timeout = timeout}, other.done());
  EXPECT_EQ(other.get().code(), Code::kTimeout);
  EXPECT_FALSE(stuck.came(0s));

  Unstick();
  EXPECT_EQ(stuck.get().code(), Code::kTimeout);
  EXPECT_TRUE(ReadAll().ok());
  EXPECT_EQ(steps, 1);
}

TEST_P(StuckThread, ACallbackThatWaitsForAnotherCallDoesNotHang) {
  Answer<Status> read;
  std::optional<Code> inner;
  const auto on_progress = [&](size_t, uint64_t) {
    if (!inner) inner = client_->Stat("k", {.timeout = 20ms}).status().code();
  };
  client_->ReadAsync(Whole(), {.timeout = kPatience, .on_progress = on_progress}, read.done());
  EXPECT_TRUE(read.get().ok());
  EXPECT_EQ(inner, Code::kTimeout);
}

// A fork waits 2 s for the stuck thread, which is time for these calls unless the machine stalls.
TEST_P(StuckThread, CallsEndWhileAForkWaitsForIt) {
  static std::atomic<int> begun, ended;
  pthread_atfork([] { ++begun; }, [] { ++ended; }, nullptr);
  Stick();
  std::jthread forker;
  EXPECT_TRUE(Eventually([&] {
    forker = {};
    const int before = ended;
    forker = std::jthread([] {
      const pid_t child = fork();
      if (child == 0) raise(SIGKILL);
      waitpid(child, nullptr, 0);
    });
    Eventually([&] { return begun > before; });
    for (int i = 0; i < 10; ++i) EXPECT_FALSE(client_->Stat("k", {.timeout = 20ms}).ok());
    return ended == before;
  }));
  Unstick();
}

TEST_P(StuckThread, CallsAreEndedByAThreadThatGoesFirstWhenItWakes) {
  const auto time_slice = [] {
    std::array<uint64_t, 6> attributes{};  // A sched_attr.
    syscall(SYS_sched_getattr, 0, attributes.data(), sizeof attributes, 0);
    return attributes[3];
  };
  if (prctl(PR_GET_SECCOMP) > 0 || time_slice() <= 100'000 || sched_getscheduler(0) != SCHED_OTHER)
    GTEST_SKIP() << "no shorter time slice can be had";
  Stick();
  Answer<uint64_t> slice, inherited;
  client_->StatAsync({"k"}, {.timeout = 20ms}, [&, done = slice.done(), child = inherited.done()](auto) {
    std::thread([&] { child(time_slice()); }).join();
    done(time_slice());
  });
  EXPECT_LT(slice.get(), time_slice());
  EXPECT_EQ(inherited.get(), time_slice()) << "a thread that a callback starts has the usual slice";
}

// Each page that has never been touched costs a fault, and a step cannot be cut short.
TEST_P(StuckThread, AStepTouchesFewHugePages) {
  constexpr size_t kPieces = 256, kPiece = 512, kApart = 2 * kMiB;
  auto* const room = static_cast<std::byte*>(mmap(nullptr, kPieces * kApart, PROT_READ | PROT_WRITE,
                                                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  madvise(room, kPieces * kApart, MADV_NOHUGEPAGE);  // The test need not pay for them.
  ObjectRead read{"k", {{0, kPiece, kSize / kPieces, kPieces}}, {}};
  for (size_t i = 0; i < kPieces; ++i) read.into.emplace_back(room + i * kApart, kPiece);
  uint64_t before = 0, longest_step = 0;
  const auto on_progress = [&](size_t, uint64_t bytes) {
    longest_step = std::max(longest_step, bytes - std::exchange(before, bytes));
  };
  EXPECT_TRUE(client_->Read({read}, {.timeout = kPatience, .on_progress = on_progress}).ok());
  EXPECT_LE(longest_step, 4 * kPiece);
  munmap(room, kPieces * kApart);
}

TEST_P(StuckThread, TouchesDoNotPileUp) {
  const std::vector<std::string> chain(1024, std::string(200, 'k'));
  Stick();
  const size_t before = mallinfo2().uordblks;
  for (int i = 0; i < 400; ++i) ASSERT_TRUE(client_->Touch(chain).ok());
  EXPECT_LT(mallinfo2().uordblks, before + 32 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Over, StuckThread, testing::Values("tcp", "tls", "shared"),
                         [](const auto& info) { return info.param; });

class ShortOfProcessors : public StuckThread {
 protected:
  static constexpr Duration kTimeout = 300ms;

  void SetUp() override {
    if (!io::KernelCopier::kSupported) GTEST_SKIP() << "threads copy for themselves on this processor";
    std::ranges::fill(memory_, std::byte{0});
    StuckThread::SetUp();
  }

  Answer<Code> Begin(bool put) {
    KernelHooks::ShowShortage();
    Answer<Code> answer;
    const auto done = answer.done();
    if (put) {
      client_->PutAsync("new" + std::to_string(puts_++), {memory_}, {.timeout = kTimeout},
                        [done](const Result<bool>& result) { done(result.status().code()); });
    } else {
      client_->ReadAsync(Whole(), {.timeout = kTimeout},
                         [done](const Status& status) { done(status.code()); });
    }
    return answer;
  }

  // On a slow machine a call may end before its first copy.
  Answer<Code> BeginUntilBlocked(bool put) {
    Answer<Code> answer;
    EXPECT_TRUE(Eventually([&] {
      answer = Begin(put);
      return Eventually([&] { return blocked_ || answer.came(0s); }) && blocked_;
    }));
    return answer;
  }

  void EndsThoughItsThreadIsStoppedAfterACopy(bool put) {
    hooks_.emplace(
        memory_, [] { return true; }, [this] { Block(); });
    EXPECT_EQ(BeginUntilBlocked(put).get(), Code::kTimeout);
    mprotect(memory_.data(), kSize, PROT_NONE);
    Unstick();
    EXPECT_TRUE(ReadAll().ok());
  }

  void WaitsForACopyThatIsYetToBeMade(bool put) {
    hooks_.emplace(
        memory_, [this] { return Block(), true; }, [] {});
    Answer<Code> answer = BeginUntilBlocked(put);
    EXPECT_EQ(client_->Stat("k", {.timeout = kTimeout + 20ms}).status().code(), Code::kTimeout);
    EXPECT_FALSE(answer.came(0s));
    Unstick();
    EXPECT_EQ(answer.get(), Code::kTimeout);
  }

  int puts_ = 0;
};

TEST_P(ShortOfProcessors, AReadEndsThoughItsThreadIsStoppedAfterACopy) {
  EndsThoughItsThreadIsStoppedAfterACopy(false);
}
TEST_P(ShortOfProcessors, APutEndsThoughItsThreadIsStoppedAfterACopy) {
  EndsThoughItsThreadIsStoppedAfterACopy(true);
}
TEST_P(ShortOfProcessors, AReadWaitsForACopyThatIsYetToBeMade) { WaitsForACopyThatIsYetToBeMade(false); }
TEST_P(ShortOfProcessors, APutWaitsForACopyThatIsYetToBeMade) { WaitsForACopyThatIsYetToBeMade(true); }

TEST_P(ShortOfProcessors, AReadTouchesNoNewHugePageUntilTheShortageIsOver) {
  if (prctl(PR_GET_SECCOMP) > 0) GTEST_SKIP() << "the library does not ask which pages are present";
  const Buffer into = memory_.subspan(kSize / 2, 64 * kKiB);
  const auto copies = std::make_shared<std::atomic<int>>(0);
  hooks_.emplace(
      memory_, [copies] { return ++*copies, true; }, [] {});
  const auto read = [&] {
    KernelHooks::ShowShortage();
    return client_->Read("k", {{0, into.size()}}, into, {.timeout = kTimeout}).code();
  };
  madvise(memory_.data(), kSize, MADV_DONTNEED);
  hooks_->lasting_shortage = true;
  EXPECT_EQ(read(), Code::kTimeout);
  EXPECT_EQ(*copies, 0);
  hooks_->lasting_shortage = false;
  EXPECT_TRUE(Eventually([&] { return read() == Code::kOk; }));
}

TEST_P(ShortOfProcessors, AStepAsksAboutEachHugePageOnceHoweverManyRangesItHas) {
  if (prctl(PR_GET_SECCOMP) > 0) GTEST_SKIP() << "the library does not ask which pages are present";
  constexpr size_t kRun = 100, kRuns = 80;
  constexpr int kMaxHugePages = 4;  // The buffer and the residues may each lie across a boundary.
  const Buffer into = memory_.subspan(kSize / 2, kRun * kRuns);
  std::ranges::fill(into, std::byte{1});
  const auto copies = std::make_shared<std::atomic<int>>(0);
  hooks_.emplace(
      memory_, [copies] { return ++*copies, true; }, [] {});
  int queries = 0;
  const bool few = Eventually([&] {
    KernelHooks::ShowShortage();
    *copies = hooks_->page_queries = 0;
    const Status status = client_->Read("k", {{1, kRun, kSize / kRuns, kRuns}}, into, {.timeout = 900ms});
    queries = hooks_->page_queries;
    // The header has a step of its own, and a step may find that nothing has arrived.
    return status.ok() && *copies > 0 && queries <= kMaxHugePages * 2 * (*copies + 1);
  });
  EXPECT_TRUE(few) << queries << " queries for " << *copies << " copies";
}

TEST_P(ShortOfProcessors, ASmallReadNeedNotAskAboutAPageThatAnotherHasJustFoundPresent) {
  const Buffer into = memory_.subspan(kSize / 2, 8 * kKiB);
  const auto copies = std::make_shared<std::atomic<int>>(0);
  hooks_.emplace(
      memory_, [copies] { return ++*copies, true; }, [] {});
  const auto read = [&] {
    *copies = hooks_->page_queries = 0;
    return client_->Read("k", {{0, into.size()}}, into, {.timeout = 900ms}).ok();
  };
  EXPECT_TRUE(Eventually([&] {
    KernelHooks::ShowShortage();
    return read() && read() && *copies > 0 && hooks_->page_queries == 0;
  }));
}

TEST_P(ShortOfProcessors, BytesAreExactWhetherOrNotTheKernelCopiesThem) {
  constexpr size_t kPiece = 7001, kPieces = 100, kFrom = 3, kRun = 2500;
  const auto calls = std::make_shared<std::atomic<int>>(0);
  hooks_.emplace(
      memory_, [calls] { return ++*calls % 3 != 0; }, [] {});
  std::vector<ConstBuffer> data;
  for (size_t i = 0; i < 2 * kPiece * kPieces; ++i) memory_[i] = static_cast<std::byte>(i % 251);
  for (size_t i = 0; i < kPieces; ++i) data.emplace_back(memory_.subspan(2 * i * kPiece, kPiece));
  const auto by_the_kernel = [&](const std::function<bool()>& call) {
    return Eventually([&] {
      KernelHooks::ShowShortage();
      const int before = *calls;
      return call() && *calls >= before + 3;
    });
  };
  std::string key;
  ASSERT_TRUE(by_the_kernel([&] {
    key = "new" + std::to_string(puts_++);
    return client_->Put(key, data, {.timeout = 900ms}).ok();
  }));

  const Buffer whole = memory_.subspan(kSize / 2, kPiece * kPieces), runs = memory_.last(kRun * kPieces);
  const std::vector<ObjectRead> reads = {{key, {{0, whole.size()}}, {whole}},
                                         {key, {{kFrom, kRun, kPiece, kPieces}}, {runs}}};
  ASSERT_TRUE(by_the_kernel([&] { return client_->Read(reads, {.timeout = 900ms}).ok(); }));
  for (size_t i = 0; i < kPieces; ++i) {
    ASSERT_TRUE(std::ranges::equal(whole.subspan(i * kPiece, kPiece), data[i]));
    ASSERT_TRUE(std::ranges::equal(runs.subspan(i * kRun, kRun), data[i].subspan(kFrom, kRun)));
  }
  EXPECT_EQ(client_->counters().failed_checks, 0u);
}

INSTANTIATE_TEST_SUITE_P(Over, ShortOfProcessors, testing::Values("tcp", "tls", "shared"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace rangewell
