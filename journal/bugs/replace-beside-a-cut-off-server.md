# `init --replace` succeeded while a cut-off meta server kept the old objects readable

**Found by.** A reviewer, a model, from the manual's own exception. A tester, also a model, then showed that one server of three is enough.

**How it showed.** That server was beyond a partition with four of the five nodes. The command exited with 0, and all 100 old objects were read 30 s later.

**Cause.** It slept for 13 s. A server that has lost the ledger renews leases by polls, for up to two hours.

**Fix.** The servers that could do so are the map's members and those of the live views. Each must be seen to renew in the ledger, or to refuse connections, both before the write and after it. Otherwise the command exits with 3, and names them.
The check comes first too, because the new generation does not name the old servers, so a second run after a failure would have succeeded.

A second tester, a model, then showed a firewall that rejects, which looks like a stopped server. So a refusal now counts only if no server at all is in touch with the ledger. Otherwise the command waits until the pool has itself given the others up.

**Test.** `test_no_old_object_is_read_once_init_has_replaced_the_pool`, and the tester's script.

**What remains.** A firewall that rejects, with every server behind it, looks like a pool that is stopped. If a server is cut off between the two checks, the command fails with "only the ledger was emptied", and a second run no longer knows of that server.

**Cost.** It takes about a second longer. It refuses beside a paused server, or a dead host that no running server has given up.
