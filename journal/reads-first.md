# Reads first, with a share for puts

## The problem

Offered four times what it could serve, a pool served almost no reads. Puts had an admission of their own. With timeouts of 10 s they could queue for seconds before it refused one, and a put costs as much processor time as about a dozen reads.

**The roofline.** Puts are 37% of `fleet`'s processor time, so at four times the capacity they alone want 148% of it. If they keep 0.6 of their usual share of the mix, and refusals are free, reads get 1 / (0.63 + 0.6 × 0.37) = 1.17 of the capacity, and puts 0.70.

## What was weighed

| Design | |
| --- | --- |
| Refuse every put while reads are refused | An earlier trial served six times the reads, but stored too little |
| Always admit two puts at a time, as for reads | With 4 puts a second at each client, nearly every put is alone. Not built |
| Give puts a fixed share of the bytes | Any figure fits one workload: chat writes more than it reads. Not built |
| Hold a put back in place of refusing it | In a lasting overload they all run in the end, or time out. Not built |
| **A put's chance is 0.6 of a read's** | It keeps a share of the caller's own mix, whatever that is and however much is offered |

Turns are counted, and not drawn. The chance never falls below 1 in 16, for a caller that retries its reads without a pause. A batch takes one turn.

## What each change gains

`overload --puts --capacity 6118 --seconds 24`, in single runs on a machine whose load average was 65 to 125 on 32 cores, so only large steps mean anything. The capacity was measured once, at `574b19c`.
Every run is in [bench/results/reads-first.txt](../bench/results/reads-first.txt).

| | `goodput_ratio` at 2× | at 4× | `put_share` at 4× |
| --- | --- | --- | --- |
| As it was | 0.29 | 0.03 | 1.03 |
| A trial's other changes, with relays from reads of 1 ms, but no share | 0.74 | 0.08 | 1.21 |
| The same with the share, twice | 0.95, 0.81 | 0.63, 0.59 | 0.48, 0.46 |
| With a share of 0.3 | 1.02 | 0.78 | 0.33 |
| With one read always admitted, not two | 0.77 | 0.63 | 0.45 |
| With relays from reads of 2.5 ms, as before | 1.05 | 0.78 | 0.56 |
| With hardly any relays beside readers | 1.29 | 0.97 | 0.65 |
| **`37a83b14`: no such relays while processors are short** | **1.30** | **1.07** | **0.67** |

The last row also has cheaper deadlines and small reads, which came in meanwhile, and so probably a capacity above 6,118. Seven of the nine trial runs had 1 to 12 late calls, the first row's included. The last had none.

We had not expected relays to matter. A shortage of processors makes the link seem slow, so every read seemed worth a copy, and each copy costs the owner and two nodes several messages.

`starved --scale 0.1 --seconds 24`, on the same machine:

| | `goodput_share` | Puts stored meanwhile | Reads missed afterwards | Late |
| --- | --- | --- | --- | --- |
| `e734e1f` | 0.41, 0.43, 0.49 | All | None | 0, 0, 0 |
| `8e6ac66c`, in turns with it | 0.71, 0.79, 0.74 | 53 to 61% | 12 to 13% | **29**, 0, 0 |
| `37a83b14` | 0.71 | 60% | 14% | 0 |

The late reads were those of three clients in one process, half a second into the shortage, by up to 231 ms. A sleeping thread was only 4 ms late. The cause is not known.
On quiet cores `574b19c`, which had the share but made more relays, gave 0.40 at `--scale 0.4`.

On 32 AMD cores whose host was busy, `986d80af` gave 0.58 there, but took 3.5 s to recover, with a warning. **The whole of `overload --puts` then missed its target,** with no warning: `goodput_ratio` was 0.99, 0.97 and 0.82,
and `put_share` 0.52 at the worst. That run measured its own capacity, so it is the one to go by.

## Wrong guesses

- **Puts gave way from the first refused read,** four for each, if threads lagged. But beside a timeout of 2 ms any lag is a shortage, and `chaos` has such reads. It now takes a quarter of the reads.
- **The overload was taken to last a second past its last refusal.** A story then had a put refused by an idle client. With no read in flight a put is now admitted, and later ones make up for it.

## What it costs

- What is not stored is missed later, as the table shows.
- `chaos` expects every settled put to succeed. With five runs at once on three busy cores, one had 40% of its reads refused at that moment, and so 11 such puts.
- A client whose own link is too slow for its reads loses puts too: 18 in a short `limp`, where none failed before.
- A client that only writes hears of no overload.
- Hits still take up to 230 ms at the 99th percentile. Our guess is that lookups wait for the meta servers, which get no more of the processors than any node.
