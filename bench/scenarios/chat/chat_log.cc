#include "scenarios/chat/chat_log.h"

#include <fmt/format.h>

#include <bit>

#include "common/contents.h"
#include "common/usage.h"

namespace rangewell::bench {

std::string ChatKey(uint64_t block) { return fmt::format("{:016x}", block); }

ChatLog::Memory ChatLog::Borrow(uint64_t bytes) {
  std::unique_lock lock(memory_mutex_);
  auto idle = idle_memory_.extract(std::bit_ceil(bytes));
  lock.unlock();
  return {idle ? idle.mapped().release() : new std::vector<std::byte>(std::bit_ceil(bytes)),
          [this](std::vector<std::byte>* memory) {
            const std::lock_guard returning(memory_mutex_);
            idle_memory_.emplace(memory->size(), memory);
          }};
}

uint32_t ChatLog::KeyOf(uint64_t block) {
  const auto [key, is_new] = keys_.try_emplace(block);
  if (is_new) key->second = record_.workload.AddKey(ChatKey(block));
  return key->second;
}

Outcome ChatLog::OutcomeOf(Interval call, const Status& status) {
  Outcome outcome{call.from, call.to, status.code()};
  if (status.ok() || status.code() == Code::kMiss) return outcome;
  if (record_.messages.size() == UINT16_MAX) return outcome;
  const auto [message, is_new] = messages_.try_emplace(status.message(), record_.messages.size());
  if (is_new) record_.messages.push_back(status.message());
  outcome.message = message->second;
  return outcome;
}

OpId ChatLog::BeginPut(uint32_t host, uint64_t block, Buffer data, double timeout) {
  std::unique_lock lock(mutex_);
  const OpId put = record_.outcomes.size();
  record_.workload.Put(Time(), host, KeyOf(block), data.size()).deadline = timeout;
  record_.outcomes.emplace_back();
  lock.unlock();
  const double before = ThreadCpuSeconds();
  Contents(record_.nonce, put).Fill(0, data);
  own_cpu_seconds_ += ThreadCpuSeconds() - before;
  return put;
}

void ChatLog::EndPut(OpId put, Interval call, const Result<bool>& stored) {
  const std::lock_guard lock(mutex_);
  record_.outcomes[put] = OutcomeOf(call, stored.status());
  record_.outcomes[put].changed = stored.ok() && *stored;
}

OpId ChatLog::AddRead(uint32_t host, std::span<const ReadObject> objects, Interval call, double deadline,
                      const Status& status) {
  const double before = ThreadCpuSeconds();
  std::vector<bool> right;
  for (const ReadObject& object : objects)
    right.push_back(status.ok() &&
                    Contents(record_.nonce, object.put).Matches({&object.range, 1}, object.got));
  own_cpu_seconds_ += ThreadCpuSeconds() - before;

  const std::lock_guard lock(mutex_);
  Workload& workload = record_.workload;
  const OpId first = record_.outcomes.size();
  for (size_t i = 0; i < objects.size(); ++i) {
    const uint32_t key = KeyOf(objects[i].block);
    if (i == 0) workload.Read(call.from, host, key, {&objects[i].range, 1}).deadline = deadline - call.from;
    if (i > 0) workload.AlsoRead(key, {&objects[i].range, 1});
    record_.outcomes.push_back(OutcomeOf(call, status));
    record_.outcomes.back().source = right[i] ? objects[i].put : kNoOp;
    record_.outcomes.back().named = objects[i].put;
  }
  return first;
}

OpId ChatLog::AddStat(uint32_t host, uint64_t block, Interval call, double deadline, const Status& status) {
  const std::lock_guard lock(mutex_);
  record_.workload.Add(call.from, Kind::kStat, host, KeyOf(block)).deadline =
      std::max(deadline - call.from, 0.001);
  record_.outcomes.push_back(OutcomeOf(call, status));
  return record_.outcomes.size() - 1;
}

}  // namespace rangewell::bench
