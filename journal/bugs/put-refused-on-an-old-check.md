# A put was refused for a check of a node's address that was already out of date

**Found by** the simulator, at seed 10000231, after another fix had moved the dice. A node's connections were reset again and again. 8 ms after that had ended, a put was
*unavailable*: "fewer than 2 nodes can take a replica now".

**Cause.** The node had missed the checks of its address, and the next was up to a second away.

**Fix.** The owner says when such a node is among those that it left out, and the writer then asks again for 1.5 s.

**Test.** `APutWaitsForTheNextCheckOfANodeThatDidNotAnswerAtItsAddress` failed on all 8 seeds before, and the seed now passes.

**Cost.** A field in `Verdict`. Where too few nodes are left and one stays unreachable, a put takes 1.5 s to fail. Not measured.
