# Without a secret, the status page shows single objects

**Who found it.** A tester who listed the documents' promises, a model.

**How it shows.** `SECURITY.md` says that visitors to the `--http` port see nothing of any one object. In a pool without a secret, `/status.json` lists the eight hottest: the end of each one's version, its size, its reads a second and its count of nodes. It gives no key, namespace or bytes of theirs.
By the code, another user of the host gets that list too, though the pool would refuse that user as a client.

**The cause.** The page was made so. `docs/operations.md` of `217af9ec` promises it: "Without a secret, it shows them all, but not their keys".

**Why it was not fixed at first.** The release made both promises, and no page can keep both.

| Option | Why not |
| --- | --- |
| Show no object without a secret | It breaks the promise in `operations.md`, and empties the table after a plain `rangewell up` |
| Show them only to whoever could be a client | It breaks that promise for other users, and the other promise still fails for the pool's own user and under `--insecure` |
| Weaken the sentence in `SECURITY.md` | That was done, and undone. It is no fix, and the weaker sentence was still false for other users |

**The fix.** The first option, since a promise of privacy outranks one of convenience. Without a secret, `hot` in `/status.json` is null, and the table says why. The way to name an object by its version went with it.

**The tests.** `test_the_status_page_shows_nothing_of_any_one_object` was expected to fail, and passes. The browser's test of a pool without a secret asserted that a version is shown, and now asserts that the table says why none is.
