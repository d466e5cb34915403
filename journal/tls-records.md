# TLS at real size

**The problem.** With TLS, `slice` at Kestrel's rate overloaded its hosts, and reads failed. OpenSSL 3.0 was the cost, in two
ways. Its AES-GCM does not use the processor's vector instructions, and ran at 3.1 GB/s on a core that can do 15. And
`SSL_write` and `SSL_read` copied every byte three times more than a plain socket does.

**The choice.** OpenSSL does only the handshake. Its keys then go to the kernel, if that has TLS. Otherwise our own 300 lines
make TLS 1.3's records, straight from the sender's memory and into the receiver's, with AES-GCM from Intel's `ipsec-mb` or
from OpenSSL. Nothing changes on the wire.

On `slice --tokens --tls`, `1b230a6` took 1.85 CPU-s/GB, had a p99 of 250 ms, and failed 28 of 2,496 reads. With these records
it took **1.04, had a p99 of 38 ms, and failed none.** Those are single runs, of 10 and 8 s, and not in turns. On a machine about
half as fast it still runs out of processors, and fails a tenth of its reads ([real-size.md](real-size.md)).

## Options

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

## The kernel's TLS

**Its speed has not been measured,** because the machines we had run a kernel without it. It is tested for correctness:
`scripts/test-kernel-tls.sh` boots Debian's Linux 6.12 in an emulator, and runs the same unit tests there, then `storm` on a
small pool, then a large put and read with the kernel's records at both ends and at one. Kernels before 6.11 have no vector
AES, and may well be slower than our records. `RANGEWELL_KERNEL_TLS=0` is there for that comparison. The kernel's records also
come without the arrival stamps that tell a busy processor from a slow link, and the effect of that is not known.

## What went wrong

The first measurement showed 1.39 CPU-s/GB and a p99 of 58 ms, far worse than the cipher's speed explained. A profile had the
clients still in `libssl`: a test had failed to compile, the build had stopped, and the benchmark, which contains the
client, was the old one. Only the nodes were new.

A reviewer who attacked the code found that nine bytes from a stranger made OpenSSL hold 155 KiB, by announcing a large hello,
and that an empty host name turned the check of names off. Both are closed (`io/hello_limit.h`). Their third finding stands:
keys are never changed, however much a connection carries, which [SECURITY.md](../SECURITY.md) says.

To repeat the measurement: `sudo build/bin/rangewell-bench slice --tokens --tls`.
