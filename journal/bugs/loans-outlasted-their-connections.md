# A put that needed over half of a node was refused for up to 10 s

**How it showed.** It was what [an earlier fix](readers-keep-puts-out.md) had left, and a known issue. Readers hung up or were paused in mid-answer, and the node kept their objects
until their deadlines. With a secret, one stalled reader of shared memory could keep an object of any size.

**The cause.** A node could not take back pages that it had lent. A reader might still take bytes from them, and a writer can choose bytes with the same checksums.

**The fix.** It has two halves, since never lending to a socket would have left the paused readers of shared memory.

- A socket gets copies. TCP cannot tell a reader in time that the node has given up on it.
- A reader of shared memory looks at its Unix socket after each copy, and throws the bytes away if the node has hung up. The node hangs up before it lets go of the pages.

So every read can be cut off in the same way, and no clock is trusted. `io/page_lender`, `node/lent_pages`, both budgets for loans, and their place in the order of eviction have gone.
The protocol's version is 6, because an older reader does not look.

**The tests.** `test_readers_that_hang_up_keep_no_put_out`, `test_stalled_readers_on_the_nodes_host_keep_no_put_out`, and the story `APausedReaderKeepsNoPutOutAndTakesNothingFromIt`.
Before the fix, the first had every put refused in two of its three cases, and the second in one. In its other three, the old node would not lend the pages.
`test_a_paused_reader_takes_nothing_from_its_pages_once_they_hold_a_forgery` pauses a real client, and fills its pages with bytes that have the same checksums. With the reader's
look at the socket taken out, it failed 3 times of 3, and three stories failed on 2 to 5 of their 8 seeds.

**The cost.** Every large answer over plain TCP is copied once more. `7113815` and the fix took turns three times, with `--scale 0.1 --seconds 2 --rounds 1` on three cores of a very busy machine:

| | Before | After |
| --- | --- | --- |
| `full`, reads/s | 91, 100, 80 | **69, 73, 56** |
| `full`, CPU-s/GB | 0.43, 0.38, 0.38 | **0.56, 0.51, 0.66** |
| `storm`, reads/s | 2,915, 3,391, 2,993 | 3,150, 3,226, 3,624 |
| `storm`, CPU-s/GB | 0.86, 0.74, 0.83 | 0.80, 0.78, 0.69 |

So whole reads lose 24 to 30% of their rate. On 32 idle cores, [an earlier trial](../sending.md) without lending lost 40% in `full` and 25% in `storm`.
Each copy out of shared memory, of up to 256 KiB, takes a system call, which was not measured.
A slow reader of shared memory can now lose its object to a put, as one on a socket always could. A read that a node had answered in full just before it died must go to another replica.

**What is left.** Views have no deadline, and still keep [what their limits allow](../../docs/shared-memory.md#views).
