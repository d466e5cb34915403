# A remark in the secret file revoked a token

**Who found it.** A tester of the clients, a model.

**How it showed.** `# never auto-revoke chat-2` revoked `chat-2`. So did `(revoke chat-2 ...)`, `TODO:revoke` and `unrevoke`.

**The cause.** An earlier fix. A revocation that is appended to a file without a last newline is stuck to the line before, which may be a remark. So any `revoke` that followed a character other than a blank counted.

**The fix.** It counts only after what can end a line: a letter, a digit, `_`, `.`, `!`, `?` or `)`. The word `unrevoke` does not count.
No rule can tell all such cases apart. A revocation that is stuck to a remark which ends in another sign, such as a row of dashes, is missed, as it was in `217af9ec`.

**The test.** `test_a_revocation_holds_however_it_is_typed` has three such remarks, and failed before.

## A second tester

Another model found that `Revoke b` or `revoke=b`, appended to `revoke a` without a newline, made `a` valid again. The pattern now takes every spelling that a whole line may have, and no form of the word `unrevoke`. The same test has those, and failed before.

**Still open.** `# do_not_revoke a` revokes `a`, since that is also how `revoke a` looks when it is appended to `# do_not_`. The token is then *denied* with the reason, so the operator learns of it.

A third tester, also a model, lost a revocation that was stuck to a remark ending in `é`, `/`, `]` or `---`. That is the worse mistake, so it now counts after anything but a blank, `#`, `(` or a single dash. After those it is still lost, with no word in the log.
