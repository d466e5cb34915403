#include "check/deliveries.h"

namespace rangewell::sim {
namespace {

bool IsAmong(const std::deque<Program>& group, Place place) {
  return group.front().id() <= place.id && place.id <= group.back().id();
}

}  // namespace

Deliveries::Deliveries(Pool& pool) {
  pool.network().on_read = [this, &pool](const Network::Read& read) {
    if (IsAmong(pool.nodes(), read.from) && IsAmong(pool.metas(), read.to) && read.complete_up_to)
      to_metas_[{read.from.id, read.to.id}].push_back({*read.complete_up_to, pool.now()});
  };
}

Instant Deliveries::FirstHeard(int meta, const Program& node, Instant since) {
  for (const Delivery& delivery : to_metas_[{node.id(), meta}]) {
    if (delivery.written >= since) return delivery.read;
  }
  return kForever;
}

}  // namespace rangewell::sim
