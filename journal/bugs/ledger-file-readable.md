# Every user of a host could read the keys in a SQLite ledger

**How it showed.** A review of `d553a18` found `ledger.db` with mode 0644.

**The cause.** SQLite makes its files so, less the umask.

**The fix.** The file is made with mode 0600 before SQLite opens it, and its two companions take that mode. A file that exists keeps its own.

**The test.** `SqliteLedger.OnlyItsOwnerCanReadTheKeys`.

**The cost.** Meta servers that share a new file must run as one user, unless its mode is changed.
