# A tenant kept memory that the node had given up

**How it showed.** A review of `d553a18` left 4 KiB of each huge page unread in a socket, even with `--sockets-only`, or kept the descriptors of
slabs. The node took new memory, and the old stayed charged to it.

**The cause.** Pages that have been shown to a reader cannot be taken back.

**The fix.** No page is lent to a tenant's socket. A pool with a secret shares memory only on nodes that are given `--share-memory`, and `deploy/`
leaves that off.

**The test.** `test_no_page_is_lent_to_a_tenants_socket` and `test_a_pool_with_a_secret_shares_memory_only_if_it_is_told_to`, which failed before. The
tests of pages in a socket now use a pool without a secret, and that of a slow reader uses shared memory.

**The cost.** With a secret, clients on a node's host use sockets and have no views, unless the operator says otherwise.

**What is left.** With `--share-memory`, mapped slabs can still be kept. It is a known issue, and a trial on Linux 7.3 showed that the node cannot take them back:

- The seals that keep clients from writing also refuse the node's own `ftruncate`, `fallocate` and `MADV_REMOVE`. Without the seal against shrinking the node could empty an old slab, but
  so could a client a live one. As root, a read-only descriptor was enough, through `/proc/self/fd`.
- `inotify` does tell when a slab's last descriptor and mapping have gone. But a client that had spliced 1 MiB of it into a pipe still read all of that after the event. So a count would
  miss just the hostile client that it is for, and it was not built.

**A second trial** found that they can be counted after all, and that this is no cure. On a slab that its maker had unmapped, a write lease was refused while another descriptor or mapping existed, and
`F_SEAL_WRITE` was refused, after 163 ms, while a page lay in a pipe or a socket. Both missed an `O_PATH` descriptor, which `inotify` would have to catch. We did not build it, since neither use of the count is sound:

- A node that stops sharing when too much is kept can still reach twice its memory, as one client may have been shown all of it. It would be killed all the same, and an honest client's old views would stop others' views.
- A node that takes kept slabs out of its capacity evicts in their place. One paused client would then cost a node its objects.

Rings would have to be counted too: bytes that had been spliced from a `memfd` outlived `MADV_REMOVE`.

What remains is never to give up a slab that a client has seen, and then memory could not pass between namespaces or past a revocation. So the only fix is to share nothing with such a client, which is the default.

**A third trial** built the count: [old-slabs-kept.patch](old-slabs-kept.patch) hands no slab over while `inotify` shows that more than an eighth of the node is kept.

| The client keeps | Without it | With it |
| --- | --- | --- |
| Descriptors, of a node of 32 MiB | 76 MiB | No more than 32, so its test passes |
| Pages in pipes, of a node of 8 MiB | 18 MiB | 18 MiB |

So it passes the old test and stops no hostile client, while one paused client could end everybody's sharing. It was undone. `test_nor_can_it_keep_their_pages_in_pipes` now shows the second way.
