# The documents as a manual

**The problem.** The pages used the code's private words without defining them, and packed whole procedures into table cells: one row of `guarantees.md` had 177 words.
The README's headline figure was from `7e194f5`, and it had no line for vLLM and no comparison. Files had just been moved by a script, and nothing checked the pages that named them.

**The choice.** A glossary, a page on ownership and leases, and one read and one put followed through named files. Long rows became sections or lists, and the promises kept their numbers.
The pages grew by about a fifth, most of it the new ones. To see that no limit was lost, the sets of numbers and of code names were compared before and after. Only old measurements, moved files and fixed issues had gone.

| Option | Why not |
| --- | --- |
| Quote the last comparison with Redis and Mooncake in the README | It is of release 0.1, and the data path is being changed. The README claims no lead, and [the figures](costs-of-the-fixes.md#beside-redis-and-mooncake) are here |
| Find links with regular expressions | They take a `#` in a shell example for a heading. The test uses a Markdown parser |
| Require full paths for source files | The pages would be harder to read. A name may leave out its first folders and its suffix, so the test misses a move that keeps the name's end |
| Check the journal's links too | Its entries are not kept up to date |

**What checking against the source found.** `benchmarks.md` said that the checker allows a spare to be shed 3.5 s after its keeper has gone, and the code allows 1 s.
`architecture.md` said that a relay is always on the reader's own node, and another node can stand in. The new test found no broken link or name on its first run.

**Not checked.** No stranger has read the new pages. Limits and times were compared with the source's constants, but the costs of failures in `guarantees.md` were not measured again.

**The README's old headline.** On the 1:1000 model of 120 hosts, at `7e194f5`, a read's p99 was 22 ms, and 25 in the worst of three runs. At most one read in 200,000 failed.
