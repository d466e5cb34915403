# The cheap way: the old transfer rules, with estimates for each peer

At `1b230a6`, a process sized every window by the round trip to its nearest peer, so a put to a zone 4 ms away took 6.9 times as
long as bare TCP. Before replacing the transfer rules, we tried the least change that could help: keep them, and keep the
estimates for each peer (`122f7e9`, about 150 lines). That brought the put to 1.14 times bare TCP. It did nothing for sick nodes or for
overload, because what is missing there is a rule and not an estimate.

## What it changed

- **A window follows its own peer's least round trip,** once there are four samples. Until then it uses the nearest peer's, because
  [a first sample taken behind a queue looks like distance](sharing-links.md). Windows still use the best rate seen on the whole link, since one
  peer's samples are too scarce to find a fast link's rate.
- **A read goes to the source with the earliest expected finish:** its distance in whole milliseconds, plus its outstanding bytes at the link's
  rate. A node whose recent reads took at least three times as long as other nodes' counts as that much slower, and this fades over 3 s.

The constants were first guesses, and no others were tried.

## What it gave

One run of each, with seed 1, taking turns on a quiet machine with 32 AMD cores. `122f7e9` also has other work since `1b230a6`, outside the
transfer rules. No run gave a wrong byte. The main fields of each are in `bench/results/networks-1b230a6.jsonl` and `networks-122f7e9.jsonl`, with the command.

| | Target | `1b230a6` | `122f7e9` | `1b230a6`, 8 clients a host | `122f7e9`, 8 clients a host |
| --- | --- | --- | --- | --- | --- |
| `zones`: `idle_read_ratio` | 1.2 | 1.09 | 1.07 | | |
| `idle_put_ratio` | 1.2 | **6.88** | 1.14 | | |
| p50 and p99 under load, ms | p99 30 | 5.4, 22.3 | 3.1, 25.3 | 5.7, 23.8 | 5.1, 27.1 |
| Put p99, ms | | 274 | 105 | 236 | 101 |
| `cross_zone_ratio` | | 0.45 | 0.29 | 0.41 | 0.28 |
| `limp`: `affected_p99_ratio` | 2 | **2.46** | **2.41** | **2.32** | 1.85 |
| The worst affected p99, ms | | 55 | 56 | 55 | 55 |
| `long_read_ratio` | 1.3 | 1.09 | 1.21 | **1.87** | **1.43** |
| `put_p99_ratio` | 2 | **2.24** | **11.6** | **11.4** | **13.4** |
| `affected_failures` | 0 | 0 | **1** | **1** | **1** |
| `kestrel --rate 24000`: p99, ms | 50 | **256** | **256** | **235** | **253** |
| `late` | 0 | **73** | **117** | **147** | **394** |
| `starved`: `goodput_share` | 0.55 | **0.12** | **0.16** | | |
| `late` | 0 | **89,300** | **106,289** | | |
| `recovery_s` | 2 | **never** | **never** | | |

With 8 clients a host, `zones` ran for 30 s, `limp` for 45 and `kestrel` for 24.

- Far puts got faster, and reads paid for it: their p99 in `zones` rose by an eighth. Our guess is that the larger windows queue ahead of them.
- The one `affected_p99_ratio` that meets its target does so only because that run's calm spell was slower.
- `long_read_ratio` rests on 7 to 18 reads for each fault, so the differences in that row mean little.
- The last two scenarios ran out of processors on this machine. `starved` used 29 cores, and a quarter to a third of its reads were already
  unserved before it was confined.

## Beside the scheduler that replaced it

`731a4dc` removed it again. These are single, shortened runs of the scheduler at `a60f196` on a quiet machine of the same kind, with one client a host
(`bench/results/*-a60f196.json`). `zones` and `limp` ran side by side.

| Command | Result |
| --- | --- |
| `zones --seconds 25` | `idle_read_ratio` 1.11, `idle_put_ratio` 1.14, p99 24.0 ms and no failures: about the same as the cheap way |
| `limp --seconds 60` | `affected_p99_ratio` 1.53 (33 ms), `put_p99_ratio` 1.13 and no affected failures. `long_read_ratio` is **1.59**, from 9 reads while a node lost packets |
| `kestrel --hosts 60 --rate 12000 --seconds 20` | p99 **52 ms**, with no failures. The other two were not run at this size |
