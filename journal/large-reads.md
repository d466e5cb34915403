# Large reads, with and without TLS

## The problem

With [pages lent again](send-and-confirm.md), `full` still cost half as much again as the floor. Pools with tokens copied everything, and with TLS `slice` failed 38% of its reads.
**The targets of `full`, `storm`, `slice` with and without TLS, and `cold` are still missed.**

## Method

- **32 cores** of an AMD Zen 3, which has no AVX-512, and whose host kept its processors waiting for 11 to 38% of the time that they ran. `turns.sh` in commit `72a8e67` changes settings through a mapped file while one benchmark runs.
  Figures are medians of two or three turns, of about 1 s each, or 3 s in `slice`. Differences under 5%, or 15% in `slice`, are noise.
- **4 cores** of a Zen 4 whose other cores were overloaded. `e734e1f` took turns three times with these changes on top of `474d979`, at `--scale 0.1 --seconds 1.5 --rounds 1`, with `--readers 3` for `full`.

No answer was wrong in any run. CPU is in seconds per GB.

## Without TLS

In `full` on 32 cores, the reader's one copy in the kernel is 37% of our time, the checksum 8%, and wakings about 5%. The node is 29%, nearly all of it the kernel's work for each page and packet.
The floor has no checksum, so 1.05 times its CPU cannot be had by doing the same as it does.

| One change, 32 cores | `full`: reads/s, p99, CPU | `single`: p50, CPU | `slice`: a second's p99, CPU | |
| --- | --- | --- | --- | --- |
| None | 402, 80, 0.695 | 4.8, 0.539 | 67, 0.88 | |
| The floor, in a run where we had 415, 72, 0.703 | 429, 60, 0.565 | | | |
| Wake the reader for 512 KiB | 430, 71, 0.695 | 4.7, 0.505 | 58, 0.87 | Kept: never worse, but near the noise |
| Receive 64 KiB; 1 MiB at a time | CPU 0.739; 0.698 | | | |
| Receive through a buffer in the cache | 388, 78, 0.775 | 5.4, 0.599 | 53, 0.93 | Lost again |
| One chunk of a read at once | 410, 59, 0.649 | | | See below |
| Three at once | | | 60, 0.68 | |
| Eight of 6 MiB | | 4.3, 0.543 | | |
| One chunk for the whole read | 237, 104, 0.432 | | | Cheap, probably because fewer cores run at once |
| The node offers 256 KiB a turn | 414, 74, 0.702 | 4.9, 0.540 | | |
| No lending | 274, 112, 1.108 | 6.9, 0.726 | | |

`storm` made 18,050 reads/s against the floor's 27,260, and 15,590 without lending. `cold` cost 1.95 against 1.08, in one run of 2 s, before the work on puts.

**I guessed wrongly that partial splices were the cost.** Offering a quarter as much changed nothing, since a loopback socket takes nearly all. A socket whose link is the limit takes little, so each is now offered twice what it last took. That gain is by reading, and was not measured.

**Fewer chunks at once help a busy machine, and more help an idle one.** A rule that chooses was not built, so six stay.

On 4 cores the kept changes show nothing: `full` cost 0.38, 0.37 and 0.34 before, and 0.35, 0.39 and 0.35 after, beside a floor of 0.26 to 0.30. `single` cost 0.41, 0.33 and 0.38, and then 0.35, 0.38 and 0.40.
`storm` may be worse: 0.71, 0.76 and 0.79, and then 0.82, 0.82 and 0.76, beside 0.44 to 0.51. Each of its reads makes three more system calls. `local` had a `read_cpu_ratio` of 0.37 to 0.41, which meets its target.

## Lending to tenants

| Option | |
| --- | --- |
| Every tenant | A container on the node's kernel can keep pages without bound, and the node cannot tell it from another host |
| `MSG_ZEROCOPY` | Trusts nobody, but loopback copies anyway, so no gain could be shown. Still not built |
| **Only with `--share-memory`** | Chosen. Such a node keeps namespaces in separate slabs, and its operator has said that the host's code is trusted. Slabs that mix namespaces are never lent |

That left a reader on another host. It could acknowledge early and then stall, so that the node's own socket kept unpinned pages, each holding 2 MiB once its slab changed hands.
The node now asks the kernel whether the socket is empty before it confirms. An honest acknowledgement always finds it so, since its packet acknowledges the same bytes to TCP.

