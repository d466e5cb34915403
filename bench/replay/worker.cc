#include "replay/worker.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "common/clock.h"
#include "common/contents.h"
#include "common/usage.h"
#include "replay/read_tracer.h"

namespace rangewell::bench {
namespace {

constexpr double kLookAhead = 0.5;
constexpr uint64_t kSetUpBufferBytes = 32 << 20;
constexpr uint64_t kLeastBufferBytes = 8 << 10;

// Threads poll, since waking one would be work for a library thread and would count against the system.
template <typename Condition>
void Await(Condition condition, double interval = 0.001) {
  while (!condition()) SleepFor(interval);
}

double CpuSecondsOf(std::thread& thread) {
  clockid_t clock;
  timespec time{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

uint64_t LargestCall(const Workload& workload) {
  uint64_t largest = 0;
  for (OpId id = 0; id < workload.ops.size(); ++id) largest = std::max(largest, workload.CallBytes(id));
  return largest;
}

}  // namespace

Worker::Worker(const Job& job, WorkerState& state, std::map<uint32_t, std::unique_ptr<Client>> clients)
    : job_(job),
      shared_(job.shared),
      control_(job.shared.control()),
      state_(state),
      clients_(std::move(clients)),
      buffers_(std::max(job.memory, LargestCall(job.workload)), kLeastBufferBytes) {
  for (OpId id = 0; id < shared_.ops.size(); ++id) {
    const Op& op = job.workload.ops[id];
    if (op.starts_call() && clients_.contains(op.client)) ids_.push_back(id);
  }
  calls_.resize(ids_.size());
}

void Worker::Run() {
  state_.own_threads[0] = gettid();
  size_t started = 1;
  const auto start = [&](void (Worker::*body)()) {
    std::atomic<pid_t>& id = state_.own_threads.at(started++);
    std::thread thread([this, body, &id] {
      id = gettid();
      (this->*body)();
      while (true) pause();  // A thread's clock can be read only while it lives.
    });
    Await([&] { return id != 0; });
    return thread;
  };
  start(&Worker::DispatchAll).detach();
  for (size_t i = 0; i < job_.checkers; ++i) own_threads_.push_back(start(&Worker::CheckAll));
  own_threads_.push_back(start(&Worker::PrepareAll));

  Await([&] { return control_.zero != kForever; }, 0.01);
  // Without a warm-up, the load must not begin before the counters are read, however late this thread runs.
  if (job_.workload.warm_up == 0) AddUsage(-1);
  may_begin_ = true;
  if (job_.workload.warm_up > 0) {
    SleepUntil(control_.zero + job_.workload.warm_up);
    AddUsage(-1);
  }
  Await([&] { return control_.phase == Phase::kOver; }, 0.02);
  AddUsage(+1);
  state_.resident_bytes = ResidentBytes(getpid());
  _exit(0);
}

void Worker::AddUsage(int sign) {
  state_.cpu_seconds += sign * CpuSeconds();
  for (std::thread& thread : own_threads_) state_.own_cpu_seconds += sign * CpuSecondsOf(thread);
  for (const auto& [number, client] : clients_) {
    const Counters counters = client->counters();
    state_.lookups += sign * counters.lookups;
    state_.requests += sign * counters.requests;
    state_.shared_bytes += sign * SharedBytes(counters);
    state_.local_bytes += sign * counters.shared_bytes_received;
    state_.retries += sign * counters.retries;
  }
}

void Worker::PrepareAll() {
  buffers_.Touch(PeakBufferBytes());
  for (const OpId id : ids_) {
    if (!job_.workload.ops[id].set_up()) Await([&] { return control_.phase >= Phase::kTimed; });
    const Op& op = shared_.ops[id];
    Call* call = new Call{.id = id, .buffer = AwaitBuffer(op, job_.workload.CallBytes(id))};
    if (op.kind == Kind::kPut) Contents(job_.nonce, id).Fill(0, call->buffer);
    calls_[prepared_] = call;
    ++prepared_;
  }
  state_.primed = true;
}

// The most that timed calls hold at once, if each takes a moment.
uint64_t Worker::PeakBufferBytes() const {
  const std::vector<Op>& ops = job_.workload.ops;
  const auto room = [&](OpId id) { return std::max(job_.workload.CallBytes(id), kLeastBufferBytes); };
  uint64_t held = 0, peak = 0;
  auto oldest = std::ranges::partition_point(ids_, [&](OpId id) { return ops[id].set_up(); });
  for (const OpId id : std::span(oldest, ids_.end())) {
    held += room(id);
    while (ops[*oldest].t < ops[id].t - 2 * kLookAhead) held -= room(*oldest++);
    peak = std::max(peak, held);
  }
  return peak;
}

Buffer Worker::AwaitBuffer(const Op& op, uint64_t bytes) {
  while (true) {
    if (op.t <= kLookAhead + std::max(0.0, Now() - control_.zero)) {
      if (const auto buffer = buffers_.Take(bytes, op.set_up() ? kSetUpBufferBytes : UINT64_MAX))
        return *buffer;
    }
    if (!op.set_up()) state_.primed = true;
    SleepFor(op.set_up() ? 0.002 : 0.01);
  }
}

void Worker::DispatchAll() {
  prctl(PR_SET_TIMERSLACK, 1);
  for (size_t i = 0; i < ids_.size(); ++i) {
    AwaitTurn(ids_[i]);
    Await([&] { return prepared_ > i; }, 0.0001);
    shared_.slot(ids_[i]).outcome.start = Now();
    Issue(calls_[i]);
  }
}

void Worker::AwaitTurn(OpId id) const {
  if (!job_.workload.ops[id].set_up()) {
    Await([&] { return may_begin_.load(); });
    return SleepUntil(control_.zero + job_.workload.ops[id].t);
  }
  if (const auto pace = job_.set_up_pace) {
    SleepUntil(pace->from + (pace->to - pace->from) * id / job_.schedule.gates.size());
  }
  const auto gates = std::span(job_.schedule.gates).subspan(id, job_.workload.ops[id].objects);
  Await([&] { return id < control_.set_up_limit && control_.finished >= gates[0].finished; });
  for (const Schedule::Gate& gate : gates) {
    if (gate.same_key < id) Await([&] { return shared_.slot(gate.same_key).finished.load(); });
  }
}

void Worker::Issue(Call* call) {
  const Op& op = shared_.ops[call->id];
  Outcome* outcome = &shared_.slot(call->id).outcome;
  Client& client = *clients_.at(op.client);
  const std::string& key = job_.workload.keys[op.key];
  const auto timeout = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(Allowance(op, outcome->start - control_.zero)));
  const auto changed = [this, call, outcome](Result<bool> result) {
    outcome->changed = result.ok() && *result;
    Returned(call, result.status());
  };
  switch (op.kind) {
    case Kind::kPut:
      if (const uint64_t layers = job_.workload.coded_layers; layers > 0) {
        call->encoded.emplace(call->buffer, PageBytesOf(op.bytes / layers));
        shared_.slot(call->id).slot_bytes = call->encoded->coding.slot_bytes;
      }
      return client.PutAsync(key, {call->encoded ? call->encoded->bytes : call->buffer},
                             {.timeout = timeout, .replicas = op.replicas}, changed);
    case Kind::kRemove:
      return client.RemoveAsync(key, timeout, changed);
    case Kind::kStat:
      return client.StatAsync({key}, {.timeout = timeout}, [this, call, outcome](auto results) {
        if (results.at(0).ok() && job_.directory) job_.directory->Note(*results[0], *outcome);
        Returned(call, results[0].status());
      });
    case Kind::kRead:
      if (job_.workload.coded_layers > 0) return IssueCodedRead(call, client, timeout);
      const std::vector<ObjectRead> objects = ObjectReads(*call);
      if (ReadTimes* times = shared_.times(call->id); times != nullptr && !op.set_up())
        TraceNextRead(*times, control_.zero + op.t);
      const auto returned = [this, call](const Status& status) { Returned(call, status); };
      const Status refusal = client.TryReadAsync(objects, {.timeout = timeout}, returned);
      if (!refusal.ok()) returned(refusal);
  }
}

// Such a workload puts each key once, and reads one object at a time.
void Worker::IssueCodedRead(Call* call, Client& client, Duration timeout) {
  const OpId put = job_.schedule.puts_by_key[shared_.ops[call->id].key].at(0);
  const Coding coding{PageBytesOf(shared_.ops[put].bytes / job_.workload.coded_layers),
                      shared_.slot(put).slot_bytes};
  if (coding.slot_bytes == 0) return Returned(call, {Code::kMiss, "its put has not begun"});
  ReadCoded(client, ObjectReads(*call), {coding}, {.timeout = timeout},
            [this, call](const Status& status) { Returned(call, status); });
}

// The objects of a read lie end to end in its buffer.
std::vector<ObjectRead> Worker::ObjectReads(const Call& call) const {
  std::vector<ObjectRead> objects;
  uint64_t offset = 0;
  for (const Op& op : shared_.ops.subspan(call.id, shared_.ops[call.id].objects)) {
    const std::span<const Range> ranges = job_.workload.RangesOf(op);
    objects.push_back({.key = job_.workload.keys[op.key],
                       .ranges = {ranges.begin(), ranges.end()},
                       .into = {call.buffer.subspan(offset, op.bytes)}});
    offset += op.bytes;
  }
  return objects;
}

void Worker::Returned(Call* call, const Status& status) {
  if (ReadTimes* times = shared_.times(call->id)) EndTrace(*times);
  shared_.slot(call->id).outcome.end = Now();
  call->status = status;
  const std::lock_guard lock(mutex_);
  returned_.push_back(call);
}

void Worker::CheckAll() {
  while (true) {
    std::unique_lock lock(mutex_);
    if (returned_.empty()) {
      lock.unlock();
      SleepFor(control_.phase == Phase::kSetUp ? 0.001 : 0.005);
      continue;
    }
    Call* call = returned_.front();
    returned_.pop_front();
    lock.unlock();
    Check(call);
  }
}

void Worker::Check(Call* call) {
  const Op& op = shared_.ops[call->id];
  Outcome& outcome = shared_.slot(call->id).outcome;
  if (op.set_up() && call->status.code() == Code::kBusy && outcome.end < outcome.start + op.deadline) {
    SleepFor(0.002);  // The set-up goes as fast as it can, so being refused is its own doing.
    return Issue(call);
  }
  outcome.code = call->status.code();
  if (!outcome.ok() && outcome.code != Code::kMiss) outcome.message = MessageNumber(call->status.message());
  uint64_t offset = 0;
  for (OpId id = call->id; id < call->id + op.objects; ++id) {
    const Op& object = shared_.ops[id];
    SharedState::Slot& slot = shared_.slot(id);
    slot.outcome = outcome;
    if (op.kind == Kind::kRead && outcome.ok())
      slot.outcome.source = SourceOf(object, call->buffer.subspan(offset, object.bytes));
    offset += object.bytes;
    slot.finished = true;
  }
  buffers_.Give(call->buffer);
  control_.finished += op.objects;
  delete call;
}

// Only finds out whose bytes these are. Whether the read may have them is for the judge to say.
OpId Worker::SourceOf(const Op& read, ConstBuffer bytes) const {
  const std::span<const Range> ranges = job_.workload.RangesOf(read);
  const uint64_t reach = Reach(ranges);
  const std::vector<OpId>& puts = job_.schedule.puts_by_key[read.key];
  const double now = Now() - control_.zero;
  const size_t due =
      std::ranges::partition_point(puts, [&](OpId id) { return shared_.ops[id].t <= now; }) - puts.begin();
  for (size_t i = 1; i <= puts.size(); ++i) {
    const OpId id = puts[i <= due ? due - i : i - 1];  // The newest that is due is the likeliest.
    if (shared_.ops[id].bytes >= reach && Contents(job_.nonce, id).Matches(ranges, bytes)) return id;
  }
  return kNoOp;
}

uint16_t Worker::MessageNumber(const std::string& message) {
  const std::lock_guard lock(mutex_);
  if (const auto known = message_numbers_.find(message); known != message_numbers_.end())
    return known->second;
  if (control_.messages >= shared_.messages.size()) return 0;
  const uint32_t number = control_.messages++;
  if (number >= shared_.messages.size()) return 0;
  message.copy(shared_.messages[number].data(), sizeof(SharedState::Message) - 1);
  return message_numbers_[message] = number;
}

}  // namespace rangewell::bench
