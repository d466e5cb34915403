# What the fixes since `217af9ec` cost

`217af9ec` and `e8f6672b` took turns on one virtual machine with 32 AMD EPYC cores, with seeds 1, 2 and 3 and no runs to warm up. Each was built with `make all`, and ran its own `rangewell-bench`.
`kestrel`, `slice` and `full` ran at full size, without the floor. No run had a failure, a wrong byte, a late call or a warning, and `kestrel` broke no promise.

## What moved beyond the old build's range

- **`kestrel` with seed 1 was worse in every wait, and in CPU.** Its p99 went from 19.3 to 22.2 ms, and its puts' p50 from 29.3 to 36.7.
  Other tenants may be the cause, but that is not shown, and the run was not repeated. Over each turn's scenarios together, the processors waited for the host's for 605, 121 and 23 s with the old build, and 378, 8 and 4 s with the new.
- **`full` took 2.0 to 2.5% more CPU for each GB,** on every seed. Two runs are above the old range. The cause was not sought.
- `slice` with seed 2 was above the old range by 2% in CPU, and by 0.3% in its puts' p50. With seed 3 both were below it, as were its p50, its puts' p99, and `kestrel`'s p50, p99 and CPU.

With seeds 2 and 3, `kestrel`'s puts stayed within the old range, but were slower than with the same seed before: by 1.3 and 0.3 ms at p50, and 3.9 and 2.7 ms at p99.
That fits [their added round trip](bugs/put-true-though-never-readable-together.md), which was not timed apart from the other fixes.

## `disk` did not move

It was cut to `disk --scale 0.125 --readers 16 --rounds 1 --seconds 4`. At first the old build's runs were skipped for lack of time. `217af9ec` and `2d0d0eaf` took turns later, three times each, with the default seed:

| Commit | MB/s | p50, ms | p99, ms | CPU s for each GB | Of `fio`'s rate |
| --- | --- | --- | --- | --- | --- |
| `217af9ec` | 2,987, 3,231, 3,194 | 266, 248, 251 | 329, 294, 295 | 1.55, 1.38, 1.49 | 1.58, 0.78, 0.78 |
| `2d0d0eaf` | 3,133, 3,293, 2,992 | 252, 242, 266 | 320, 291, 313 | 1.50, 1.35, 1.53 | 0.78, 0.79, 0.77 |

No read failed or was late. In the first run `fio` itself was slow. The target at full size is 0.9 of its rate. These runs read from 2 GiB, so they do not replace the figures for 16 GiB.

## Every run

### `kestrel`

| Commit | Seed | `p50_ms` | `p99_ms` | `reads_per_s` | `cpu_s_per_gb` | `wire_ratio` | `put_p50_ms` | `put_p99_ms` | `fault_p99_ms` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `217af9ec` | 1 | 4.023 | 19.27 | 9999 | 25.1 | 1.051 | 29.26 | 107.9 | 21.38 |
| `217af9ec` | 2 | 3.687 | 18.52 | 9992 | 24.26 | 1.052 | 26.35 | 103.4 | 19.94 |
| `217af9ec` | 3 | 3.667 | 18.5 | 9993 | 23.04 | 1.051 | 26.84 | 103.1 | 18.66 |
| `e8f6672b` | 1 | 5.051 | 22.22 | 9999 | 27.19 | 1.051 | 36.71 | 126.7 | 26.76 |
| `e8f6672b` | 2 | 3.668 | 18.55 | 9992 | 23.67 | 1.053 | 27.66 | 107.3 | 20.01 |
| `e8f6672b` | 3 | 3.564 | 18.4 | 9993 | 23.01 | 1.052 | 27.14 | 105.8 | 19.08 |

### `slice`

| Commit | Seed | `p50_ms` | `p99_ms` | `reads_per_s` | `cpu_s_per_gb` | `wire_ratio` | `put_p50_ms` | `put_p99_ms` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `217af9ec` | 1 | 12.06 | 56.6 | 252.7 | 0.8167 | 1.013 | 113.8 | 392 |
| `217af9ec` | 2 | 11.28 | 40.72 | 246.5 | 0.8249 | 1.011 | 111.4 | 396.8 |
| `217af9ec` | 3 | 10.32 | 32.17 | 250 | 0.7525 | 1.009 | 95.45 | 296.5 |
| `e8f6672b` | 1 | 10.68 | 35.56 | 252.7 | 0.785 | 1.01 | 99.87 | 358.1 |
| `e8f6672b` | 2 | 11.47 | 41.54 | 246.5 | 0.8441 | 1.01 | 114.1 | 365.3 |
| `e8f6672b` | 3 | 10 | 32.77 | 250 | 0.7382 | 1.009 | 94.52 | 283.5 |

### `full`

| Commit | Seed | `p50_ms` | `p99_ms` | `reads_per_s` | `cpu_s_per_gb` | `wire_ratio` |
| --- | --- | --- | --- | --- | --- | --- |
| `217af9ec` | 1 | 34.47 | 68.03 | 448.4 | 0.7169 | 1.006 |
| `217af9ec` | 2 | 33.29 | 64.09 | 466.5 | 0.7385 | 1.006 |
| `217af9ec` | 3 | 30.31 | 57.54 | 512.4 | 0.7295 | 1.006 |
| `e8f6672b` | 1 | 31.35 | 62.05 | 491.8 | 0.7314 | 1.007 |
| `e8f6672b` | 2 | 31.55 | 58.57 | 495.2 | 0.7567 | 1.006 |
| `e8f6672b` | 3 | 30.92 | 58.03 | 503.6 | 0.7479 | 1.005 |

### `disk`

| Commit | Seed | `p50_ms` | `p99_ms` | `reads_per_s` | `cpu_s_per_gb` | `wire_ratio` | `mb_per_s` | `fio_mb_per_s` | `disk_over_fio` | `read_amplification` | `memory_p99_ms` | `memory_p99_ratio` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `e8f6672b` | 1 | 235.8 | 283.6 | 66.7 | 1.391 | 1.001 | 3357 | 4375 | 0.7673 | 1.009 | 3.584 | 2.565 |
| `e8f6672b` | 2 | 241.2 | 280.2 | 66.29 | 1.333 | 1.001 | 3336 | 4631 | 0.7204 | 1.009 | 3.29 | 2.527 |
| `e8f6672b` | 3 | 238.8 | 281.7 | 66.68 | 1.307 | 1.001 | 3356 | 4741 | 0.7079 | 1.009 | 3.044 | 2.493 |
