# Copies went to a node that nobody could reach

**Found by** a review of `d553a18`. With a wrong `--advertise`, a drain lost 13 of 200 objects, and two crashes 15 s apart lost 22.

**Cause.** A node dials the meta servers and fetches its own copies, so nothing tried its address.

**Fix.** Each meta server dials each run of a node at its address until that run answers (`meta/address_checks`). Until then it gets no
copy, and after a failure no put either. The node says what to correct, in its log and at `/readyz`.

**Test.** `test_a_node_that_does_not_answer_at_its_address_is_given_no_copies`, which fails without the fix: the copies go to that node, and the drain, which cannot call on it, never ends. The script that showed the loss now loses 0.

**Cost.** Meta servers must be able to reach the nodes' port. An address that only a meta server's own host can reach passes that server's check. A drain
still loses nothing then, since the draining node tries the address too.
