# A revocation was ignored while a TLS file was unusable

**How it showed.** A tester renewed a certificate before its key, and revoked a token meanwhile. The token went on reading and removing.

**The cause.** Secrets and certificates were replaced all or nothing.

**The fix.** Each is replaced by itself.

**The test.** `test_a_certificate_that_cannot_be_used_holds_up_no_revocation`, which failed before.

**The cost.** None.
