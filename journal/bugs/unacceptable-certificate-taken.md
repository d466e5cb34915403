# A server took up a certificate that nobody could accept

**How it showed.** A tester renamed an expired certificate over a good one, then one that was not yet valid, and then one for another address. Each time every server took it up, and 12 s later no client could connect.

**The cause.** A reload checked only that the files parse and that the key matches.

**The fix.** A server verifies a new certificate as a peer would: against its own authorities, at the present time, and for the host that it advertises. If that fails it keeps the old one, says why, and tries again each second.
It does not hold back a change of the authorities alone, nor a certificate whose predecessor failed the same check.

**The test.** `test_a_certificate_that_peers_would_refuse_leaves_the_old_in_force` failed before. The dates were tried only with the tester's script.

**The cost.** A new authority must be in a server's `--tls-ca` before its certificate is, which is the documented order. A server still *starts* with such a certificate, since it has no other.
