#include "storage/index/index.h"

namespace rangewell::storage {

Index::~Index() {
  ForEach([](Replica& replica) { Replica::Deleter()(&replica); });
}

void Index::ForEach(absl::FunctionRef<void(Replica&)> visit) const {
  size_t budget = SIZE_MAX;
  all_.VisitFrom({}, budget, visit);
}

Replica* Index::Add(Replica::Ptr replica) {
  if (!all_.Insert(*replica)) return nullptr;
  ShardFor(*replica).Insert(*replica);
  return replica.release();
}

void Index::Erase(Replica& replica) {
  all_.Erase(replica);
  ShardFor(replica).Erase(replica);
  Replica::Deleter()(&replica);
}

void Index::SetShardCount(size_t count) {
  if (count == shards_.size()) return;
  shards_ = std::vector<ReplicaTree>(count);
  ForEach([&](Replica& replica) { ShardFor(replica).Insert(replica); });
}

}  // namespace rangewell::storage
