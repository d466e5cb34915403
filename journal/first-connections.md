# One full TLS handshake for a whole pool

**The problem.** A client's first connection to each node took a full handshake, and so did every client's next connection to a node that had restarted. [A crowd of cold clients](large-reads.md#cold-clients) failed most of its reads for seconds.

**The choice.** Both recipes in `deploy/` give all servers one certificate. So the keys of session tickets now come from a hash of the certificate and its private key, and a dialer offers its latest session to any host that the session's certificate names.
RFC 8446, section 4.6.1, allows that. A client meets a meta server first, so it resumes even its first connection to a node.

A server that opens the ticket shows what its signature would: that it has this certificate's key. Each connection still makes a key exchange, so a stolen key opens no recorded traffic.
A ticket grants nothing, since the token is proved again on each connection.

| Processor time, µs, three runs in turns | Dialer | Server |
| --- | --- | --- |
| A first connection, before | 445, 462, 429 | 262, 275, 251 |
| Now, with one certificate | 210, 197, 273 | 202, 189, 264 |
| A later one, before | 211, 183, 187 | 207, 180, 184 |
| Now | 196, 194, 250 | 192, 189, 243 |

That is `handshakes.cc`, of [tls-trials/programs.patch](tls-trials/programs.patch), on Zen 3. On Emerald Rapids, OpenSSL 3.0 took 1.4 times as long as 3.6.

What is left is mostly public-key arithmetic. In a profile, the four X25519 operations took 28% of both kinds of handshake together, the two checks of signatures 16%, and the derivation of keys 11%.
**The crowd itself was not run again,** so the known issue stays.

## Options that were not built

| Option | Would save | Why not |
| --- | --- | --- |
| Ticket keys from the pool's secret | The same, also with a certificate for each host | The secret alone would let its thief pose as any server |
| The token's key as a pre-shared key | Even the first full handshake | So could any holder of the same token |
| Resuming without a key exchange | About half of what is left | Whoever later steals the key could read recorded traffic |
| Remembering that a chain was checked | One check of a signature, an eighth of a full handshake | It too needs a shared certificate, and gains less |

## What went wrong

`test_a_damaged_tls_handshake_is_not_a_denial` flips byte 400 of a node's answer, in its certificate. A resumed answer is shorter, so the proxy's thread died, and the test still passed, with a warning.
It now runs twice: with a node that has a certificate of its own, and with one that resumes.

Two tests in `tls_stream_test.cc` said that a session is good only at its own address, and ends when a server loads the same files again. Those are the rules that changed.
Their successors refuse hosts that the certificate does not name, another certificate for the same key, and a dialer that has loaded its authorities again.
