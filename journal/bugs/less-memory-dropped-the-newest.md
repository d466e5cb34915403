# A restart with less memory dropped the newest objects

**Who found it.** A tester of storage, a model.

**How it showed.** A node with 20 namespaces in slabs of their own restarted with half its memory. Some of its newest objects went, and older ones stayed.

**The cause.** It gave up the oldest until the pages added up, but each namespace leaves a part of a slab unused. Whatever lay last in the old memory then found no room.

**The fix.** If anything finds no room, all is freed, as much again of the oldest is given up, and the allocation is repeated. Allocating the newest first was the other option, but the copy would then touch all of the new memory before it had freed any of the old.

**The test.** `AnySettingsKeepWhatFits` excused this when namespaces were kept apart, and no longer does.

**The cost.** A few more passes over the objects, before any byte is copied.
