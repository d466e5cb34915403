# promtool test rules alerts_test.yml
# In each case the job "rangewell-ill" must raise the alert, and the job "rangewell-well" must not.
rule_files: [alerts.yml, engine_alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="rangewell-ill"}', values: 0x90}
      - {series: 'up{job="rangewell-well"}', values: 1x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellServerDown
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "A node or meta server does not answer."}

  - interval: 1m
    input_series:
      - {series: 'up{job="rangewell-ill"}', values: 0x90}
      - {series: 'up{job="rangewell-well"}', values: 1x90}
      - {series: 'rangewell_meta_pool_shards{job="rangewell-well"}', values: 256x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellNoMetaServer
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: page}
            exp_annotations: {summary: "No meta server answers."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_served_shards{job="rangewell-ill"}', values: 128x90}
      - {series: 'rangewell_meta_pool_shards{job="rangewell-ill"}', values: 256x90}
      - {series: 'rangewell_meta_served_shards{job="rangewell-well"}', values: 256x90}
      - {series: 'rangewell_meta_pool_shards{job="rangewell-well"}', values: 256x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellShardsUnserved
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: page}
            exp_annotations: {summary: "Some keys have no meta server."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_halted{job="rangewell-ill"}', values: 1x90}
      - {series: 'rangewell_meta_halted{job="rangewell-well"}', values: 0x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellPoolHalted
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: page}
            exp_annotations: {summary: "A meta server cannot trust its ledger. `rangewell status` says why, and `rangewell recover` mends it."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_unproved_nodes{job="rangewell-ill"}', values: 1x90}
      - {series: 'rangewell_meta_unproved_nodes{job="rangewell-well"}', values: 0x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellUnprovedReplicas
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "A node or a drive stays out, until `rangewell recover` is told to keep or drop its replicas."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_confirmed{job="rangewell-halted"}', values: 0x90}
      - {series: 'rangewell_meta_halted{job="rangewell-halted"}', values: 1x90}
      - {series: 'rangewell_meta_confirmed{job="rangewell-ill"}', values: 0x90}
      - {series: 'rangewell_meta_confirmed{job="rangewell-well"}', values: 1x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellLedgerUnreachable
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: page}
            exp_annotations: {summary: "A meta server cannot write to the ledger."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_ledger_wait_seconds_bucket{job="rangewell-ill", le="0.131072"}', values: 0x90}
      - {series: 'rangewell_meta_ledger_wait_seconds_bucket{job="rangewell-ill", le="0.524288"}', values: 0+100x90}
      - {series: 'rangewell_meta_ledger_wait_seconds_bucket{job="rangewell-ill", le="+Inf"}', values: 0+100x90}
      - {series: 'rangewell_meta_ledger_wait_seconds_bucket{job="rangewell-well", le="0.131072"}', values: 0+100x90}
      - {series: 'rangewell_meta_ledger_wait_seconds_bucket{job="rangewell-well", le="0.524288"}', values: 0+100x90}
      - {series: 'rangewell_meta_ledger_wait_seconds_bucket{job="rangewell-well", le="+Inf"}', values: 0+100x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellLedgerSlow
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "The ledger is slow enough to put shard ownership at risk."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_records_stalled{job="rangewell-ill"}', values: 1x90}
      - {series: 'rangewell_meta_records_stalled{job="rangewell-well"}', values: 0x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellRecordsStalled
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: page}
            exp_annotations: {summary: "The ledger does not take a meta server's logs."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_awaited_servers{job="rangewell-ill", addresses="10.0.0.2:7400"}', values: 1x90}
      - {series: 'rangewell_meta_awaited_servers{job="rangewell-well"}', values: 0x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellChangesWait
        exp_alerts:
          - exp_labels: {job: rangewell-ill, addresses: "10.0.0.2:7400", severity: page}
            exp_annotations: {summary: "Changes wait for a silent meta server. If it is dead, start it again at its address, or run `rangewell forget 10.0.0.2:7400`."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_members{job="rangewell-ill"}', values: 1x90}
      - {series: 'rangewell_meta_members{job="rangewell-threads", thread="0"}', values: 2x90}
      - {series: 'rangewell_meta_members{job="rangewell-threads", thread="1"}', values: 2x90}
      - {series: 'rangewell_meta_members{job="rangewell-well"}', values: 2x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellNoStandby
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "The pool has a single meta server."}
          - exp_labels: {job: rangewell-threads, severity: ticket}
            exp_annotations: {summary: "The pool has a single meta server."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_node_unattached_shards{job="rangewell-ill"}', values: 128x90}
      - {series: 'rangewell_node_unattached_shards{job="rangewell-well"}', values: 0x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellNodeOutOfTouch
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "A node runs, but does not reach every shard's owner."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_meta_under_replicated_objects{job="rangewell-ill"}', values: 7x90}
      - {series: 'rangewell_meta_under_replicated_objects{job="rangewell-well"}', values: 0x70 7x20}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellRepairsBehind
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "Objects are still short of replicas."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_node_draining{job="rangewell-ill"}', values: 1x90}
      - {series: 'rangewell_node_draining{job="rangewell-well"}', values: 0x70 1x20}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellDrainUnfinished
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "A node has been out of service for an hour."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_node_failed_checks_total{job="rangewell-ill"}', values: 0x70 1x20}
      - {series: 'rangewell_node_failed_checks_total{job="rangewell-well"}', values: 0x10 1x80}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellFailedChecks
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "Bytes were damaged in memory or on the way. None were delivered."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_node_disk_held_drives{job="rangewell-ill"}', values: 0x90}
      - {series: 'rangewell_node_disk_unwritable_drives{job="rangewell-ill"}', values: 0x90}
      - {series: 'rangewell_node_disk_bad_segments{job="rangewell-ill"}', values: 2x90}
      - {series: 'rangewell_node_disk_held_drives{job="rangewell-well"}', values: 0x90}
      - {series: 'rangewell_node_disk_unwritable_drives{job="rangewell-well"}', values: 0x73 1x17}
      - {series: 'rangewell_node_disk_bad_segments{job="rangewell-well"}', values: 0x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellDiskFailing
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "A drive does not answer, or cannot be written in whole or in part."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_node_read_wait_seconds_bucket{job="rangewell-ill", le="0.032768"}', values: 0+90x90}
      - {series: 'rangewell_node_read_wait_seconds_bucket{job="rangewell-ill", le="0.131072"}', values: 0+100x90}
      - {series: 'rangewell_node_read_wait_seconds_bucket{job="rangewell-ill", le="+Inf"}', values: 0+100x90}
      - {series: 'rangewell_node_read_wait_seconds_bucket{job="rangewell-well", le="0.032768"}', values: 0+100x90}
      - {series: 'rangewell_node_read_wait_seconds_bucket{job="rangewell-well", le="0.131072"}', values: 0+100x90}
      - {series: 'rangewell_node_read_wait_seconds_bucket{job="rangewell-well", le="+Inf"}', values: 0+100x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellReadsSlow
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: page}
            exp_annotations: {summary: "Over 1% of read requests take more than 50 ms."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_node_refusals_total{job="rangewell-ill", answer="busy"}', values: 0+20x90}
      - {series: 'rangewell_node_reads_total{job="rangewell-ill"}', values: 0+1000x90}
      - {series: 'rangewell_node_refusals_total{job="rangewell-well", answer="busy"}', values: 0+1x90}
      - {series: 'rangewell_node_reads_total{job="rangewell-well"}', values: 0+1000x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellOverloaded
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: page}
            exp_annotations: {summary: "Nodes are refusing work as busy."}

  - interval: 1m
    input_series:
      - {series: 'rangewell_node_eviction_age_seconds_bucket{job="rangewell-ill", le="33.554432"}', values: 0+100x90}
      - {series: 'rangewell_node_eviction_age_seconds_bucket{job="rangewell-ill", le="536.870912"}', values: 0+100x90}
      - {series: 'rangewell_node_eviction_age_seconds_bucket{job="rangewell-ill", le="+Inf"}', values: 0+100x90}
      - {series: 'rangewell_node_eviction_age_seconds_bucket{job="rangewell-well", le="33.554432"}', values: 0x90}
      - {series: 'rangewell_node_eviction_age_seconds_bucket{job="rangewell-well", le="536.870912"}', values: 0+100x90}
      - {series: 'rangewell_node_eviction_age_seconds_bucket{job="rangewell-well", le="+Inf"}', values: 0+100x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellEvictingEarly
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "Objects are evicted within a minute of their last use."}

  - interval: 1m
    input_series:
      - {series: 'sglang:rangewell_in_use{job="rangewell-ill", instance="a"}', values: 0x90}
      - {series: 'vllm:rangewell_in_use{job="rangewell-well", instance="a"}', values: 1x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellEngineOffPool
        exp_alerts:
          - exp_labels: {job: rangewell-ill, instance: a, severity: ticket}
            exp_annotations: {summary: "An engine serves without the pool. Its log says why."}

  - interval: 1m
    input_series:
      - {series: 'vllm:rangewell_missed_tokens_total{job="rangewell-ill", reason="denied"}', values: 0+100x90}
      - {series: 'vllm:rangewell_matched_tokens_total{job="rangewell-ill"}', values: 0x90}
      - {series: 'vllm:rangewell_missed_tokens_total{job="rangewell-well", reason="new"}', values: 0+100x90}
      - {series: 'vllm:rangewell_missed_tokens_total{job="rangewell-well", reason="timeout"}', values: 0+1x90}
      - {series: 'vllm:rangewell_matched_tokens_total{job="rangewell-well"}', values: 0+100x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellEngineMissesForFaults
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: page}
            exp_annotations: {summary: "Engines compute prompts because the pool is slow, refuses them or has lost nodes."}

  - interval: 1m
    input_series:
      - {series: 'vllm:rangewell_failed_saves_total{job="rangewell-ill"}', values: 0+20x90}
      - {series: 'vllm:rangewell_save_seconds_count{job="rangewell-ill"}', values: 0+100x90}
      - {series: 'vllm:rangewell_failed_saves_total{job="rangewell-well"}', values: 0+1x90}
      - {series: 'vllm:rangewell_save_seconds_count{job="rangewell-well"}', values: 0+100x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellEngineSavesFailing
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "Over a tenth of the engines' saves fail."}

  - interval: 1m
    input_series:
      - {series: 'vllm:rangewell_failed_pins_total{job="rangewell-ill"}', values: 0+1x90}
      - {series: 'vllm:rangewell_failed_pins_total{job="rangewell-well"}', values: 5x90}
    alert_rule_test:
      - eval_time: 75m
        alertname: RangewellEnginePinsFailing
        exp_alerts:
          - exp_labels: {job: rangewell-ill, severity: ticket}
            exp_annotations: {summary: "Requests ask for their state to be retained, and it is not."}
