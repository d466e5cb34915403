# Views in lent slabs keep a second namespace's puts out

**Who found it.** A tester of [sending without a copy](../send-and-confirm.md), a model.

**How it shows.** In a pool without a secret, a node lends pages to a socket, and a client holds a tiny view in each slab. A second namespace's put of 16 MiB is *busy*, though over half of the 64 MiB are free.

**The cause.** A socket can keep a lent page for ever, so another namespace needs a slab with new memory. A view keeps its slab's old memory whole, since the seals let nobody free a part of it.

**What is fixed.** One loan used to close every slab. A node now notes the slabs of each object that it lends, and withholds only those. That costs a pass over the object's runs for each chunk that is lent, which was not timed.

**Still open.** A node that has served large reads for long has lent from all its slabs, and gains nothing.

| Attempt | Outcome |
| --- | --- |
| Charge views by the slab, as with a secret | Built. Views of 1 MiB in all were then *busy* in all six cases, before any second namespace had come. That breaks the limits promised for views, in far more pools |
| Lend from only half of the slabs | Built. No object of over half a node was lent, so seven cases of `test_zero_copy.py` could not get their loans. Every full node would copy half of its reads, where lending saves 9 to 25%, and puts of over half the node would still be refused. It was not timed |
| Give the slab new memory under its views, as a restart does | Rejected on paper. The views keep the old, so the node could double, and be killed |
| The same, and have each client map the new memory over the old | Not built. It needs a new message, and fails for a paused or older client, or memory that a device has pinned |

**The tests.** `test_views_in_lent_slabs_keep_no_other_namespaces_put_out` failed before with 1 and 20 loans. With 56 it is still expected to fail.
`test_nor_does_another_namespace_get_the_later_slabs_of_a_lent_object` fails if only an object's first slab is noted. Its first form did not, since the smaller namespace's object was never evicted.
