# Tokens and TLS

**The problem.** The first version let whoever could connect read every conversation. Access had to be checked between
any two roles, with no secret on the wire, no restart to change one, and at most 2% off `full` and `storm`.

## Tokens that servers are not told of

A token's key is the HMAC of its claims under the pool's secret. The alternative, a list of tokens on each server, means
touching 600 machines to add a tenant. The price is that taking one back needs a `revoke` line, and that any node can
make tokens. Signatures would stop two holders of one token from posing as a server to each other, but TLS does that
already. Neither alternative was built.

The server proves itself first, and the dialer's proof leaves with its first request: one round trip. So anybody can get
a proof to test guesses against, which is why a secret must have 32 characters.

## A version names its namespace

The plan was to store the namespace beside each replica and relay, and compare it on a read. Reading the meta server's
orders showed that this is not enough. Clients choose versions, and nodes know objects by version alone. A writer who
knows another tenant's version could commit a key of its own with it, and then remove that key: the nodes would drop the
other tenant's replicas. Repairs and relays, which fetch with a server's rights, were further ways in. Each order would
have needed its own check.

Instead the top 56 bits of a version are a hash of its namespace. A read, write or commit is judged from the message
alone, before anything is looked up, and the store, the relays and the orders did not change. That leaves 72 random bits.
With 10^7 live objects and 10^11 writes, the chance that a new version ever equals a live one is about 2 in 10,000, and
both would have to meet on one node. 64 and 64 would have made it 1 in 20.

## Changing the secret

Connections of a withdrawn secret must close, or a thief stays in. But that would close every node's stream to every
meta server in the same second, and they redial after 200 ms, which is longer than a lookup waits for a silent holder.
So a node redials at once as soon as it has a new first secret, a step earlier. The test that rotates under load allows
no failed call.

## TLS

It is a layer under the greeting, with OpenSSL reading and writing through `io::Stream`. An answer is hundreds of
buffers, some of four bytes, so they are gathered into full records. `Write` reports bytes only when their records have
left. The alternative, reporting at once and sending in the background, loses the tail of an answer when a stream is
destroyed. The price is a rule for callers, which all kept already: offer again what was not taken.

## Measurements

One 32-core machine that other work shared. Runs of 3 s, in this order, with no builds going:

| | open | tokens | tokens, TLS | tokens | open |
| --- | --- | --- | --- | --- | --- |
| `full` reads/s | 608 | 685 | 222 | 691 | 624 |
| CPU s/GB | 0.46 | 0.41 | 1.42 | 0.45 | 0.50 |
| `storm` reads/s | 36,170 | 32,110 | 11,520 | 28,840 | 35,060 |
| p99 ms | 26 | 31 | 99 | 37 | 28 |
| CPU s/GB | 0.65 | 0.66 | 1.95 | 0.68 | 0.64 |

That looked like a loss of 14% on `storm`, and I guessed that connections were being opened all the time. They were not:
about 1,000 in a run, nearly all while warming up, with tokens or without. Four more runs of 4 s gave 38,550 and 36,840
with tokens, and 35,570 and 37,020 without. Nor can tokens make `full` 12% faster. So these runs vary by more than 10%,
and cannot show 2% either way. Timed by itself, the check is 5 ns, of the 460 µs of processor time that a `storm` read
takes. An open pool makes the same call.

Opening a connection and moving a byte, both ends on one thread, took 26 µs, 48 µs with a token, and 5.0 ms with TLS. I
blamed the certificate, wrongly: P-256, RSA and Ed25519 ones gave 4.9, 5.2 and 8.8 ms. A profile put 78% in curve
arithmetic for the key exchange, since this machine's `openssl.cnf` puts P-384 first. That is the operator's to decide,
so the code does not override it. (`openssl speed` does an X25519 exchange in 37 µs here.)

`kestrel --no-faults`, with builds going on:

| | p50 ms | p99 ms | failures | CPU s/GB |
| --- | --- | --- | --- | --- |
| 24 hosts, open | 5.0 | 39.6 | 0 | 17.4 |
| tokens | 5.0 | 38.8 | 0 | 18.2 |
| tokens, TLS | 5.3 | 39.6 | 0 | 22.3 |
| 120 hosts, open | 10.1 | 54 | 0 | 14.7 |
| tokens, TLS | 265 | 1,052 | 54% | 67.6 |

The last row ran out of processors, and never recovered in its 15 s. No answer was wrong. The likely cause is that every
client connects to every node, which is tens of thousands of handshakes on one machine. Resuming sessions, or not
abandoning a half-open connection when a read gives up on it, might help. Neither was tried.

The audit then found that handshakes made calls late: a thread did a step for every new connection before it looked at a
deadline again. Steps now have a gap between them. That keeps deadlines, and makes no handshake cheaper. It also found that a
client whose timeouts were shorter than a handshake never read anything, so a read that times out now leaves its handshake to finish.

`chaos --tokens --tls --seconds 360` **did not pass**: 53 of 250,274 calls were late. All the other promises held. The 53
all ended between seconds 232 and 248, while that 120-host run was overloading the same machine. It was not run again.

## The summary that `SECURITY.md` had

From the runs above, on one shared 32-core machine. [costs-of-the-fixes.md](costs-of-the-fixes.md) has later figures for TLS.

| | Open | Tokens | Tokens and TLS |
| --- | --- | --- | --- |
| Checking one read | | 5 ns | 5 ns |
| Opening a connection: extra round trips | 0 | 1 | 2 |
| Opening a connection: processor time of both ends | 26 µs | 48 µs | 5 ms |
| `full`, reads/s | 608 to 624 | 685 to 691 | 222 |
| `storm`, reads/s | 35,100 to 37,000 | 28,800 to 38,600 | 11,500 |
| `kestrel --scale 0.2 --no-faults`, p99 | 40 ms | 39 ms | 40 ms |

What tokens cost is below what these runs can resolve. TLS takes about one more core for each GB/s, which leaves a third
of the throughput where processors are the limit, and changes little where links are. Four fifths of its handshake was
key exchange on P-384, which that machine's `openssl.cnf` preferred; Rangewell no longer follows that choice. Many new
connections at once are the case to plan for: before handshakes took turns, they overwhelmed `kestrel --tls` at full size. At `bfafdef` it has a p99 of
26 ms after its warm-up, against about 21 without TLS, and no failure.
