#include "scenarios/scenario.h"

namespace rangewell::bench {

Workload EmptyWorkload(const Options& options, const Tuning& tuning, PoolShape pool, uint32_t least_hosts) {
  pool.nodes = tuning.hosts.value_or(options.Scaled(pool.nodes, least_hosts));
  pool.metas = tuning.metas.value_or(options.Scaled(pool.metas, 2));
  pool.meta_threads = tuning.meta_threads;
  pool.etcds = 3;
  pool.shedding = !tuning.no_shedding;
  pool.node_bytes = tuning.node_bytes.value_or(pool.node_bytes);
  pool.link_mbit = tuning.link_mbit.value_or(pool.link_mbit);
  pool.priority = tuning.priority;
  const double warm_up = tuning.warm_up.value_or(5);
  return {.pool = pool,
          .clients = pool.nodes * tuning.clients_per_host,
          .warm_up = warm_up,
          .end = warm_up + options.seconds.value_or(60)};
}

}  // namespace rangewell::bench
