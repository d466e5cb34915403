# The guard did not listen where etcd would

**How it showed.** A tester found two settings that etcd accepts, and with which a guarded cluster never started. Nothing was lost in either.

| When | Why | The fix |
| --- | --- | --- |
| A member listens for peers on `0.0.0.0`, and advertises an IPv6 address | To etcd that means both families. The guard took it for IPv4, so the guards never heard each other | Either wildcard means both families, where the host has both |
| A peer URL is `unix://` | The guard took the socket's name for a host and a port. It exited if there was no such host, and otherwise never heard a member that had started | It listens and asks at the socket's file, and for `unixs://` with TLS |

For a name with addresses in both families, such as `localhost`, it now also takes the IPv4 one, as etcd does.

**The test.** `test_guards_find_each_other_wherever_their_members_would` starts three real members. All its three cases failed before. None has `unixs://`, or a name with two addresses.

**The cost.** None known.
