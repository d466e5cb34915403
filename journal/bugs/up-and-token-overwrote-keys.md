# `up` overwrote a key and a token, and `token -o` the pool's secret

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** `up --tls --secure` in a folder with the operator's own `key.pem`, `cert.pem` and `token`, but no `ca.pem`, replaced all three. `token --secret-file secret -o secret` replaced the only secret. Both exited with 0.

**The cause.** [The earlier fix](keys-overwritten.md) looked only for `ca.pem`, and took any token file for its own.

**The fix.** `up` writes a key only where there is none. It refuses a folder with only some of the TLS files, or with a `token` that the secret does not accept. `token -o` replaces only a token or an empty file,
since replacing a token is how one is rotated. A link to nothing counts as a file. By reading, `token -o /dev/stdout` as root would have replaced that link too, and is now refused.

**The other commands that write files.** `secret -o` and `certs` refused already. `read -o` overwrites the file that it is given, as `cp` does, and only after the read has succeeded.
`guard --note` writes the file that it is given, and was left so, since refusing a damaged note would keep etcd down. `--replica-log` appends. `--disk` uses only `rangewell.disk`.

**The tests.** `test_up_overwrites_no_key` and `test_a_token_replaces_only_a_token`, which failed before. The tester's script showed harm before, and shows none now.

**The cost.** After deleting a local pool's `secret`, delete its `token` too.
