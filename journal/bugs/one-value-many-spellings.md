# Quotes, blanks and byte-order marks changed what a setting meant

**How it showed.** `rack1`, `"rack1"` in a file and `rack1 ` in a variable were three failure domains, and 100 of 200 objects had both replicas in that rack. A secret saved with a byte-order mark was another secret.
`16Gi` was refused, and so was the `1.5 GiB` that we print. `http://host:7400` was reported as an outage. Looking for the rest of the kind turned up `revoke "NAME"`, which revoked nothing,
`RANGEWELL_SHARED_MEMORY=false`, which left it on, and `--replicas 010`, which was 8.

**The cause.** Each place took its text as it came. Addresses had four parsers, and a node's `--pool` and `--advertise` had none.

**The fix.** `base/text.h` reads every file and variable, and `base/values.h` has one parser for each kind. The command line, the client, the ledger and the engines' settings call those.

**Choices.**

- Failure domains are folded, since taking two for one is the safe mistake. They must be ASCII, which rules out look-alikes without a Unicode library.
- Namespaces are refused and not tidied, since taking two for one would merge tenants.
- A bare `G` still counts in 1024s, though Kubernetes means 1000s. Changing it would silently move the bytes of `read KEY 0:4K`.
- IPv6 without brackets is still taken, because our manifests write `$(POD_IP):7400`.
- UTF-16 is refused by name, and not decoded.

**The tests.** `tests/cluster/test_spellings.py`, all of which failed before. Of 36 generated variants of a settings file and a secret file, 33 gave the same result.
The other three, with an empty value or no text at all, are refused by name.
