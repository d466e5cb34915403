# A token stayed valid after `revoke a # note` or `revoke a,b`

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** With a remark, the servers refused the whole file, said so only in their logs, and kept the token valid. With a list they logged that the new secrets were in use, and revoked nothing.

**The cause.** A line had to be exactly two words, and the second was never checked to be a name. One bad line also cost every revocation in the file.

**Others of the kind,** found by the lead developer, a model, in reading the parser:

- `revoke=NAME`, or `revoke` and a no-break space, was one word. At 32 characters it became a *secret*, and one that can be guessed.
- `revoke` with a whole token, or with a secret, was accepted and did nothing.
- `echo revoke a > secret`, with one `>`, left a file with no secret, so the token stayed valid.

**The fix.** A line that begins with the word `revoke`, in any case, is never a secret. Every name on it is revoked, whatever separates them, and a whole token stands for its name.
Anything else on it is an error, and so is a secret. A running server takes the revocations of a file that it otherwise refuses, since refusing one token too many is the safe side.

**Options that were dropped.** Splitting at every character that a name cannot have would turn a pasted token into revocations of `admin` or of its namespace's name. Refusing `revoke a b` as unclear would leave `a` valid.
Logging the revoked names would print an old secret that was put there by mistake. Failing `/readyz` for a refused file would take every server out of service for one slip.

**A bug in the fix.** A tester of the fixes, a model, appended `revoke two` to a file that ended in `revoke one` with no newline. That read as the names `onerevoke` and `two`, so `one` was valid again, where the old parser had refused the file.
A remark at the end of a file swallowed an appended line in the same way. Now a `revoke` that is stuck to what comes before it also counts as the start of a line.
The same tester found that `up --secure` could not start once `admin` was revoked. It now picks another name, and `test_up_makes_a_token_that_works_though_its_usual_one_is_revoked` shows that.

**What is left.** A misspelt name is a name. Servers keep no list of tokens, so they cannot tell.

**The tests.** `tests/cluster/access/test_revocations.py`. Four of its five failed before, and the fifth is a bare `revoke`, which was refused already. The tester's script showed harm before, and shows none now.

**The cost.** A file with `revoke bob@example` used to start a server, and is now refused with the line's number. Words after a name, without a `#`, are revoked too.
