# A remark in the secret file revoked a token

**Who found it.** A tester of the clients, a model.

**How it showed.** `# never auto-revoke chat-2` revoked `chat-2`. So did `(revoke chat-2 ...)`, `TODO:revoke` and `unrevoke`.

**The cause.** An earlier fix. A revocation that is appended to a file without a last newline is stuck to the line before, which may be a remark. So any `revoke` that followed a character other than a blank counted.

**The fix.** It counts only after what can end a line: a letter, a digit, `_`, `.`, `!`, `?` or `)`. The word `unrevoke` does not count.
No rule can tell all such cases apart. A revocation that is stuck to a remark which ends in another sign, such as a row of dashes, is missed, as it was in `217af9ec`.

**The test.** `test_a_revocation_holds_however_it_is_typed` has three such remarks, and failed before.

## A second tester

Another model found that `Revoke b` or `revoke=b`, appended to `revoke a` without a newline, made `a` valid again. The pattern now takes every spelling that a whole line may have, and no form of the word `unrevoke`. The same test has those, and failed before.

**Open for a while.** `# do_not_revoke a` revokes `a`, since that is also how `revoke a` looks when it is appended to `# do_not_`. The token is then *denied* with the reason, so the operator learns of it.

A third tester, also a model, lost a revocation that was stuck to a remark ending in `é`, `/`, `]` or `---`. That is the worse mistake, so it now counts after anything but a blank, `#`, `(` or a single dash. After those it is still lost, with no word in the log.

## No more guessing

Three patterns had each been broken by the next tester, and a fourth would be too: `# do not ` with `revoke a` appended, and the remark `# do not revoke a`, are the same bytes. The patterns are gone.

- A file with `revoke NAME` in a remark is refused, with the line's number and the reason. A server does not start on it, and `rangewell token` does not use it.
- A running server takes the plain revocations of a refused file, as before. It also has what the file held a second ago, so it knows where an append began, and reads that as a new line.

| Option | Why not |
| --- | --- |
| Only refuse | An appended revocation, which had mostly worked, would wait until someone read the log |
| Refuse, and revoke to be safe | `# do not revoke a` would lock out an engine |
| Refuse, and keep the pattern for running servers | Some remarks would still revoke |
| Let `# revoke a` pass as a remark | It is also `#` with a revocation appended, which a restart would then undo in silence |
| Refuse a file without a last newline | Many tools write secrets so, and it would not stop the append |

**The cost.** A revocation can't be commented out, and an innocent remark can keep a server from starting. The changelog has the step.

**What is left.** If the remark and the revocation reach a server within the same look at the file, it can't tell them from one remark. It logs the refusal and revokes nothing.
The tester's script writes both at once, so its second half still reports that. A copy that appends two seconds later shows no harm.

**The tests.** `test_a_remark_revokes_nothing`, `test_a_remark_that_could_be_a_revocation_is_refused` and `test_a_revocation_holds_though_it_is_appended_to_an_open_line` failed before.
They replace the expected failure, and the nine lines of `test_a_revocation_holds_however_it_is_typed` that had `revoke` in a remark.

## In doubt, revoke

What was left above is a leak: an operator who believed a token revoked was wrong until someone read the log. So the second option of the table is now taken.
A running server that refuses a file takes every `revoke NAME` in it, wherever on its line. The rule about where an append began is deleted, since this covers it. It also covers a revocation that is stuck to a secret or a `pool` line.

**The cost.** `# do not revoke a` locks `a` out, with an error in each server's log, until the remark is reworded. The manual already forbade such a remark.
The tester's script counts that as harm too, with `# do_not_revoke one`, so its first half now fails and its second passes. No rule can satisfy both: that line is also `# do_not_` with a revocation appended. An exception for `_` would pass the script, and lose that revocation.

**The test.** `test_a_remark_that_could_be_a_revocation_is_one_until_it_is_reworded` replaces `test_a_remark_revokes_nothing`, which asserted the opposite.

A new tester, a model, then tried 21 appends to an open line. `"revoke a"` with its quotes was lost after a remark, and `pool ID` after `revoke a` made `a` valid again. In a refused file a name now ends at the first sign that no name may have, and a name that is stuck to `pool ID` is read both ways. The two tests have those lines.
Left: a secret that is typed straight after `revoke a`, if both reach the server in one look. Nothing says where the name ends. The file is refused, with an error in the log.
