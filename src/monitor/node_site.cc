#include <fmt/format.h>

#include "monitor/metrics.h"
#include "monitor/on_loop.h"
#include "monitor/sites.h"
#include "monitor/visitor.h"
#include "wire/figures.h"

namespace rangewell::monitor {
namespace {

void AddDisk(Metrics& metrics, node::Node& node, const node::StoreStats& store) {
  const storage::DiskCounters* disk = node.store().disk_counters();
  if (disk == nullptr) return;
  metrics.Gauge("disk_capacity_bytes", "Room for objects on the drives.", store.disk_capacity);
  metrics.Gauge("disk_object_bytes", "The sizes of the replicas on the drives.", store.disk_bytes);
  metrics.Gauge("disk_replicas", "Replicas on the drives, some of which are in memory too.",
                store.disk_replicas);
  metrics.Counter("disk_reads_total", "Read requests answered from a drive.", node.traffic().disk_reads);
  metrics.Counter("disk_read_bytes_total", "Bytes read from the drives.", disk->bytes_read);
  metrics.Counter("disk_written_bytes_total", "Bytes written to the drives, which wears them.",
                  disk->bytes_written);
  metrics.Durations("disk_wait_seconds", "How long a drive took over up to about 512 KiB of a read.",
                    disk->read_waits);
  metrics.Counter("disk_errors_total", "Reads and writes that failed, and blocks that were damaged.",
                  disk->errors);
  metrics.Gauge("disk_unwritable_drives", "Drives that take no writes. They serve what they have.",
                disk->unwritable_drives);
  metrics.Gauge("disk_bad_segments", "Segments in which a write has failed, in their drives' last pass.",
                disk->bad_segments);
  metrics.Gauge("disk_unlabelled_replicas",
                "Replicas saved since their drive's last label, which a crash would lose.", disk->unlabelled);
  metrics.Gauge("disk_held_drives", "Drives that do not answer. Their replicas are kept, but not served.",
                disk->silent_drives);
  metrics.Gauge("disk_held_replicas", "The replicas that those drives are known to have.",
                disk->held_replicas);
  metrics.Counter("disk_demotions_total", "Replicas that left memory and stayed on a drive.",
                  store.demotions);
  metrics.Counter("disk_promotions_total", "Replicas brought back from a drive to memory.", store.promotions);
  metrics.Counter("disk_evictions_total", "Those of the evictions that were from a drive.",
                  store.disk_evictions);
}

void AddTiers(Metrics& metrics, node::Node& node, const node::StoreStats& store) {
  struct Tier {
    Metrics::Labels label;
    uint64_t capacity, bytes, hits, evictions;
    const Histogram *waits, *ages;
  };
  std::vector<Tier> tiers = {{{{"tier", "memory"}},
                              node.store().capacity(),
                              store.used,
                              store.memory_hits,
                              store.memory_evictions(),
                              &node.traffic().read_waits,
                              &node.store().memory_eviction_ages()}};
  if (node.store().disk_counters() != nullptr) {
    tiers.push_back({{{"tier", "disk"}},
                     store.disk_capacity,
                     store.disk_bytes,
                     store.disk_hits,
                     store.disk_evictions,
                     &node.traffic().disk_read_waits,
                     &node.store().disk_eviction_ages()});
  }
  for (const Tier& tier : tiers) {
    metrics.Gauge("tier_capacity_bytes", "A tier's room for objects.", tier.capacity, tier.label);
    metrics.Gauge("tier_bytes", "How much of a tier is in use.", tier.bytes, tier.label);
    metrics.Counter("tier_hits_total", "Reads that a tier served, wholly or in part.", tier.hits, tier.label);
    metrics.Counter("tier_evictions_total",
                    "Replicas evicted from a tier. A drive may still have those from memory.", tier.evictions,
                    tier.label);
    metrics.Durations("tier_wait_seconds", "From taking up a read request to the end of its answer.",
                      {tier.waits}, tier.label);
    metrics.Durations("tier_eviction_age_seconds",
                      "How long replicas had gone unused when a tier needed their room.", {tier.ages},
                      tier.label, 1s, 48h);
  }
}

void AddNamespaces(Metrics& metrics, node::Node& node, const access::Grant& visitor) {
  for (const NamespaceStatus& each : node.store().ListNamespaces()) {
    if (!visitor.Allows(access::Right::kWatch, each.name)) continue;
    const Metrics::Labels label = {{"namespace", wire::PrintableName(each.name)}};
    metrics.Gauge("namespace_bytes", "The sizes of a namespace's replicas, in any tier.", each.bytes, label);
    metrics.Gauge("namespace_memory_bytes", "Those that count against its quota.", each.memory_bytes, label);
    metrics.Gauge("namespace_replicas", "A namespace's replicas.", each.replicas, label);
    metrics.Counter("namespace_hits_total", "A namespace's reads that were served here, wholly or in part.",
                    each.hits, label);
    metrics.Counter("namespace_evictions_total", "A namespace's replicas evicted for room, or for its quota.",
                    each.evictions, label);
  }
}

Response Scrape(node::Node& node, const access::Grant& visitor) {
  const node::StoreStats store = node.stats();
  const node::Traffic& traffic = node.traffic();
  Metrics metrics("node");
  metrics.Gauge("capacity_bytes", "Memory for objects.", node.store().capacity());
  metrics.Gauge("used_bytes", "Memory in use, in whole pages.", store.used);
  metrics.Gauge("object_bytes", "The sizes of the replicas.", store.object_bytes);
  metrics.Gauge("relay_bytes", "Memory that holds the hot bytes of other nodes' objects.", store.relay_bytes);
  metrics.Gauge("spare_bytes", "The sizes of the replicas that may be shed, since another node keeps one.",
                store.spare_bytes);
  metrics.Gauge("replicas", "Replicas that can be read.", store.replicas);
  metrics.Gauge("incoming_replicas", "Replicas that are being written or copied here.", store.unpublished);
  metrics.Gauge("draining", "1 from the start of a drain until the node restarts.", store.draining);
  metrics.Gauge("unattached_shards", "Shards whose owner this node is not in touch with.",
                traffic.unattached_shards);
  metrics.Gauge("kept_replicas", "Replicas that this process took over from the one before.",
                traffic.kept_replicas);
  metrics.Gauge("kept_bytes", "The sizes of the replicas that it took over.", traffic.kept_bytes);
  metrics.Gauge("abandoned_replicas",
                "Replicas that the process before left, and that this one could not keep.",
                traffic.abandoned_replicas);
  metrics.Gauge("frozen_slabs", "Slabs kept through a restart that take no puts until they have been copied.",
                node.arena().frozen_slabs());

  metrics.Counter("reads_total", "Read requests accepted.", traffic.reads);
  metrics.Counter("read_bytes_total", "Bytes asked for by accepted read requests.", traffic.bytes_read);
  metrics.Counter("written_bytes_total", "Bytes of replicas written by clients.", traffic.bytes_written);
  metrics.Durations("read_wait_seconds", "From taking up a read request to the end of its answer.",
                    {&traffic.read_waits, &traffic.disk_read_waits}, {});
  metrics.Durations("write_wait_seconds", "From a write's request to its replica being complete.",
                    traffic.write_waits);
  metrics.ByAnswer("refusals_total", "Reads and writes refused.", traffic.refusals,
                   {wire::MISS, wire::BUSY, wire::CROWDED, wire::INVALID, wire::DENIED});
  metrics.Counter("turned_away_total", "Connections closed before they proved a secret.",
                  traffic.turned_away);
  metrics.Counter("overdue_transfers_total", "Reads and writes cut off at their deadline.", traffic.overdue);

  metrics.Counter("zero_copy_bytes_total", "Bytes of reads that were sent over TCP without a copy.",
                  traffic.bytes_lent_to_kernel);
  const std::string shared = "Bytes that went to or came from clients on this host through shared memory.";
  metrics.Counter("shared_memory_bytes_total", shared, node.sharing().bytes_lent, {{"direction", "read"}});
  metrics.Counter("shared_memory_bytes_total", shared, node.sharing().bytes_from_rings,
                  {{"direction", "write"}});
  metrics.Gauge("views", "Views that clients on this host have open.", node.sharing().views);

  metrics.Counter("evictions_total", "Replicas evicted to make room, not counting spares.", store.evictions);
  metrics.Counter("expirations_total", "Replicas dropped because their ttl had passed.", store.expirations);
  metrics.Gauge("pinned_bytes", "What clients' pins take of the half of its memory that they may.",
                store.pinned_bytes);
  metrics.Counter("broken_pins_total", "Pins that ended early, since a put had no other room.",
                  store.broken_pins);
  metrics.Counter("preemptions_total",
                  "Objects taken from transfers, since their namespace held over its share.",
                  store.preemptions);
  metrics.Counter("compacted_bytes_total",
                  "Bytes moved so that memory could pass from one namespace to another.", store.moved_bytes);
  metrics.Counter("sheds_total", "Spare replicas given up to make room, which may leave one copy.",
                  store.sheds);
  metrics.Durations("eviction_age_seconds", "How long evicted replicas had gone unused.",
                    node.store().eviction_ages(), 1s, 48h);

  const std::string checks =
      "Checksums that did not match: of a write, at a reader, or in this node's memory.";
  metrics.Counter("failed_checks_total", checks, traffic.corrupt_writes, {{"where", "write"}});
  metrics.Counter("failed_checks_total", checks, traffic.corrupt_reads, {{"where", "reader"}});
  metrics.Counter("failed_checks_total", checks, traffic.corrupt_copies, {{"where", "memory"}});
  metrics.Counter("repairs_total", "Replicas copied here, for a repair or a drain.", traffic.repairs);
  metrics.Counter("relay_reads_total", "Read requests answered from a relay.", traffic.relay_reads);
  AddDisk(metrics, node, store);
  AddTiers(metrics, node, store);
  AddNamespaces(metrics, node, visitor);
  metrics.Messages();
  return metrics.Render();
}

Response Health(const std::vector<io::Loop*>& loops) {
  for (io::Loop* loop : loops) {
    if (Response stuck = OnLoop(*loop, [] { return Response{}; }); stuck.status != 200) return stuck;
  }
  return CheckResult("");
}

// The node serves all the same, and a rolling restart must not stop at it.
Response Ready(const storage::DiskCounters* disk) {
  if (disk == nullptr) return CheckResult("");
  std::string faults;
  const auto add = [&](const char* what, uint64_t count) {
    if (count > 0) faults += fmt::format("{}: {}\n", what, count);
  };
  add("drives that do not answer", disk->silent_drives);
  add("drives that cannot be written", disk->unwritable_drives);
  add("segments with blocks that cannot be written", disk->bad_segments);
  return faults.empty() ? CheckResult("") : Response{.body = "ready, but a disk is failing\n" + faults};
}

}  // namespace

Site NodeSite(node::Node& node, std::vector<io::Loop*> loops, access::CredentialsPtr credentials) {
  auto scrape = [&node, credentials = std::move(credentials)](const Request& request) {
    return Scrape(node, GrantOf(request, credentials));
  };
  auto ready = [&node, &clock = *loops.front()](const Request&) {
    if (node.stats().draining) return CheckResult("it is being drained, or has been");
    if (node.traffic().stays_out)
      return CheckResult("its replicas stay out until `rangewell recover` is told to keep or drop them");
    if (node.traffic().unreachable)
      return CheckResult("a meta server cannot reach it at its advertised address");
    if (node.traffic().kept_replicas > 0 && !node.store().leases().CoverAll(clock.Now()))
      return CheckResult("it lacks a lease for some of the replicas that it kept through its restart");
    if (node.traffic().unattached_shards > 0)
      return CheckResult("it is not in touch with every shard's owner");
    return Ready(node.store().disk_counters());
  };
  return {{"/metrics", scrape},
          {"/healthz", [loops = std::move(loops)](const Request&) { return Health(loops); }},
          {"/readyz", ready}};
}

}  // namespace rangewell::monitor
