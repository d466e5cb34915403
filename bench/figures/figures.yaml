# What `make figures` writes. Each `results` is a file in bench/results/, named SCENARIO-COMMIT.
#
# A table has either `targets`, whose figures are [label, formula, target], or a `title`, `columns` and `rows`.
# A plot is a list of panels. Each shows either a `column` of a `table`, or `curves`.
documents: [docs/performance.md, docs/scaling.md]

tables:
  kestrel:
    targets:
      - name: "`kestrel`"
        results: kestrel-5df2003c.jsonl
        figures:
          - [p99 (ms), p99_ms, ≤ 17]
          - [p99 after the kill (ms), fault_p99_ms, ≤ 17]
          - &no_failures [Failed reads, failures, = 0]
      - name: "`kestrel --hosts 60 --rate 12000 --seconds 30`"
        results: kestrel-peak-5df2003c.jsonl
        figures:
          - [p99 (ms), p99_ms, ≤ 40]
          - [p99 after the kill (ms), fault_p99_ms, ≤ 50]
          - &hardly_any_failures [Share of reads that failed, failures / reads, < 0.0001]
  kestrel-builds:
    title: "`kestrel`"
    columns: &waits {p50 (ms): p50_ms, p99 (ms): p99_ms, Failed reads: failures, Put p50 (ms): put_p50_ms}
    rows:
      - {name: This build, results: kestrel-5df2003c.jsonl}
      - {name: Previous, results: kestrel-af5ea743.jsonl}
      - {name: Baseline, results: kestrel-955996b.jsonl}
  peak-builds:
    title: "`kestrel --hosts 60 --rate 12000 --seconds 30`"
    columns: *waits
    rows:
      - {name: This build, results: kestrel-peak-5df2003c.jsonl}
      - {name: Previous, results: kestrel-peak-af5ea743.jsonl}

  full:
    title: "`full --rounds 1`"
    columns: &costs {Reads/s: reads_per_s, p99 (ms): p99_ms, CPU (s/GB): cpu_s_per_gb}
    rows:
      - {name: Rangewell, results: full-peers-81d8c8af.jsonl}
      - {name: Floor, results: full-peers-81d8c8af.jsonl, system: floor}
      - {name: Redis, results: full-peers-81d8c8af.jsonl, system: redis}
      - {name: Mooncake, results: full-peers-81d8c8af.jsonl, system: mooncake}
  storm:
    title: "`storm --rounds 1`"
    columns: *costs
    rows:
      - {name: Rangewell, results: storm-peers-81d8c8af.jsonl}
      - {name: Floor, results: storm-peers-81d8c8af.jsonl, system: floor}
      - {name: Redis, results: storm-peers-81d8c8af.jsonl, system: redis}
      - {name: Mooncake, results: storm-peers-81d8c8af.jsonl, system: mooncake}
  single:
    title: "`single --rounds 1`"
    columns: {p50 (ms): p50_ms, p99 (ms): p99_ms, CPU (s/GB): cpu_s_per_gb}
    rows:
      - {name: Rangewell, results: single-81d8c8af.jsonl}
      - {name: Floor, results: single-81d8c8af.jsonl, system: floor}
      - {name: Redis, results: single-81d8c8af.jsonl, system: redis}
      - {name: Mooncake, results: single-81d8c8af.jsonl, system: mooncake}
  loopback-builds:
    title: With `--rounds 1`
    columns: *costs
    rows:
      - {name: "`full`, this build", results: full-5df2003c.jsonl}
      - {name: Previous, results: full-af5ea743.jsonl}
      - {name: "`storm`, this build", results: storm-5df2003c.jsonl}
      - {name: Previous, results: storm-af5ea743.jsonl}
  loopback:
    targets:
      - name: "`full --rounds 1`"
        results: full-peers-81d8c8af.jsonl
        figures:
          - [CPU over the floor's, cpu_s_per_gb / against.floor.cpu_s_per_gb, ≤ 1.05]
          - [p99 over the floor's, p99_ms / against.floor.p99_ms, ≤ 1.1]
          - [Bytes moved over bytes read, wire_ratio, ≤ 1.01]
          - &half_of_redis [CPU over Redis's, cpu_s_per_gb / against.redis.cpu_s_per_gb, ≤ 0.5]
          - [CPU over Mooncake's, cpu_s_per_gb / against.mooncake.cpu_s_per_gb, ≤ 0.5]
          - [Rate from Python over that from C++, against.python.reads_per_s / reads_per_s, ≥ 0.9]
      - name: "`storm --rounds 1`"
        results: storm-peers-97b29f29.jsonl
        figures:
          - [Reads/s over the floor's, reads_per_s / against.floor.reads_per_s, ≥ 0.85]
          - [p99 over the floor's, p99_ms / against.floor.p99_ms, ≤ 1.25]
          - [CPU over Redis's, cpu_s_per_gb / against.redis.cpu_s_per_gb, ≤ 0.48]
      - name: "`single --rounds 1`"
        results: single-81d8c8af.jsonl
        figures:
          - [p50 over the floor's, p50_ms / against.floor.p50_ms, ≤ 0.5]
      - name: "`lookups`"
        results: lookups-97b29f29.jsonl
        figures:
          - [Four meta servers' rate over one's, scaling, ≥ 3.2]
          - [Lookups a core-second, lookups_per_core_s, "≥ 100,000"]

  real-size:
    targets:
      - name: "`slice`"
        results: slice-97b29f29.jsonl
        figures:
          - [p99 (ms), p99_ms, ≤ 35]
          - [p99 over the floor's, p99_ms / against.floor.p99_ms, ≤ 0.5]
          - &cost [CPU (s/GB), cpu_s_per_gb, ""]
          - [CPU over the floor's, cpu_s_per_gb / against.floor.cpu_s_per_gb, ≤ 1.25]
          - [Put p50 (ms), put_p50_ms, ""]
          - [Put p50 over the floor's, put_p50_ms / against.floor.put_p50_ms, ≤ 1.5]
          - *no_failures
      - name: "`slice --rate 500`"
        results: slice-rate500-5df2003c.jsonl
        figures:
          - &p99_of_50 [p99 (ms), p99_ms, ≤ 50]
          - [Share of reads that failed, failures / reads, = 0]
          - &none_late [Late calls, late, = 0]
      - name: "`slice --tokens --tls`"
        results: slice-tls-97b29f29.jsonl
        figures:
          - *p99_of_50
          - *no_failures
          - *cost
      - {name: "`slice --tokens`", results: slice-tokens-97b29f29.jsonl, figures: [*p99_of_50, *no_failures, *cost]}
      - name: "`cold --rounds 1`"
        results: cold-97b29f29.jsonl
        figures:
          - &put_cost [CPU over the floor's, cpu_s_per_gb / against.floor.cpu_s_per_gb, ≤ 1.2]
          - *half_of_redis
          - [Failed reads, failures, ""]
      - {name: "`write --rounds 1`", results: write-97b29f29.jsonl, figures: [*put_cost]}
      - name: "`local --rounds 1`"
        results: local-97b29f29.jsonl
        figures:
          - [A read's CPU over that through sockets, read_cpu_ratio, ≤ 0.5]
          - [A put's CPU over that through sockets, put_cpu_ratio, ≤ 0.7]

  bf16:
    targets:
      - name: "`kestrel --contents bf16`"
        results: kestrel-bf16-97b29f29.jsonl
        figures:
          - [p99 (ms), p99_ms, ≤ 14]
          - *no_failures
      - name: "`kestrel --contents bf16 --hosts 60 --rate 12000`"
        results: kestrel-peak-bf16-97b29f29.jsonl
        figures:
          - [p99 (ms), p99_ms, ≤ 28]
          - *hardly_any_failures
      - name: "`full --contents bf16 --rounds 1`"
        results: full-bf16-81d8c8af.jsonl
        figures:
          - *cost
          - [CPU over Redis's, cpu_s_per_gb / against.redis.cpu_s_per_gb, ≤ 0.45]
          - [CPU over Mooncake's, cpu_s_per_gb / against.mooncake.cpu_s_per_gb, ≤ 0.45]

  failures:
    targets:
      - name: "`failover`"
        results: failover-97b29f29.jsonl
        figures:
          - *no_failures
          - [Affected reads' p99 (ms), affected_p99_ms, ≤ 50]
          - &put_outage [Longest outage of puts (s), put_outage_s, ≤ 3]
          - [Longest repair (s), repair_s, ≤ 15]
      - name: "`heal`"
        results: heal-5df2003c.jsonl
        figures: &survivors
          - &survivors_failures [Share of survivors' reads that failed, survivor_failures / survivor_reads, < 0.0001]
          - &survivors_second [Their p99 in the worst second (ms), survivor_worst_second_p99_ms, ≤ 50]
      - {name: "`heal`", results: heal-97b29f29.jsonl, figures: *survivors}
      - {name: "`rack`", results: rack-5df2003c.jsonl, figures: *survivors}
      - name: "`outage`"
        results: outage-97b29f29.jsonl
        figures:
          - *survivors_failures
          - [Their p99 (ms), survivor_p99_ms, ≤ 50]
          - [Puts resume after etcd (s), put_resume_s, ≤ 5]
      - name: "`upgrade`"
        results: upgrade-cf6c2b8b.jsonl
        figures:
          - [Share of objects kept, kept_share, ≥ 0.999]
          - [Share of reads that failed, failures / reads, < 0.005]
          - [A node of 32 GiB is away for (s), away_s, ≤ 5]

  sharing:
    targets:
      - name: "`crowd`"
        results: crowd-97b29f29.jsonl
        figures:
          - [The last reader's wait over an idle read's, crowd_ratio, ≤ 4]
          - [Bystanders' p99 over that before, bystander_p99_ratio, ≤ 5]
          - *no_failures
      - name: "`mixed`"
        results: mixed-97b29f29.jsonl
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
        results: limp-97b29f29.jsonl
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
        results: overload-puts-5df2003c.jsonl
        figures:
          - [Hits/s over capacity at 1× load, by_load.0.goodput_ratio, ≥ 0.9]
          - [The same at 2×, by_load.1.goodput_ratio, ≥ 0.9]
          - [The same at 4×, by_load.2.goodput_ratio, ≥ 0.9]
          - [Puts stored over those at 1×, put_share, ≥ 0.5]
          - *none_late
      - name: "`starved`"
        results: starved-81d8c8af.jsonl
        figures:
          - [Share of reads served in the shortage, goodput_share, ≥ 0.55]
          - [The same before it, goodput_share_before, ""]
          - [Recovery (s), recovery_s, ≤ 2]
          - *none_late
      - name: "`tight`"
        results: tight-5df2003c.jsonl
        figures:
          - [Share of reads served, goodput_share, ≥ 0.75]
          - *none_late

  chat:
    targets:
      - name: "`chat`, synthetic"
        results: chat-synthetic-81d8c8af.jsonl
        figures:
          - [Hits over an ideal LRU's, hit_vs_lru, ≥ 1.3]
          - [p99 of waits over their aims, p99_over_aim, ≤ 1]
      - name: "`chat`, agents"
        results: chat-agents-5df2003c.jsonl
        figures:
          - [Hits over an ideal LRU's, hit_vs_lru, ≥ 1.8]
          - &aim [p99 of waits over their aims, p99_over_aim, ≤ 1.5]
          - [Share of puts that failed, put_failures / puts, ""]
      - name: "`chat --disk 10`, synthetic"
        results: chat-synthetic-disk-cf6c2b8b.jsonl
        figures:
          - &disk_hits [Hits over an unbounded cache's, hit_vs_unbounded, ≥ 0.9]
          - [The same at 3 drive writes a day, at_writes_per_day.3.hit_vs_unbounded, ""]
          - [The same at 1, at_writes_per_day.1.hit_vs_unbounded, ""]
          - *aim
          - &disk_writes [Bytes written over bytes saved, write_amplification, ≤ 1.1]
      - name: "`chat --disk 10`, agents"
        results: chat-agents-disk-f5174630.jsonl
        figures: [*disk_hits, *aim, *disk_writes, [Share of reads that failed, failures / reads, ""]]
  disk:
    targets:
      - name: "`disk`"
        results: disk-f5174630.jsonl
        figures:
          - [Rate (MB/s), mb_per_s, ""]
          - &over_fio [Rate over fio's, disk_over_fio, ≥ 0.9]
          - [Bytes read over bytes delivered, read_amplification, ≤ 1.1]
          - [p99 of reads from memory over that alone, memory_p99_ratio, ≤ 1.25]
          - [Failed reads, failures, ""]
      - name: "`disk --scale 0.125 --readers 16 --rounds 1 --seconds 4`"
        results: disk-e8f6672b.jsonl
        figures: [*over_fio]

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
      - {name: "`fleet --rate 25000`", results: fleet-rate25000-5df2003c.jsonl, figures: *survivors}
      - {name: "`fleet --rate 25000`", results: fleet-rate25000-97b29f29.jsonl, figures: *survivors}
      - name: "`fleet`"
        results: fleet-5df2003c.jsonl
        figures:
          - *p99_of_50
          - [Share of reads that failed, failures / reads, < 0.001]
          - [Byte hit rate, byte_hit_rate, ≥ 0.99]
          - [Cores of servers and clients, cores, ≤ 24]
      - name: "`fleet --scale 0.1 --seconds 20`"
        results: fleet-tenth-97b29f29.jsonl
        figures:
          - [CPU for each read (µs), cpu_us_per_read, ""]
          - [That over the floor's, cpu_us_per_read / against.floor.cpu_us_per_read, ≤ 1.5]
      - name: "`wide`"
        results: wide-5df2003c.jsonl
        figures:
          - ["The pool serves, from the first node's launch (s)", serves_s, ≤ 15]
          - [A meta server's cores, cores_per_meta, ≤ 0.1]
          - [Survivors' reads that failed, survivor_failures, = 0]
  fleet-builds:
    title: "`fleet --rate 25000`"
    columns: {Share of reads that failed: failures / reads, p99 (ms): p99_ms, Cores: cores}
    rows:
      - {name: This build, results: fleet-rate25000-5df2003c.jsonl}
      - {name: Previous, results: fleet-rate25000-af5ea743.jsonl}
  many:
    targets:
      - name: "`many`"
        results: many-cf6c2b8b.jsonl
        figures:
          - [Objects held at the end, objects_held, ""]
          - &object_bytes [All roles' memory for each beyond its own bytes, bytes_per_object, "≤ 1,000"]
          - &fill [Puts/s while filling, max_puts_per_s, "≥ 100,000"]
          - [p99 in the worst second (ms), worst_second_p99_ms, ≤ 50]
          - *hardly_any_failures
          - [Share of puts that failed, put_failures / puts, = 0]
          - *put_outage
      - name: "`many --objects 12000000 --seconds 40 --rate 10000`"
        results: many-12000000-614e61ac.jsonl
        figures: [*object_bytes, *fill, *hardly_any_failures, *put_outage]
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
