# OpenSSL's settings can abort the client's process

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** `OPENSSL_CONF` named a file with `default_properties = fips=yes`, and there was no FIPS provider. `connect` ended the caller's process with SIGABRT.

**The cause.** Results that depend on the host's settings are checked with `RW_CHECK`, in `io/tls/tls_context.cc`, `access/token.cc` and `base/digest.cc`. The message confirms it.

**The fix.** Loading keys, which every client and server does first, tries SHA-256, HMAC, OpenSSL's random bytes and `getrandom`, and gives an error that names the setting. A TLS context that cannot be made is an error too, and a failed export fails only its handshake.
The hash and the HMAC are fetched once, since a process can change OpenSSL's settings after it has connected.

**The option not taken.** A library context of our own would work on such a host, but would bypass its owner's policy.

**The other checks.** I read every `RW_CHECK` in the libraries that a client links. The rest run only in servers, or guard an invariant or the lack of a few bytes of memory. The two in `src/device` were not traced to all their callers.

**The tests.** `test_openssls_settings_do_not_abort_the_caller` and `test_nor_do_settings_that_it_changes_after_connecting`, which failed before. None forbids `getrandom`.
