# Fuzzing

`make fuzz RUNS=10000000` builds `tests/fuzz/` with Clang 19, libFuzzer and the address and undefined-behaviour sanitizers.
Not crashing is a weak property, so a target also checks a model or a round trip wherever there is one. Other builds compile
the targets without linking them, so that they keep up with the code.

Each target was given 10 million inputs of at most 256 bytes, once. None found a fault. The first six ran when relays and tokens
were not yet written, and the last four afterwards.

| Target | Input | Checked against | Edges covered |
| --- | --- | --- | --- |
| `plan` | Ranges and buffers | A model that copies a byte at a time, with 128-bit sums | 485 |
| `residues` | Extents and a flipped bit | A table-driven CRC of the part with the sent bytes zeroed | 133 |
| `extents` | A read's patterns | Sorted, inside the object, and a round trip | 123 |
| `manifest` | Manifests, versions, keys | A round trip | 189 |
| `units` | Sizes and ranges from the command line | A round trip | 190 |
| `etcd_reply` | etcd's JSON | | 1,245 |
| `framing` | A greeting and frames | The same messages however the bytes are cut up | 6,635 |
| `tokens` | Tokens, secrets, a stranger's greeting | Nothing gets in | 1,316 |
| `node_answer` | A node's answer to a read | It ends, and writes only to its destination | 2,098 |
| `servers` | Messages to a simulated pool's real node and meta server | | 16,850 |

`servers` keeps one pool for 2,000 inputs, so a crash may need the inputs before it. It first seemed to manage only 500 inputs a
second; a profile showed two thirds of the time in the leak scans that libFuzzer makes early in a run. It settles at about 3,800.

Not fuzzed: a meta server's answers to a client, its orders to a node, settings files, and HTTP, which Beast parses.
