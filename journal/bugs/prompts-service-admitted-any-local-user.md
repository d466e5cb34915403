# The prompts service let any local user into a pool without a secret

**Who found it.** A reviewer, a model, in SECURITY.md.

**How it showed.** uid 65534 could list models, probe for prompts, pin and erase through the service, though the pool itself turned that user away.

**The cause.** A caller without a token was passed on if the service listened on loopback. The pool then saw the service's user.

**The fix.** For each such call the service asks the kernel whose socket is at the other end, with the servers' own function, and admits only its own user. The check comes before the cache of connections, which all such callers share.
The rule about loopback is gone: a caller on another host has no user.

**The other ways in.** Every route but `/healthz` passes that one check. With a token, the caller has a connection of its own, and the pool decides. A token of the caller's own making does not get round the check, since a client with a token refuses a pool that has no secret.

**The cost.** One question to the kernel for each call without a token. A service that other users are meant to call needs `--insecure`, even if the pool has it.

**The test.** `test_without_a_secret_another_user_is_served_only_on_purpose`, on all five routes.

**A revoked token was answered once more.** A new tester, a model, found that its next match got 200, with no hosts. The match came from the client's cached placements, and the denials of the explain that follows were dropped. They now fail the call.
The test is `test_a_match_from_the_cache_fails_if_the_token_has_since_been_revoked`. It injects the denial, since a first test with a real revocation passed without the fix too. The list of models, which that token could read a moment before, may still come once from the cache.
