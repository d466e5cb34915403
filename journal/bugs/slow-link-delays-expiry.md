# Behind a very slow link, an expired object is read too long

**This bug is open.** It came with [the fix of early expiry](expired-early-after-a-silence.md).

**Who found it.** A tester of the core, a model.

**How it showed.** A proxy delayed all that a meta server sent to a node by 2.5 s, for 30 s. A client with a cached placement read an object 2.8 s after its `ttl`, where 2 s are promised. `217af9ec` stopped after 0.3 s.

**The cause.** A node keeps only a lower bound of its owner's clock, and allows its own to gain a tenth. So that bound sinks by the link's delay.

**Why the fix stays.** The old bug dropped live objects after an ordinary cut. This one needs a delay of over 1.7 s that lasts for at least 17 s.

**The fix to try.** Keep the upper bound too, and refuse reads as *unavailable* once that is 2 s past the expiry. Or give the client the time that is left with its placement.

**The test.** `ButALinkThatHoldsUpEveryAnswerStillMakesThemLate` asserts today's behaviour.
