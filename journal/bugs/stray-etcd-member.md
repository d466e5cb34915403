# One etcd member that was started as a cluster of its own emptied the pool

**How it showed.** A review of `d553a18` started one of three members on an empty disk, without `--initial-cluster`. At the next hiccup the meta servers
turned to it, took it for a wiped ledger, and had the nodes drop 76 of 76 objects, while the other two members had every record.

**The cause.** Any listed member that answered was believed.

**The fix.** `ledger/etcd_vetting` asks every member for its cluster's id each second. The pool's cluster is the one that most of the listed members are in,
and every answer must carry its id. So a whole new cluster at the same addresses is still followed. At a start where no majority answers, a cluster that nobody
contradicts will do if it has more members than half the list, since a list may be partial. The same round compares the members' contents at one revision, which
finds a member of the right cluster that has another history.

**The tests.** `EtcdLedger.AMemberThatIsAClusterOfItsOwnIsNotBelieved` failed before. The review's script now loses nothing.

**The cost.** Two small reads a second, from each meta server to each member, and one round trip at the start. Not measured. A meta server that lists three members no longer
starts on a cluster of one.
