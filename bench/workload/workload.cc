#include "workload/workload.h"

#include <algorithm>
#include <functional>
#include <stdexcept>

#include "common/contents.h"

namespace rangewell::bench {

uint32_t Workload::AddKey(std::string key) {
  keys.push_back(std::move(key));
  return keys.size() - 1;
}

uint8_t Workload::AddLabel(const std::string& label) {
  const size_t index = std::ranges::find(labels, label) - labels.begin();
  if (index > UINT8_MAX) throw std::invalid_argument("a workload may have at most 255 labels");
  if (index == labels.size()) labels.push_back(label);
  return index;
}

Op& Workload::Add(double t, Kind kind, uint32_t client, uint32_t key) {
  const double deadline = kind == Kind::kPut ? 30 : kind == Kind::kRemove ? 15 : 5;
  return ops.emplace_back(Op{.t = t, .kind = kind, .client = client, .key = key, .deadline = deadline});
}

Op& Workload::Put(double t, uint32_t client, uint32_t key, uint64_t size) {
  Op& op = Add(t, Kind::kPut, client, key);
  op.bytes = size;
  return op;
}

Op& Workload::Read(double t, uint32_t client, uint32_t key, std::span<const Range> wanted) {
  Op& op = Add(t, Kind::kRead, client, key);
  op.bytes = TotalBytes(wanted);
  op.first_range = ranges.size();
  op.range_count = wanted.size();
  ranges.insert(ranges.end(), wanted.begin(), wanted.end());
  return op;
}

void Workload::AlsoRead(uint32_t key, std::span<const Range> wanted) {
  Op& first = *std::find_if(ops.rbegin(), ops.rend(), std::mem_fn(&Op::starts_call));
  ++first.objects;
  const Op call = first;
  Op& op = Read(call.t, call.client, key, wanted);
  op.objects = 0;
  op.deadline = call.deadline;
  op.label = call.label;
}

void Workload::Sort() {
  std::ranges::stable_sort(ops, {}, &Op::t);
  std::ranges::stable_sort(faults, {}, &Fault::t);
}

OpId Workload::SetUpCount() const { return std::ranges::partition_point(ops, &Op::set_up) - ops.begin(); }

uint64_t Workload::CallBytes(OpId first) const {
  uint64_t bytes = 0;
  for (const Op& op : std::span(ops).subspan(first, ops[first].objects)) bytes += op.bytes;
  return bytes;
}

uint64_t Reach(std::span<const Range> ranges) {
  unsigned __int128 reach = 0;
  for (const Range& range : ranges) {
    if (range.count == 0 || range.length == 0) continue;
    reach = std::max(
        reach, static_cast<unsigned __int128>(range.count - 1) * range.stride + range.offset + range.length);
  }
  return std::min<unsigned __int128>(reach, UINT64_MAX);
}

}  // namespace rangewell::bench
