# `up` and `certs` overwrote a secret or an authority

**How it showed.** A review of `d553a18` saw both do so without a word. Whoever relied on the old file was locked out.

**The cause.** Neither looked for what was there.

**The fix.** `up` uses the secret and the certificates that its folder already has. `certs` refuses unless it is given `--replace`.

**The test.** `test_no_secret_or_authority_is_overwritten_unasked`, which failed before.

**The cost.** A script that runs `certs` twice in one folder needs the flag. Test certificates last a year, after which `up` needs them deleted.
