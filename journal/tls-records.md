# TLS at real size

The records were ours, then [OpenSSL's](bugs/hand-written-tls.md), and are now ours again. The second attempt comes first here.

## Our own records again

**The problem.** With OpenSSL's records a read made ten passes over its bytes, where six will do: the cipher at each end, the kernel's clearing and its two copies, and the checksum.
`slice --tokens --tls` failed a sixth of its reads. The target was no failure, a p99 of 50 ms, and 1.5 times the CPU of tokens alone.

**The result.** There are six passes now, and TLS takes about a fifth less processor time. **The target is missed on the quiet machine, by far.** That one has Zen 3 cores, where the cipher alone costs more than the target allows.
On four cores of a busy Emerald Rapids machine, a quarter-size `slice` took 1.0 to 1.1 CPU-s/GB at 170 reads/s, against 0.77 with tokens alone and 1.68 before. Those runs were not in turns.

### The options, in the order that we had set

| Option | Passes | Seen |
| --- | --- | --- |
| OpenSSL's records without our two copies or any allocation ([patch](tls-trials/openssl-without-our-copies.patch)) | 8 | **Worse than before.** It makes a system call for each record. The patch also hangs on a change of key, since OpenSSL hides what it has read ahead |
| The kernel's TLS | | Not tried: our kernel is built without it |
| GnuTLS 3.8, s2n 1.7 | Not counted | No better than OpenSSL, in a bare program |
| picotls, which takes the caller's buffers | | Not tried: neither Debian 12 nor conda-forge has it. Debian's wolfSSL is built without AES instructions |
| Our records, with OpenSSL's cipher | 6 | **Kept** |
| The same, feeding the cipher slices while the next is fetched ([patch](tls-trials/prefetching.patch)) | 6 | Landed, and taken out again |
| The same, with ipsec-mb 1.3's cipher | 6 | No gain, in a bare program |
| The same, lending the ciphertext from a ring | 4 | No steady gain, in a bare program. And nothing says when the ring may be reused |

`slice --tokens --seconds 14` at full size, on 32 cores, three runs in turns. Each group had a machine of its own. The second was Zen 3, and the first an EPYC whose model was not noted. No byte was wrong.

| At 250 reads/s, on `63604b1b` | CPU-s/GB | Failed, of 3,472 | p50, ms | p99 |
| --- | --- | --- | --- | --- |
| No TLS | 0.94, 0.94, 0.94 | 0, 0, 0 | 12, 12, 12 | 46, 47, 43 |
| TLS as it was | 3.38, 3.03, 3.03 | 754, 542, 538 | 112, 96, 98 | The deadline |
| Without our copies | 3.56, 3.22, 3.51 | 852, 648, 822 | 121, 107, 121 | The deadline |
| Our records | **2.62, 2.47, 2.42** | **350, 264, 222** | 82, 72, 66 | The deadline |
| And slices of 2 KiB | 2.61, 2.76, 2.75 | 339, 447, 416 | 77, 87, 86 | The deadline |

| At 125 reads/s | CPU-s/GB | Failed, of about 1,740 | p50, ms | p99 |
| --- | --- | --- | --- | --- |
| No TLS, `60b6bf61` | 0.68, 0.71, 0.67 | 0, 0, 0 | 8, 9, 9 | 26, 25, 25 |
| TLS as it was, `63604b1b` | 2.39, 2.23, 2.41 | 0, 0, 4 | 21, 20, 25 | 143, 154, 192 |
| Our records, `60b6bf61` | **1.86, 1.91, 2.06** | 0, 1, 1 | 16, 18, 22 | 100, 145, 172 |
| And slices of 3 KiB | 2.00, 1.83, 1.96 | 0, 0, 0 | 18, 17, 20 | 124, 115, 145 |

`60b6bf61` also has the new admission and the budget for retries. **On that second machine it failed 30, 29 and 26% of reads at 250 a second,** and 5 to 9 puts, with 0, 9 and 6 late calls.
The host held the machine up for 95 to 194 processor-seconds in each of those rounds, against 4 to 10 in the first group's, and the benchmark's own calls began up to 60 ms late. The old build did not run at that rate there.
So it is not known whether the machine or the new admission made it worse than in the first table, and the late calls were not traced. `bench/results/tls-trials.jsonl` and `slice-tls-60b6bf61.jsonl` have the runs.

### The roofline

One stream on loopback, from cold memory into cold memory, in CPU-s/GB at both ends, with no checksum (`streams.cc` in [programs.patch](tls-trials/programs.patch)). Each library has its best settings.

| | Zen 3, the quiet machine | Emerald Rapids, a busy one |
| --- | --- | --- |
| The cipher alone, in cache, GB/s a core | 3.2, 4.0, 3.9 | 13.1, or 4.9 with OpenSSL 3.0 |
| Plain, lent | 0.35, 0.29, 0.30 | 0.37, 0.42 |
| Plain, copied | 0.40, 0.28, 0.31 | 0.79, 0.51 |
| OpenSSL 3.6 | 1.79, 1.11, 1.49 | 1.34, 1.17 |
| GnuTLS | 1.68, 1.09, 1.41 | 1.35, 1.27 |
| s2n | 1.73, 1.24, 1.41 | 0.98, 1.03 |
| Six passes | 1.21, 0.96, 1.07 | 0.81, 0.79 |
| With slices of 2 KiB | 1.26, 0.99, 1.04 | 0.61, 0.70 |
| With a lent ring | 1.51, 0.69, 0.99 | 0.71, 0.69 |
| With ipsec-mb | 1.12, 0.94, 1.06 | 0.87, 0.68 |

On Zen 3 the best records add about 0.75 to each GB, of which the cipher is 0.5. The target allows 0.34 at 125 reads/s, and 0.47 at 250. **No way of framing records can meet it there.**
All 32 cores together encrypt 67 to 84 GB/s, which is only about 20 times one. `slice` needs about 30, so about 40% of the machine, beside the 12 cores that it takes without TLS.
In its profile the cipher's loop has 28%, the rest of OpenSSL 5%, the kernel's two copies 14%, and all copies outside the kernel under 2%.

We add 1.2 at 125 reads/s, and not 0.75. Puts cross the link twice, which explains about 0.15. Cores that share their units, and 165 to 665 retries a run, may be the rest, but that was not measured.

What would move it: a processor with AVX-512, as serving hosts mostly have; a cipher that uses Zen 3's 256-bit AES instructions, which neither library here does; or cards that encrypt. And `slice` puts twelve hosts' work on one.

### Why this layer should not go the way of the first

The first knew only as much of TLS as our own peers used. This one changes keys both ways, follows messages that span records, takes padding, keeps to a client's limit on records, and sends the alert that RFC 8446 names for each fault.
OpenSSL keeps the handshake, the cipher, the derivation of keys, and the reading of tickets, for which it is shown the server's first record. Nothing that it writes after the handshake leaves, since that would reuse a nonce.

- `tls_peer_test.cc` runs it against OpenSSL's client and its server, with all three ciphers. `tls_records_test.cc` sends what OpenSSL never would.
- `tls_records_fuzz.cc` has a peer with the key, and a forger without. It ran 167,000 inputs under ASan and UBSan, and found nothing.
- A record is decrypted into the caller's buffer before its tag is known. If the tag is bad, that place is zeroed before the call returns, and no byte of it is reported.

### Wrong guesses

- **I believed the bare program about prefetching.** It gained a fifth there on Intel, and an earlier round had seen the same on Zen 5. In `slice` it gained nothing on either kind of machine.
- **I tuned on the processor that I had,** saw 1.48 times the cost of tokens, and took the target for nearly met. [large-reads.md](large-reads.md#tls) had already said that Zen 3 cannot carry it.

## The first attempt

**The problem.** With TLS, `slice` at Kestrel's rate overloaded its hosts, and reads failed. OpenSSL 3.0 was the cost, in two
ways. Its AES-GCM does not use the processor's vector instructions, and ran at 3.1 GB/s on a core that can do 15. And
`SSL_write` and `SSL_read` copied every byte three times more than a plain socket does.

**The choice.** OpenSSL does only the handshake. Its keys then go to the kernel, if that has TLS. Otherwise our own 300 lines
make TLS 1.3's records, straight from the sender's memory and into the receiver's, with AES-GCM from Intel's `ipsec-mb` or
from OpenSSL. Nothing changes on the wire.

On `slice --tokens --tls`, `1b230a6` took 1.85 CPU-s/GB, had a p99 of 250 ms, and failed 28 of 2,496 reads. With these records
it took **1.04, had a p99 of 38 ms, and failed none.** Those are single runs, of 10 and 8 s, and not in turns. On a machine about
half as fast it still runs out of processors, and fails a tenth of its reads ([real-size.md](real-size.md)).

### Options

| Option | Seen | |
| --- | --- | --- |
| OpenSSL 3.0's cipher | 3.1 GB/s on a busy AMD EPYC (Zen 5), whether or not the bytes were in cache | Kept for processors without vector AES, ARM among them |
| `ipsec-mb` 1.3 | In the same run 14.7 GB/s in cache, 7.7 from memory, and 10.1 to memory | Kept |
| Prefetching a whole record before encrypting it, or copying it first | 7.5 and 7.4 GB/s from memory | No gain |
| Encrypting 3 KiB at a time while prefetching the next | From memory, 17.4 and 14.3 GB/s in two runs, against 11.7 and 9.2 without | Kept |
| The same for decrypting | 17.1 and 10.7 against 15.2 and 14.1 | Not kept |
| `ipsec-mb` as a provider inside OpenSSL | Not built. It would keep OpenSSL's records, and so its copies | |
| OpenSSL's own use of the kernel | Not built. It needs to own the socket, which `io::Stream` hides, and 3.0 can't hand over the receiving side of TLS 1.3 | |
| Sending the ciphertext without a copy | Not built. The buffer could be reused only once the peer has read it, and a socket doesn't say when that is | |

We would rather not have a record layer of our own. What makes it tolerable is that TLS 1.3's is small, that it contains no
cryptography but the choice of a nonce, and that `tests/unit/tls_records_test.cc` runs it against OpenSSL's, with all three
ciphers, padding, session tickets, and records that are altered, replayed and cut short.

It decrypts into the caller's memory before it has seen the record's tag. A forged record can therefore leave bytes there, but
they are never reported as read, and the connection closes. A read's buffers are undefined after a failure anyway.

### The kernel's TLS

**Its speed has not been measured,** because the machines we had run a kernel without it. It is tested for correctness:
`scripts/test-kernel-tls.sh` boots Debian's Linux 6.12 in an emulator, and runs the same unit tests there, then `storm` on a
small pool, then a large put and read with the kernel's records at both ends and at one. Kernels before 6.11 have no vector
AES, and may well be slower than our records. `RANGEWELL_KERNEL_TLS=0` is there for that comparison. The kernel's records also
come without the arrival stamps that tell a busy processor from a slow link, and the effect of that is not known.

### What went wrong

The first measurement showed 1.39 CPU-s/GB and a p99 of 58 ms, far worse than the cipher's speed explained. A profile had the
clients still in `libssl`: a test had failed to compile, the build had stopped, and the benchmark, which contains the
client, was the old one. Only the nodes were new.

A reviewer who attacked the code found that nine bytes from a stranger made OpenSSL hold 155 KiB, by announcing a large hello,
and that an empty host name turned the check of names off. Both are closed (`io/hello_limit.h`). Their third finding stands:
keys are never changed, however much a connection carries, which [SECURITY.md](../SECURITY.md) says.

To repeat the measurement: `sudo build/bin/rangewell-bench slice --tokens --tls`.
