# What `make figures` writes. Each `results` is a file in bench/results/, named SCENARIO-COMMIT.
#
# A table has either `targets`, whose figures are [label, formula, target], or a `title`, `columns` and `rows`.
# A plot is a list of panels. Each shows either a `column` of a `table`, or `curves`.
documents: [docs/performance.md, docs/scaling.md]

tables:
  kestrel:
    targets:
      - name: "`kestrel`"
        results: kestrel-e8f6672b.jsonl
        figures:
          - [p99 (ms), p99_ms, ≤ 17]
          - [p99 after the kill (ms), fault_p99_ms, ≤ 17]
          - &no_failures [Failed reads, failures, = 0]
      - name: "`kestrel --hosts 60 --rate 12000`"
        results: kestrel-peak-0f8670ea.jsonl
        figures:
          - [p99 (ms), p99_ms, ≤ 45]
          - [p99 after the kill (ms), fault_p99_ms, ≤ 50]
          - [Share of reads that failed, failures / reads, < 0.0001]
  kestrel-builds:
    title: "`kestrel`"
    columns: {p50 (ms): p50_ms, p99 (ms): p99_ms, Failed reads: failures, Put p50 (ms): put_p50_ms}
    rows:
      - {name: This release, results: kestrel-e8f6672b.jsonl}
      - {name: Last release, results: kestrel-a42bcae.jsonl}
      - {name: Baseline, results: kestrel-955996b.jsonl}

  full:
    title: "`full`"
    columns: &costs {Reads/s: reads_per_s, p99 (ms): p99_ms, CPU (s/GB): cpu_s_per_gb}
    rows:
      - {name: This release, results: full-e8f6672b.jsonl}
      - {name: Before its last fixes, results: full-0f8670ea.jsonl}
      - {name: Last release, results: full-a42bcae.jsonl}
      - {name: Floor, results: full-0f8670ea.jsonl, system: floor}
      - {name: Redis, results: full-peers-0f8670ea.jsonl, system: redis}
      - {name: Mooncake, results: full-peers-0f8670ea.jsonl, system: mooncake}
  storm:
    title: "`storm`"
    columns: *costs
    rows:
      - {name: This release, results: storm-0f8670ea.jsonl}
      - {name: Last release, results: storm-a42bcae.jsonl}
      - {name: Floor, results: storm-0f8670ea.jsonl, system: floor}
      - {name: Redis, results: storm-peers-0f8670ea.jsonl, system: redis}
      - {name: Mooncake, results: storm-peers-0f8670ea.jsonl, system: mooncake}
  single:
    title: "`single`"
    columns: {p50 (ms): p50_ms, p99 (ms): p99_ms, CPU (s/GB): cpu_s_per_gb}
    rows:
      - {name: This release, results: single-0f8670ea.jsonl}
      - {name: Floor, results: single-0f8670ea.jsonl, system: floor}
      - {name: Redis, results: single-0f8670ea.jsonl, system: redis}
      - {name: Mooncake, results: single-0f8670ea.jsonl, system: mooncake}
  loopback:
    targets:
      - name: "`full`"
        results: full-0f8670ea.jsonl
        figures:
          - [CPU over the floor's, cpu_s_per_gb / against.floor.cpu_s_per_gb, ≤ 1.05]
          - [p99 over the floor's, p99_ms / against.floor.p99_ms, ≤ 1.1]
          - [Bytes moved over bytes read, wire_ratio, ≤ 1.01]
      - name: "`full`"
        results: full-peers-0f8670ea.jsonl
        figures:
          - &half_of_redis [CPU over Redis's, cpu_s_per_gb / against.redis.cpu_s_per_gb, ≤ 0.5]
          - [CPU over Mooncake's, cpu_s_per_gb / against.mooncake.cpu_s_per_gb, ≤ 0.5]
          - [Rate from Python over that from C++, against.python.reads_per_s / reads_per_s, ≥ 0.9]
      - name: "`storm`"
        results: storm-0f8670ea.jsonl
        figures:
          - [Reads/s over the floor's, reads_per_s / against.floor.reads_per_s, ≥ 0.9]
          - [p99 over the floor's, p99_ms / against.floor.p99_ms, ≤ 1.25]
      - {name: "`storm`", results: storm-peers-0f8670ea.jsonl, figures: [*half_of_redis]}
      - name: "`single`"
        results: single-0f8670ea.jsonl
        figures:
          - [p50 over the floor's, p50_ms / against.floor.p50_ms, ""]
      - name: "`single`"
        results: single-f5174630.jsonl
        figures:
          - [The same in the worse of two runs, p50_ms / against.floor.p50_ms, ≤ 0.5]
      - name: "`lookups`"
        results: lookups-cf6c2b8b.jsonl
        figures:
          - [Four meta servers' rate over one's, scaling, ≥ 3.2]
          - [Lookups a core-second, lookups_per_core_s, "≥ 100,000"]

  slice:
    title: "`slice`"
    columns: {p99 (ms): p99_ms, Failed reads: failures, Put p50 (ms): put_p50_ms, CPU (s/GB): cpu_s_per_gb}
    rows:
      - {name: This release, results: slice-0f8670ea.jsonl}
      - {name: Last release, results: slice-a42bcae.jsonl}
      - {name: Floor, results: slice-0f8670ea.jsonl, system: floor}
  real-size:
    targets:
      - name: "`slice`"
        results: slice-0f8670ea.jsonl
        figures:
          - [p99 (ms), p99_ms, ≤ 35]
          - [p99 over the floor's, p99_ms / against.floor.p99_ms, ≤ 0.5]
          - [CPU over the floor's, cpu_s_per_gb / against.floor.cpu_s_per_gb, ≤ 1.25]
          - [Put p50 over the floor's, put_p50_ms / against.floor.put_p50_ms, ≤ 1.5]
          - *no_failures
      - name: "`slice --rate 500`"
        results: slice-rate500-0f8670ea.jsonl
        figures: &harder_slice
          - &p99_of_50 [p99 (ms), p99_ms, ≤ 50]
          - [Share of reads that failed, failures / reads, = 0]
          - [Late calls, late, = 0]
      - {name: "`slice --tokens --tls --seconds 14`", results: slice-tls-60b6bf61.jsonl, figures: *harder_slice}
      - name: "`cold`"
        results: cold-f5174630.jsonl
        figures:
          - &put_cost [CPU over the floor's, cpu_s_per_gb / against.floor.cpu_s_per_gb, ≤ 1.2]
          - *half_of_redis
          - [Share of reads that failed, failures / reads, ""]
      - {name: "`write`", results: write-f5174630.jsonl, figures: [*put_cost]}
      - name: "`local`"
        results: local-cf6c2b8b.jsonl
        figures:
          - [A read's CPU over that through sockets, read_cpu_ratio, ≤ 0.5]
          - [A put's CPU over that through sockets, put_cpu_ratio, ≤ 0.7]

  failures:
    targets:
      - name: "`failover`"
        results: failover-cf6c2b8b.jsonl
        figures:
          - *no_failures
          - [Affected reads' p99 (ms), affected_p99_ms, ≤ 50]
          - &put_outage [Longest outage of puts (s), put_outage_s, ≤ 3]
          - [Longest repair (s), repair_s, ≤ 15]
      - name: "`outage`"
        results: outage-cf6c2b8b.jsonl
        figures:
          - [Share of survivors' reads that failed, survivor_failure_rate, < 0.0001]
          - [Their p99 (ms), survivor_p99_ms, ≤ 50]
          - [Puts resume after etcd (s), put_resume_s, ≤ 5]
      - name: "`rack`"
        results: rack-cf6c2b8b.jsonl
        figures: &rack
          - [Share of survivors' reads that failed, survivor_failure_rate, < 0.0005]
          - [Their p99 in the worst second (ms), survivor_worst_second_p99_ms, ≤ 100]
      - {name: "`rack --seed 2`", results: rack-f5174630.jsonl, figures: *rack}
      - name: "`upgrade`"
        results: upgrade-cf6c2b8b.jsonl
        figures:
          - [Share of objects kept, kept_share, ≥ 0.999]
          - [Share of reads that failed, failure_rate, < 0.005]
          - [A node of 32 GiB is away for (s), away_s, ≤ 5]

  sharing:
    targets:
      - name: "`crowd`"
        results: crowd-cf6c2b8b.jsonl
        figures: &crowd
          - [The last reader's wait over an idle read's, crowd_ratio, ≤ 4]
          - [Bystanders' p99 over that before, bystander_p99_ratio, ≤ 5]
          - *no_failures
      - {name: "`crowd --seed 2`", results: crowd-f5174630.jsonl, figures: *crowd}
      - name: "`mixed`"
        results: mixed-cf6c2b8b.jsonl
        figures: &mixed
          - [Small reads' p99 over that alone, small_p99_ratio, ≤ 5]
      - {name: "`mixed --chains`", results: mixed-chains-f5174630.jsonl, figures: *mixed}

  shortage:
    targets:
      - name: "`zones`"
        results: zones-cf6c2b8b.jsonl
        figures:
          - [A lone read's time over bare TCP's, alone_read_ratio, ≤ 1.2]
          - [The same beside a light reader, idle_read_ratio, ≤ 1.2]
          - [A lone put's time over bare TCP's, alone_put_ratio, ≤ 1.2]
          - [The same beside a light reader, idle_put_ratio, ≤ 1.5]
          - [p99 under load (ms), p99_ms, ≤ 30]
          - *no_failures
      - name: "`limp`"
        results: limp-cf6c2b8b.jsonl
        figures:
          - [Affected reads' p99 over that before, affected_p99_ratio, ≤ 2]
          - [Puts' p99 over that before, put_p99_ratio, ≤ 2]
          - [Long reads' mean over that before, long_read_ratio, ≤ 1.3]
          - [Affected reads that failed, affected_failures, = 0]
      - name: "`overload`"
        results: overload-cf6c2b8b.jsonl
        figures:
          - [Hits/s over capacity, goodput_ratio, ≥ 0.9]
          - [Refusals' p99 (ms), busy_p99_ms, ≤ 10]
      - name: "`overload --puts`"
        results: overload-puts-cf6c2b8b.jsonl
        figures:
          - [Hits/s over capacity at 1× load, by_load.0.goodput_ratio, ≥ 0.9]
          - [The same at 2×, by_load.1.goodput_ratio, ≥ 0.9]
          - [The same at 4×, by_load.2.goodput_ratio, ≥ 0.9]
          - [Puts stored over those at 1×, put_share, ≥ 0.5]
      - name: "`starved`"
        results: starved-cf6c2b8b.jsonl
        figures:
          - [Share of reads served in the shortage, goodput_share, ≥ 0.55]
          - [Recovery (s), recovery_s, ≤ 2]
          - &none_late [Late calls, late, = 0]

  chat:
    targets:
      - name: "`chat`, synthetic"
        results: chat-synthetic-cf6c2b8b.jsonl
        figures:
          - [Hits over an ideal LRU's, hit_vs_lru, ≥ 1.3]
          - &aim [p99 of waits over their aims, p99_over_aim, ≤ 1]
      - name: "`chat`, agents"
        results: chat-agents-cf6c2b8b.jsonl
        figures:
          - [Hits over an ideal LRU's, hit_vs_lru, ≥ 1.8]
          - *aim
      - name: "`chat --disk 10`, synthetic"
        results: chat-synthetic-disk-cf6c2b8b.jsonl
        figures:
          - &disk_hits [Hits over an unbounded cache's, hit_vs_unbounded, ≥ 0.9]
          - [The same at 3 drive writes a day, at_writes_per_day.3.hit_vs_unbounded, ""]
          - [The same at 1, at_writes_per_day.1.hit_vs_unbounded, ""]
          - &disk_aim [p99 of waits over their aims, p99_over_aim, ≤ 1.5]
          - &disk_writes [Bytes written over bytes saved, write_amplification, ≤ 1.1]
      - name: "`chat --disk 10`, agents"
        results: chat-agents-disk-f5174630.jsonl
        figures: [*disk_hits, *disk_aim, *disk_writes]
  disk:
    targets:
      - name: "`disk`"
        results: disk-f5174630.jsonl
        figures:
          - [Rate (MB/s), mb_per_s, ""]
          - [Rate over fio's, disk_over_fio, ≥ 0.9]
          - [Bytes read over bytes delivered, read_amplification, ≤ 1.1]
          - [p99 of reads from memory over that alone, memory_p99_ratio, ≤ 1.25]
          - [Failed reads, failures, ""]

  hosts:
    targets:
      - name: 192 hosts
        results: 192-hosts-plain-97b29f29.json
        figures: &hosts
          - *p99_of_50
          - &few_failures [Share of reads that failed, failure_rate, < 0.001]
          - *none_late
          - &echo [A bare echo's p99 (ms), machines.echo.p99_ms, ""]
          - &steal [The median host's steal (%), machines.hosts.steal_percent.median, ""]
      - {name: 487 hosts, results: 487-hosts-plain-5df2003c.json, figures: *hosts}
      - {name: "487 hosts, an earlier build on quieter machines", results: 487-hosts-plain-cf6c2b8b.json, figures: [*p99_of_50, *few_failures, *none_late, *steal]}
  faults:
    targets:
      - name: 192 hosts
        results: 192-hosts-faults-97b29f29.json
        figures: &faults
          - [p99 on hosts never cut off (ms), never_cut.all.p99_ms, ≤ 50]
          - [Share of their reads that failed, never_cut.all.failures / never_cut.all.reads, < 0.001]
          - [Wrong reads, wrong, = 0]
          - *none_late
          - *echo
          - *steal
      - {name: 487 hosts, results: 487-hosts-faults-5df2003c.json, figures: *faults}
  fleet:
    targets:
      - name: "`fleet`"
        results: fleet-cf6c2b8b.jsonl
        figures:
          - *p99_of_50
          - *few_failures
          - [Byte hit rate, byte_hit_rate, ≥ 0.99]
      - name: "`wide`"
        results: wide-cf6c2b8b.jsonl
        figures:
          - [A meta server's cores, cores_per_meta, ≤ 0.1]
          - [Share of survivors' reads that failed, survivor_failure_rate, = 0]
  many:
    targets:
      - name: "`many`"
        results: many-cf6c2b8b.jsonl
        figures:
          - [Objects held at the end, objects_held, ""]
          - [All roles' memory for each beyond its own bytes, bytes_per_object, "≤ 1,500"]
          - [Puts/s while filling, max_puts_per_s, "≥ 100,000"]
          - [p99 in the worst second (ms), worst_second_p99_ms, ≤ 50]
          - [Share of reads that failed, failure_rate, < 0.0001]
          - [Share of puts that failed, put_failures / puts, = 0]
          - *put_outage
      - {name: "`many --objects 30000000`", figures: [*put_outage]}

plots:
  docs/kestrel.png:
    - {table: kestrel-builds, column: p50 (ms)}
    - {table: kestrel-builds, column: p99 (ms)}
  docs/loopback.png:
    - {table: full, column: CPU (s/GB)}
    - {table: storm, column: CPU (s/GB)}
    - {table: single, column: p50 (ms)}
  docs/scaling.png:
    - title: 192 hosts, with faults
      x: &seconds [Seconds from the start, second]
      y: &p99 [p99 (ms), p99_ms]
      curves:
        - {name: Never cut, results: 192-hosts-faults-97b29f29.json, points: never_cut.all.by_second}
        - {name: Steal < 5%, results: 192-hosts-faults-97b29f29.json, points: machines.under_5_percent_steal_by_second}
        - {name: Echo, results: 192-hosts-faults-97b29f29.json, points: machines.echo_by_second}
    - title: 487 hosts, with faults
      x: *seconds
      y: *p99
      curves:
        - {name: Never cut, results: 487-hosts-faults-5df2003c.json, points: never_cut.all.by_second}
        - {name: Steal < 5%, results: 487-hosts-faults-5df2003c.json, points: machines.under_5_percent_steal_by_second}
        - {name: Echo, results: 487-hosts-faults-5df2003c.json, points: machines.echo_by_second}
