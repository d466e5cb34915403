# A put in doubt returned true with replicas that never existed together

**Found by** the simulator's stricter checks, at seed 10000747. Seed 3692 had shown the same on an earlier build.

**Cause.** A put that never hears of its commit asks whether its version is complete. The owner counted a repair, and the repair's source, which had lost power
while its bytes were on the way.

**Fix.** Unless the owner acknowledged the put itself, it asks all the holders again before it says so.

**Test.** The story `APutInDoubtDoesNotCountARepairWhoseSourceHasJustDied` fails on all 8 seeds without it.

**Cost.** Such a put asks once more. After a takeover, the first put of a key that exists causes an order to each holder. Not measured.
