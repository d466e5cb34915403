# A name server that hung kept meta servers from etcd

**How it showed.** A tester suspected it. With `getaddrinfo` made to hang, a meta server that knew etcd's members by name never reconnected after etcd had restarted.
If the name of just one member hung, it took no put at all.

**The cause.** Every new connection looked its name up, with no deadline, and Asio makes all of a thread's lookups one after another. So one that hung held up
those for every member, and each beat added another to the queue.

**The fix.** Each name has one lookup at a time, on its own thread (`ledger/host_name`). After 50 ms the last answer stands in. A numeric address is not looked up.

**The test.** `test_a_name_server_that_hangs_keeps_no_meta_server_from_etcd` failed in both cases before, after a minute.

**The cost.** While the name server is slow, a member that has moved is first tried at its old address. The guard's lookups are as they were: a slow name server delays it, as it does etcd's own peers.
