# Stalled reads made a node hold gigabytes

**How it showed.** A review of `d553a18` stalled 1,000 reads under TLS. Each kept up to 256 KiB in the node and 4 MiB in its socket.

**The cause.** Nobody was charged for either, and the kernel took all that the socket could hold.

**The fix.** A tenant's socket takes 64 KiB beyond what it can send, and TLS encrypts 64 KiB ahead. Each answer of over 64 KiB is charged 128 KiB
against the token's budget for large answers.

**The test.** `test_stalled_answers_are_charged_to_their_token`, which failed before.

**The cost.** One token may have 256 large answers under way at a small node, and about 6,000 at one of 200 GB. Further reads are busy.

**What is left.** An idle connection still costs memory that only the limit on connections bounds, as SECURITY.md says.
