#include "check/deliveries.h"

namespace rangewell::sim {
namespace {

bool IsAmong(const std::deque<Program>& group, Place place) {
  return group.front().id() <= place.id && place.id <= group.back().id();
}

}  // namespace

Deliveries::Deliveries(Pool& pool) {
  pool.network().on_read = [this, &pool](const Network::Read& read) {
    if (IsAmong(pool.metas(), read.from) && IsAmong(pool.nodes(), read.to))
      latest_[read.to.id] = {read.from.id, read.first_written};
    if (IsAmong(pool.nodes(), read.from) && IsAmong(pool.metas(), read.to) && read.complete_up_to)
      to_metas_[{read.from.id, read.to.id}].push_back({*read.complete_up_to, pool.now()});
  };
}

bool Deliveries::HadHeard(int meta, Instant by, const Program& node, Instant since) {
  return std::ranges::any_of(to_metas_[{node.id(), meta}], [&](const Delivery& delivery) {
    return delivery.written >= since && delivery.read <= by;
  });
}

}  // namespace rangewell::sim
