#include "slice/client_process.h"

#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>

#include "common/clock.h"
#include "common/usage.h"
#include "replay/buffer_arena.h"

namespace rangewell::bench {
namespace {

constexpr double kFillPatience = 60;  // How long a put that fills the pool may go on being refused as busy.

class ClientProcess {
 public:
  ClientProcess(const SlicePlan& plan, uint32_t process, SliceClient& client, SliceState& state)
      : plan_(plan), process_(process), client_(client), state_(state) {}

  [[noreturn]] void Run() {
    // Checks take only cores that the system leaves idle, so that they lengthen no read's wait.
    boost::asio::post(checker_, [] {
      const sched_param none{};
      sched_setscheduler(0, SCHED_IDLE, &none);
    });
    put_buffers_.Touch(UINT64_MAX);
    read_buffers_.Touch(UINT64_MAX);
    Fill();
    ++totals_.processes_ready;
    while (totals_.zero == kForever) SleepFor(0.005);

    // Puts have a thread of their own, so that making their contents holds up no read.
    std::thread([this] { MakeCalls(/*puts=*/true); }).detach();
    std::thread([this] { MakeCalls(/*puts=*/false); }).detach();
    SleepUntil(totals_.zero + plan_.warm_up);
    const Counters before = client_.counters();
    SleepUntil(totals_.zero + plan_.end);
    const Counters after = client_.counters();
    totals_.lookups += after.lookups - before.lookups;
    totals_.requests += after.requests - before.requests;
    totals_.shared_bytes += SharedBytes(after) - SharedBytes(before);
    totals_.retries += after.retries - before.retries;
    totals_.shared_bytes_received += after.shared_bytes_received - before.shared_bytes_received;
    while (true) pause();
  }

 private:
  void Fill() {
    for (uint32_t object; (object = totals_.next_to_fill++) < plan_.first_objects;) {
      const Buffer contents = Prepare({.object = object, .put = true});
      Status status;
      for (const double limit = Now() + kFillPatience; Now() < limit; SleepFor(0.01)) {
        const auto stored = std::make_shared<std::promise<Status>>();
        client_.Put(object, contents, [stored](const Status& outcome) { stored->set_value(outcome); });
        status = stored->get_future().get();
        if (status.code() != Code::kBusy) break;
      }
      Must(status);
      put_buffers_.GiveUncleared(contents);
    }
  }

  void MakeCalls(bool puts) {
    prctl(PR_SET_TIMERSLACK, 1);
    for (size_t i = 0; i < plan_.calls.size(); ++i) {
      const SlicePlan::Call& call = plan_.calls[i];
      if (call.process != process_ || call.put != puts) continue;
      const Buffer buffer = Prepare(call);
      SleepUntil(totals_.zero + call.due);
      SliceState::Outcome& outcome = state_.outcomes[i];
      outcome.start = Now() - totals_.zero;
      auto done = [this, &call, &outcome, buffer](const Status& status) {
        outcome.end = Now() - totals_.zero;
        outcome.code = status.code();
        status.message().copy(outcome.message.data(), outcome.message.size() - 1);
        boost::asio::post(checker_, [this, &call, &outcome, buffer] { Check(call, outcome, buffer); });
      };
      if (puts) {
        client_.Put(call.object, buffer, done);
      } else {
        client_.Read(call.object, buffer, call.due + SlicePlan::kReadDeadline - outcome.start, done);
      }
    }
  }

  Buffer Prepare(const SlicePlan::Call& call) {
    const double cpu_before = ThreadCpuSeconds();
    const SlicePlan::Object& object = plan_.objects[call.object];
    std::optional<Buffer> buffer;
    while (!(buffer = call.put ? put_buffers_.Take(object.size()) : read_buffers_.Take(object.read_bytes())))
      SleepFor(0.001);
    // Only the bytes that will be read are made anew.
    for (uint64_t at = 0; call.put && at < object.size(); at += object.layer_bytes) {
      Contents(state_.nonce, call.object).Fill(at, buffer->subspan(at, object.prefixes().length));
    }
    totals_.own_cpu_seconds += ThreadCpuSeconds() - cpu_before;
    return *buffer;
  }

  void Check(const SlicePlan::Call& call, SliceState::Outcome& outcome, Buffer buffer) {
    const double cpu_before = ThreadCpuSeconds();
    if (!call.put) {
      const Range prefixes = plan_.objects[call.object].prefixes();
      outcome.wrong =
          outcome.code == Code::kOk && !Contents(state_.nonce, call.object).Matches({&prefixes, 1}, buffer);
      // A later read of the same object may get this memory, and must not pass on what is left in it. Zeroing
      // all of it would take as much of the memory's bandwidth as the read did.
      constexpr size_t kPageBytes = 4096;
      for (size_t at = 0; at < buffer.size(); at += kPageBytes) buffer[at] = ~buffer[at];
    }
    (call.put ? put_buffers_ : read_buffers_).GiveUncleared(buffer);
    totals_.own_cpu_seconds += ThreadCpuSeconds() - cpu_before;
    outcome.finished = true;
  }

  const SlicePlan& plan_;
  const uint32_t process_;
  SliceClient& client_;
  SliceState& state_;
  SliceState::Totals& totals_ = state_.totals();
  // These limits bound what a system that falls behind can take.
  BufferArena put_buffers_{plan_.largest_object * 2};
  BufferArena read_buffers_{plan_.largest_object * 2};
  boost::asio::thread_pool checker_{1};
};

}  // namespace

void RunSliceClient(const SlicePlan& plan, uint32_t process, SliceClient& client, SliceState& state) {
  ClientProcess(plan, process, client, state).Run();
}

}  // namespace rangewell::bench
