# Flipped bits in a SQLite ledger's first page stopped the pool

**Who found it.** Models, who left it open after [an earlier fix](damaged-key-out-of-order.md).

**How it showed.** With two flipped bits no meta server started. With one that flipped while they ran, every call failed until all were stopped together.

**The cause.** The page was put right only if one bit differed, and only under the file's exclusive lock.

**The fix.** Up to 32 bits are put right; another schema differs in far more. The count of pages may still differ in only one, so that a truncated file is not taken for a whole one.
After a failed call, a server also mends the page under the checkpoint lock, since only checkpoints write to the file. It then connects again, because a connection remembers a header that forbids writing.

**The tests.** `NorDoSeveral` and `NorDoesOneThatFlipsWhileItIsOpen` failed before.

## What that left

Two flipped bits in the count of pages, which a tester found, or a page that was lost whole, still kept every server from starting. And a flipped bit in the schema fails no running server, which copies it into the write-ahead log, so that no other could start.

**The fix,** by a model. For greater damage, a fresh first page is tried on a copy of the file in memory. It is written if both tables then have the same cells, and did not with the old page. That rules out a truncated file and another program's database. A file of over 1 GiB is not tried.
A server that cannot parse the schema compares its rows with a fresh one's, and puts up to 32 bits right in an ordinary transaction.

**The tests.** `NorDoesAWrongCountOfPagesOrTheLossOfTheWholePage` and `ABitThatFlipsInTheSchemaKeepsNoOtherServerFromStarting` failed before. `OneThatIsCutShortIsNotTakenForWhole` guards the other side.

**The cost.** A fresh page names no free pages, so the file's are not used again.
