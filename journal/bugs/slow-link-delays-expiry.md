# Behind a very slow link, an expired object is read too long

It came with [the fix of early expiry](expired-early-after-a-silence.md).

**Who found it.** A tester of the core, a model.

**How it showed.** A proxy delayed all that a meta server sent to a node by 2.5 s, for 30 s. A client with a cached placement read an object 2.8 s after its `ttl`, where 2 s are promised. `217af9ec` stopped after 0.3 s.

**The cause.** A node keeps only a lower bound of its owner's clock, and allows its own to gain a tenth. So that bound sinks by the link's delay.

**The fix.** The node keeps the upper bound too. It still drops a copy by the lower one, but says that it lacks it from 1.7 s after the upper one has passed the expiry. The reader then asks the owner, which alone says *miss*.
Giving the client the time that is left would not have covered a standby's placements.

**The cost.** If the delay is on the way *to* the meta server, reads of an object fail in its last moments, for that delay less 1.7 s.

**The tests.** `BehindALinkThatHoldsUpEveryAnswerACopyIsKeptButNotServedLate`, and the story `ASlowLinkFromTheOwnerMakesNoReadLate`.
