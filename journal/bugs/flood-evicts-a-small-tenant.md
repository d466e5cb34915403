# A flood of concurrent puts evicts what a small tenant is reading

**Who found it.** A tester of storage, a model.

**How it showed.** With no fault, 12 writers put objects of 40 MiB into three nodes of 256 MiB, and never read them. A namespace of 30 MiB lost objects that it read five times a second. With one writer it lost none. The puts under way must come to most of a node.

**The cause.** By reading: a namespace's footprint counts only what is published (`storage/index/namespaces.cc`), while its puts under way may take the whole node. So in `ChooseFairly` the flood is soon not the larger one, or has no victim.

**The fix.** The pages of a namespace's puts under way count as its own. If those alone exceed the victim's namespace, the victim was used in the last 30 s, and no larger namespace has a replica to give, nothing is evicted.
The flood's put is then *busy*, and another namespace's put preempts the flood's.

**Options that were dropped.** Announced sizes are only a writer's word, so they would let a header keep others' puts out. Counting a put's own pages would refuse an object of over half a node after it had evicted that half.

**What is left.** So a lone put that does not fit beside a smaller namespace still evicts from it.
Counting its own pages was later tried. The small tenant then kept all 100 objects, but the put was refused, as it would be for as long as they were in use. Promise 15 says that readers cannot keep puts out, so that was undone.

**The tests.** `PutsUnderWayCountAsTheirNamespacesAndTakeNothingThatASmallerOneUses` failed before. `test_a_flood_of_concurrent_puts_evicts_nothing_that_a_small_tenant_uses` is now an ordinary test. The tester's script loses nothing, while the flood stores 743 objects.

## Objects in mid-read

A tester of the fix, a model, still lost a small tenant's objects in four runs of six, if they were being sent. `EvictInUse` took any pinned replica that would complete the put. It now has the same rule, and `NorWhatItIsSending` failed before.
