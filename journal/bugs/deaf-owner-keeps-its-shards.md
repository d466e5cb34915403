# An owner that misses one node can still keep its shards

**How it showed.** A tester broke [the fix for one cut link](one-link-hid-evictions.md) in two ways, each in two runs of two, and each after a restart of that meta server. With an unrelated node restarting every 8 s, about 80 of 232 evicted keys stayed *unavailable*. With a link that lost only large packets, a fifth of the puts timed out, and some live objects were *unavailable*.

**The causes, by reading.** One poll in which this server hears a new node first sets `hearing_more_for` back to zero. And the small pulse that opens each new stream counts as hearing the node, though its inventory never arrives.

**Still open.** No fix has been tried, and there is no test. Each missed node could be timed by itself, and count as heard only once its inventory is complete.
