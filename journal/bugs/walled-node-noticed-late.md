# A node whose port drops packets is given up after 16 s, not 5 to 10

**Who found it.** A tester of the core, a model.

**How it showed.** A firewall dropped what was sent to a node's port, while the node still reached the meta servers. It was given up after 16.7 s. With resets in place of drops that took 5.9 s.

**The cause.** It takes five missed checks in a row, and each waits 3 s for an answer (`meta/address_checks.cc`).

**The fix.** A check counts once for each second that it waited, so two that time out are enough. The second still counts only if another node has answered meanwhile.

**The test.** `ANodeWhosePortDropsPacketsIsGivenUpWithinTenSeconds`.
