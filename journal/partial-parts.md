# Checking part of a part

## The problem

Every delivered byte must be checked against the writer's checksums, but ranges seldom end where parts do. Trials before
the project began gave the cost of the obvious answer, which is to round each range out to whole 64 KiB parts: 4% more
bytes on `full`'s reads, 233% more on `storm`'s, and 44% more on a 30% prefix of a 40 MB object. On `kestrel`'s scaled
objects a layer is smaller than even a 4 KiB part, so rounding would read the whole object.

## The options

| Option | Why not |
| --- | --- |
| Round out to parts | The bytes above |
| Much smaller parts | Checksums go to every reader with the placement. At 512 bytes a part, a 400 MB object has 3 MB of them |
| The node checksums what it sends | That checks the wire, but takes the node's word for its memory, which is the thing in doubt |
| Residues | Chosen |

A CRC is linear. So the node sends, for each partly read part, the CRC state of the bytes that it did *not* send, with zeros
in place of the rest. The reader works out the same for the bytes that it got, and the two must XOR to the writer's checksum.
It costs 4 bytes a part. Only this option was built.

The trap is that the node could get the same residue much more cheaply from the part's checksum and the bytes being sent.
Every check would then pass, whatever those bytes were. It is one of the planted bugs that the tests must catch.

## Details that were decided

- **A mark every 1 KiB.** To avoid reading the unsent bytes, the node keeps the running CRC at fixed steps, and reads
  only from a range's edge to the next mark. The trials used 4 KiB and measured 0.5 µs an edge, which for `storm`'s 80 edges would be a tenth
  of a read's processor time. 1 KiB costs 0.4% of memory. This was reasoned from those figures, not measured both ways.
- **Residues travel in line**, after the last span of their part. Sender and reader follow the same walk (`SpanWalk`), so
  the answer needs no framing, and a relay can send a part the moment it has it.
- **About 2,000 parts at most**, until parts reach 64 KiB. Smaller parts would make relays cheaper, since a relay must hold
  whole parts: for `crowd`'s 13 MB object they are 8 KiB, and relays pull 16% more than is read. But all 400 readers
  fetch the checksums from one meta server in the same instant.
