# A namespace that ends in half a character aborted a build

**Found by** `values_fuzz`, within its first twenty inputs: the one byte `0xca`.

**Cause.** `PrintableName` gave tenants' bytes to fmt's `{:?}`. Debian 12's libspdlog exports its own copies of fmt's functions, and one of those asserts on such text.
Which copy runs depends on how a program was built. The fuzzer's build aborted. We first assumed that the servers would too, but the release build served `status` and `/metrics` for such a namespace.

**Fix.** Only valid UTF-8 goes to fmt. Test: `PrintableName.EscapesWhatIsNotPrintableUtf8`, and the fuzz target.
