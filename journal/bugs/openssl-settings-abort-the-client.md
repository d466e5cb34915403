# OpenSSL's settings can abort the client's process

**This bug is open.**

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** `OPENSSL_CONF` named a file with `default_properties = fips=yes`, and there was no FIPS provider. `connect` ended the caller's process with SIGABRT.

**The cause.** Results that depend on the host's settings are checked with `RW_CHECK`, in `io/tls/tls_context.cc`, `access/token.cc` and `base/digest.cc`. The message confirms it.

**The fix to try.** Fetch the algorithms once, as a client connects or a server starts, and return an error if one is missing.

**The test.** `test_openssls_settings_do_not_abort_the_caller` is expected to fail.
