# Flipped bits in a SQLite ledger's first page stopped the pool

**Who found it.** Models, who left it open after [an earlier fix](damaged-key-out-of-order.md).

**How it showed.** With two flipped bits no meta server started. With one that flipped while they ran, every call failed until all were stopped together.

**The cause.** The page was put right only if one bit differed, and only under the file's exclusive lock.

**The fix.** Up to 32 bits are put right; another schema differs in far more. The count of pages may still differ in only one, so that a truncated file is not taken for a whole one.
After a failed call, a server also mends the page under the checkpoint lock, since only checkpoints write to the file. It then connects again, because a connection remembers a header that forbids writing.

**The tests.** `NorDoSeveral` and `NorDoesOneThatFlipsWhileItIsOpen` failed before.

**Still open.** A page that is lost whole. And, by reading, a flipped bit in the schema fails no running server, which copies it into the write-ahead log. No other can then start until all have stopped.
