# The audit's `wrong_certificate` no longer reached its case

**How it showed.** With seed 50871 the scenario failed one probe: 25 s after a node was given a certificate that nobody trusts, it still said that it was ready.

**The cause.** It was ready. Since [a server keeps its old certificate](unacceptable-certificate-taken.md) in place of one that it does not trust itself, the fault never happened. SECURITY.md promises
that, so the scenario was wrong and the product right.

**The fix.** The node now gets a `--tls-ca` of its own that lists the other authority too, as when a change of authority has reached only one host. It takes the certificate up, and its peers refuse it.
Every probe, time and workload is as it was, and the scenario passes with the same seed. The probe that failed now shows that the case is reached.
