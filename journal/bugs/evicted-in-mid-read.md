# Objects are evicted in the middle of their reads, beside an idle one

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** With no fault, a node held five objects of 12 MiB. Four were being read once each over slow links, and eight more were put. Two reads ended as misses about a second after they began, while an object that nobody read stayed. The node must copy what it sends, as with TLS, a secret or two namespaces.
`217af9ec` evicts only the idle ones: this came with [the fix for new objects](new-objects-evicted-first.md).

**The cause.** `RecencyPolicy::OlderInPlaceOf` takes a replica that is being read in place of one that was just put, if such replicas are at least as many. It asks for no least silence, so a read whose last request came some tens of milliseconds ago counts as paused.

**Tried.** A read must now have been silent for 250 ms, which `ButNotThoseWhoseReadsAreStillMakingRequests` shows. The tester's script still shows harm, since its reads pause for longer.
A whole second would undo the other fix. That was kept, since its bug failed reads in plain benchmarks, and this one takes slow links and a node with a handful of objects.
The lead developer had written this into promise 15 as an exception. The tester judged that a weaker promise, and it was taken out again.

**The fix to try.** Have the client say when a read has ended. An ended read then protects nothing.

**The test.** `test_puts_evict_idle_objects_before_those_in_mid_read` is expected to fail. It passes with the servers of `217af9ec`.
