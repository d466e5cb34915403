# With a million objects, a rolling restart of the meta servers failed reads

**How it showed.** In a review of `d553a18`, reads of intact objects failed for 30 s and more during the documented restart.

**The cause.** A mirror is good for one lease, and loading a million records and their inventories took longer. A handover also waited only 2 s for its heir to have a mirror at all.

**The fix.** A mirror that is still good at the takeover stays in use until every node has reported: no removal can be made without the new owner. The leases that it grants from it last 5 s, name only
registered nodes, and hold back a remove as an earlier owner's do. A server that is not leaving waits up to 5 minutes for its heir's mirror. And a restarted server is not ready until it has its
mirrors, so the next one is not stopped too soon.

**The tests.** The three stories in `tests/sim/stories/slow_takeovers.cc` failed on all eight seeds before.

**The cost.** `/readyz` comes later in a large pool. Not measured. While a takeover is slow, a remove may wait 11 s from the last such lease if a node is silent.

**Still open.** The review's script has not been seen to pass. With 600,000 objects, on a machine whose load average was about 60, 151 of 20,250 reads failed, between 14 and 80 s after
the first SIGTERM. We did not find out how much of that was the load. With a million objects the run did not end in the time that it was given.

Two later runs with a million objects failed 420 of 26,100 reads on a busy machine, and 67 of 29,300 on a quieter one. In the second, nearly all failed while the first restarted
server was taking its shards back, because no meta server answered within the read's second. We have not found what held them up.
`test_a_rolling_restart_of_the_meta_servers_fails_no_read` is expected to fail.
