# The hand-written TLS records were not TLS 1.3

**How it showed.** A review of `d553a18` found that they never changed keys, dropped a peer that did, accepted garbage in a handshake record and sent no alerts.
It found no exploit, but strangers reach this code.

**The cause.** We had written the record layer ourselves, for speed ([tls-records.md](../tls-records.md)), and only as much of it as our own peers used.

**The fix.** It is deleted, with the kernel's key handling and ipsec-mb. OpenSSL makes the records. Each end changes its keys after 2^23 of them. A stream
encrypts at most 64 KiB ahead, where it was 256.

**The tests.** In `tests/unit/tls_peer_test.cc`, `ChangesItsKeysAsItsPeerDoes`, `ChangesItsKeysByItself` and `AnswersAForgedRecordWithAnAlert` are new, and the others are unchanged.
The new ones were not run on the old code. The review's script, which tries the same things on a real server, went from four faults to none.

**The cost.** Every byte is copied more often, and a connection keeps OpenSSL's session. [The costs of the fixes](../costs-of-the-fixes.md) has the measurements.
