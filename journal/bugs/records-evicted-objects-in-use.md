# Full records evicted a drive's objects in the order of their puts

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** With no fault, on a node of 64 MiB whose drive was a third full, 11 objects that were being read became misses. About 11,000 that nobody had read stayed. A smaller drive lost none. The manual's own example of a node reaches this limit before its drives are full.

**The cause.** `NextToLoseItsRecord` took the copy that had been saved first. Only a move renewed a copy, and moves begin near a full drive's end, which such a copy never reaches.

**The fix.** A use puts the copy at the back of its namespace's list. The tester proposed a second chance at the front. That needs a bound on its steps, past which a used object would go after all.

It costs each read from a disk two more lookups in a map. A restart puts the list back in the order of saving, until each object is next used.

**The test.** `WhenRecordsFillTheirAllowanceThoseOfUnusedObjectsGoFirst`, which failed without the fix.
