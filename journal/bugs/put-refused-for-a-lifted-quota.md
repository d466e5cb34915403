# A put was refused for a quota that had just been raised

**Who found it.** A tester of the core, a model.

**How it showed.** With no fault, 4 to 36% of the puts made right after `set_quota` raised `ValueError` for the old quota. That is the very sequence that the error asks for.

**The cause.** The namespace's own server acknowledges the change. The key's owner judged by its copy of the map, which it reads four times a second.

**The fix.** Before it calls a put invalid in a namespace that has a quota, the owner waits for a reading of the map that began after the call came, and judges again.

**Options that were dropped.** Acknowledging a quota only when every server must have read it would add 1.75 s to each change. Reading the ledger at once for each such put would let a tenant keep it busy.

**The test.** `NoPutIsRefusedForAQuotaThatHasJustBeenLifted`, which fails with the plant "a put is refused by an old map".

**The cost.** Such a refusal takes up to 250 ms longer. Other puts are not affected.