`full --tokens` on 4 cores went from 0.65, 0.59 and 0.66 to **0.38, 0.35 and 0.38**, and from 61-83 reads/s to 137-150.

I landed this without running the stories, and broke the one that said that a pool with a secret never lends. It was replaced, and a model that did not write the change checked the new one.

Views can still keep a second namespace out of a node without a secret. Noting which slabs were really lent would pass that test, and cure nothing on a node that has been read for a minute, so it was not done.

## TLS

The roofline on Zen 4, added up from the profile's own parts, is about 0.75: 0.08 to read cold memory, 0.125 for AES at each end, 0.35 for the kernel at both, and 0.08 to write cold memory.
On Zen 3, AES alone takes 0.6 with any OpenSSL. There `slice` took 24 cores at 180 reads/s, and failed 14% of them, so its 250 cannot fit in 32. It has not been run on 32 cores with AVX-512.

| `full --tokens --tls`, 4 cores | Before | After |
| --- | --- | --- |
| OpenSSL 3.0 | 2.10, 2.11, 1.95 | 2.02, 1.94, 1.71 |
| OpenSSL 3.6 | 1.51, 1.48, 1.54 | **1.37, 1.29, 1.33** |

| 32 cores, OpenSSL 3.6 | Reads/s | CPU | |
| --- | --- | --- | --- |
| As it was | 130 | 2.47 | |
| One copy fewer at each end | 135 | 2.36 | Kept |
| And four batches in a turn of the loop | 154 | 2.24 | Kept. Each row below adds one change to this |
| `MSG_MORE` between batches | 166 | 2.14 | Kept. A batch is 88 bytes over 64 KiB, so each had left a small packet |
| Batches of 256 KiB | 166 | 2.10 | As good, but a stalled peer would hold four times the memory |
| Receiving 256 KiB at a time | 159 | 2.20 | |
| Decrypting into the cache, 16; 64 KiB | 143; 157 | 2.51; 2.24 | |
| 1 MiB unsent in a tenant's socket | 141 | 2.31 | |
| Chunks four times as large; one at once | 128; 146 | 2.26; 2.26 | |

The two copies that are left at each end are into and out of OpenSSL's own buffer. Only [a record layer of our own](tls-records.md) or the kernel's avoids them.

**The newer OpenSSL is loaded, and not compiled against.** Its ABI is 3.0's, so the programs only look in `build/openssl` first, and the loader is the fallback. The Python module must not, since Python may have loaded the older `libcrypto` already.
My first form used CMake's `BUILD_RPATH`, which ended the path with a colon, and so would have searched the current folder for libraries.

## Cold clients

Sessions are now resumed, which spares the certificate on a process's second and later connections to a node. Its gain was not measured by itself.
It cannot help a first connection, so **it does not cure a crowd of cold clients.** 32 clients of one thread each read 64 KB objects from 300 nodes, all on the 4 cores, once each way:

| Share of reads that failed | 0-3 s | 3-6 s | 6-9 s |
| --- | --- | --- | --- |
| Before, OpenSSL 3.0 | 62% | 15% | 4% |
| After, OpenSSL 3.6 | 59% | 12% | 0 |

They must make up to 9,600 handshakes on 4 cores, where real hosts would bring their own. A pool of 600 nodes did not start on these cores, with either build, and I did not find out why.

## From Python and the command line

Medians and worsts of 15 reads in ms, with Zipf keys, over TCP on the 4 cores, at `2ab78f33`. Python had OpenSSL 3.0. The command's time includes its start, and a pipe to Python.

| | `pool.read` | asyncio | `rangewell read` |
| --- | --- | --- | --- |
| 30 KB | 0.85, 1.3 | 0.67, 1.2 | 16, 23 |
| 37 MB | 19, 32 | 14, 20 | 138, 160 |
| 30 KB with TLS | 0.74, 1.1 | 0.58, 1.6 | 30, 38 |
| 37 MB with TLS | 52, 78 | 39, 53 | 166, 216 |

## Where to go on

- Choose the number of chunks by whether processors are short.
- In `storm`, a residue lies between every two ranges, which doubles the kernel's buffers at both ends. Sending them together would change the wire's format.
- `slice` retried 707 requests in 9,000 reads, and 6,875 in 6,500 with TLS. If those are chunks given up on a machine that is merely busy, each wastes its bytes and a connection.
