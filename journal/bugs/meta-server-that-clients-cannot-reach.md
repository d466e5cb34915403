# A client that could not reach one meta server could not put or remove its keys

**How it showed.** It was left over from [the server that nodes cannot reach](unreachable-meta-server.md). With a proxy that kept only clients from one of two servers, the puts of its keys timed out for as long as that lasted.

**The cause.** The nodes and the ledger reached that server, so it kept its shards, and only an owner can take a put or say *miss*.

**The fix.** A client whose calls to a server have all failed for 4 s sends its lookups, puts and removes through another member (`Router::WayTo`, `meta/forwarder`), and keeps
trying the direct way beside that. The go-between checks the client's rights, copies the values, and allows each token about a hundred calls at a time. This also replaces
the rule that sent every other call to the standby to learn whether the ledger was away: a go-between that has lost the ledger says so itself.

**Rejected on paper: moving the shards when clients complain.** Any token could then have left the pool with one server and no standby. And it would not have helped a client
that alone has the trouble.

**The tests.** `AClientThatCannotReachAnOwnerIsServedThroughAnotherServer`, and on real processes `test_a_client_that_cannot_reach_one_meta_server_is_served_through_the_other`. Both fail without the fix.

**A tester broke the first version twice.** It forwarded only within 2 s of a failed call, so a client that called every 3.5 s with a timeout under 1 s was never helped. That
condition is gone, and the story now has such a pause. And a token that read no answers made the go-between keep 1.5 MiB for each connection. An answer is now dropped if its
client is 128 KiB behind (`ForwardedAnswersDoNotPileUpForAClientThatReadsNone`).

**The cost.** `Message` has two new fields. Each such client still waits the first 4 s, so one that lives for a single call with a shorter timeout is not helped. Forwarded calls take a second hop, lose
the preference for the client's own host, and get manifests from the holders. Touches and requests for relays are not forwarded. Not measured.
