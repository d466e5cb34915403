# docs/monitoring.md says what to do about each. alerts_test.yml shows when each fires.
groups:
  - name: rangewell
    rules:
      - alert: RangewellServerDown
        expr: up{job=~"rangewell.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A node or meta server does not answer."}

      # The next alert needs a meta server to report for it.
      - alert: RangewellNoMetaServer
        expr: group by (job) (up{job=~"rangewell.*"}) unless on (job) rangewell_meta_pool_shards
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No meta server answers."}

      - alert: RangewellShardsUnserved
        expr: sum by (job) (rangewell_meta_served_shards) < max by (job) (rangewell_meta_pool_shards)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Some keys have no meta server."}

      - alert: RangewellPoolHalted
        expr: rangewell_meta_halted == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A meta server cannot trust its ledger. `rangewell status` says why, and `rangewell recover` mends it."}

      - alert: RangewellUnprovedReplicas
        expr: max by (job) (rangewell_meta_unproved_nodes) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A node or a drive stays out, until `rangewell recover` is told to keep or drop its replicas."}

      - alert: RangewellLedgerUnreachable
        expr: rangewell_meta_confirmed == 0 unless rangewell_meta_halted == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A meta server cannot write to the ledger."}

      - alert: RangewellRecordsStalled
        expr: rangewell_meta_records_stalled == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The ledger does not take a meta server's logs."}

      - alert: RangewellChangesWait
        expr: rangewell_meta_awaited_servers > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Changes wait for a silent meta server. If it is dead, start it again at its address, or run `rangewell forget {{ $labels.addresses }}`."}

      - alert: RangewellLedgerSlow
        expr: histogram_quantile(0.99, rate(rangewell_meta_ledger_wait_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The ledger is slow enough to put shard ownership at risk."}

      - alert: RangewellNoStandby
        # Each thread of a server is a member, and has a series.
        expr: >-
          max by (job) (max by (job, instance) (rangewell_meta_members)
          - count by (job, instance) (rangewell_meta_members)) < 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The pool has a single meta server."}

      - alert: RangewellNodeOutOfTouch
        expr: rangewell_node_unattached_shards > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A node runs, but does not reach every shard's owner."}

      - alert: RangewellRepairsBehind
        expr: sum by (job) (rangewell_meta_under_replicated_objects) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Objects are still short of replicas."}

      - alert: RangewellDrainUnfinished
        expr: rangewell_node_draining == 1
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "A node has been out of service for an hour."}

      - alert: RangewellFailedChecks
        expr: increase(rangewell_node_failed_checks_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Bytes were damaged in memory or on the way. None were delivered."}

      - alert: RangewellDiskFailing
        expr: rangewell_node_disk_held_drives + rangewell_node_disk_unwritable_drives + rangewell_node_disk_bad_segments > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A drive does not answer, or cannot be written in whole or in part."}

      - alert: RangewellReadsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(rangewell_node_read_wait_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Over 1% of read requests take more than 50 ms."}

      - alert: RangewellOverloaded
        expr: >
          sum by (job) (rate(rangewell_node_refusals_total{answer="busy"}[5m]))
          > 0.01 * sum by (job) (rate(rangewell_node_reads_total[5m]))
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Nodes are refusing work as busy."}

      - alert: RangewellEvictingEarly
        expr: histogram_quantile(0.5, sum by (job, le) (rate(rangewell_node_eviction_age_seconds_bucket[15m]))) < 60
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Objects are evicted within a minute of their last use."}
