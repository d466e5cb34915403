# Vanished writers, reused addresses, the guard in a container, and congestion control

A tester, a model, found these. Each test failed before its fix.

**A writer whose host vanished kept its room until its deadline,** of up to 10 minutes, and its own namespace's puts were *busy*. A limit on silence would also end writers that rightly wait for credit while reads come first.
TCP's keepalive does not run while an acknowledgement is in flight, and `TCP_USER_TIMEOUT` would also end a slow reader's answer on that connection later. So after 4 s without an acknowledgement the node sends one, and if the writer's kernel has not taken it 4 s later, resets the connection.
The test, `test_a_writer_whose_host_has_vanished_loses_its_room_and_one_that_only_waits_does_not`, makes a host vanish with a socket filter. The room was free after 8 s.

**When another pool's node took over a drained node's address, 20 of 60 sound objects were *denied*,** and some for 8 s. A holder's denial ended the read, though the placement came from the cache. The read now looks the key up once more first. A token that really is refused costs one more lookup.
Test: `test_a_read_looks_again_if_another_pools_node_has_its_holders_address`.

**The guard ignored SIGTERM as process 1,** which gets no signal that it does not handle. So would `init` in the chart's Job, so the handler is in `main`. Test: `test_sigterm_ends_a_guard_that_is_process_1`.
**It also dialed with the certificate that etcd serves with,** and not with `--client-cert-file` or `--peer-client-cert-file`, so guards with a certificate for each use held each other back for ever.
`test_guards_dial_each_other_with_their_members_certificates_for_that` runs two guards. The tester's script needs etcd 3.5, which was not at hand, so the certificate for client URLs is untried.

**Sockets asked for CUBIC first, and looked for BBR only if that failed.** A privileged process so overrode any default, such as DCTCP. They now look first. Test: `test_sockets_keep_the_operators_congestion_control`.
