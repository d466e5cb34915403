#include "node/serve/resize_request.h"

#include "node/store/resizer.h"
#include "wire/fields.h"
#include "wire/resize.h"

namespace rangewell::node {
namespace {

constexpr int kBatchesPerStep = 16;
constexpr size_t kReplicasPerBatch = 256;  // Readers wait meanwhile.

// Names about `bytes` of the replicas in memory, and says where to go on.
void List(Store& store, const wire::Resize& resize, uint64_t bytes, wire::ResizeStep& step) {
  uint32_t shard = resize.from_shard();
  Version next = wire::VersionOf(resize.from_version());
  if (resize.listing() == wire::Resize::LAST_COPIES && shard == 0 && !resize.has_from_version())
    store.resizer().NotePassesBegun();
  std::optional<Version> left_out;
  std::vector<Version> versions;
  const auto name = [&](const Replica& replica) {
    const bool last_copy = replica.replica_set.size() <= 1;
    if (left_out || !replica.published() || replica.memory == nullptr ||
        last_copy != (resize.listing() == wire::Resize::LAST_COPIES))
      return;
    if (bytes == 0 || step.to_move_size() == kMaxMovesPerStep) return void(left_out = replica.version);
    wire::ResizeStep::Replica& named = *step.add_to_move();
    named.set_key(std::string(replica.key()));
    named.set_size(replica.size);
    versions.push_back(replica.version);
    bytes -= std::min(bytes, std::max<uint64_t>(replica.size, 1));
  };
  for (size_t budget = kBatchesPerStep * kReplicasPerBatch;
       shard < store.shard_count() && budget > 0 && !left_out;) {
    const size_t most = std::min(budget, kReplicasPerBatch);
    size_t unused = most;
    const std::optional<Version> rest = store.VisitShard(shard, next, unused, name);
    budget -= std::max<size_t>(most - unused, 1);
    next = left_out.value_or(rest.value_or(Version()));
    if (!left_out && !rest) ++shard;
  }
  store.resizer().NoteNamedToMove(versions);
  step.set_next_shard(shard);
  if (shard < store.shard_count()) wire::SetVersion(step.mutable_next_version(), next);
}

}  // namespace

wire::Message AnswerResize(Store& store, Incarnation incarnation, const wire::Resize& resize) {
  if (resize.incarnation() != incarnation)
    return wire::ResponseMessage(wire::UNAVAILABLE,
                                 "another run of a node is at that address now: ask again");
  if (resize.bytes() < wire::kMinResize)
    return wire::ResponseMessage(wire::INVALID, "no node can be that small");
  Store::Resizer::Evicted evicted;
  const bool evicts = resize.listing() == wire::Resize::NONE;
  const Result<uint64_t> to_leave = store.resizer().StepTowards(resize.bytes(), evicts ? &evicted : nullptr);
  if (!to_leave.ok()) {
    return wire::ResponseMessage(to_leave.status().code() == Code::kBusy ? wire::BUSY : wire::INVALID,
                                 to_leave.status().message());
  }
  const bool lists = *to_leave > 0 && !evicts;
  // An answer that names nothing ends a pass. After the one that evicts, the caller begins again.
  wire::Message answer = wire::ResponseMessage(lists || evicted.met_unnamed ? wire::OK : wire::QUEUED);
  wire::ResizeStep& step = *answer.mutable_response()->mutable_resize_step();
  step.set_memory(store.capacity());
  step.set_done(store.resizer().HasMemory(resize.bytes()));
  step.set_left_on_disk(evicted.left_on_disk.replicas);
  step.set_left_on_disk_bytes(evicted.left_on_disk.bytes);
  step.set_evicted(evicted.evicted.replicas);
  step.set_evicted_bytes(evicted.evicted.bytes);
  if (lists) List(store, resize, *to_leave, step);
  return answer;
}

}  // namespace rangewell::node
