# etcd, set up as the documents said, was open to strangers on its peer port

**How it showed.** In a review of `d553a18`, a stranger with no certificate listed every key through that port, and destroyed the pool.

**The cause.** The documents asked only for `--client-cert-auth`, and gave members `http://` peer addresses. etcd serves its whole API there too.

**The fix.** `deploy/etcd/etcd.env` has TLS and a check of certificates on both ports, and every recipe and `SECURITY.md` point to it.

**The test.** `test_etcd_lets_no_stranger_in_at_either_port` starts etcd from that file. The review's script now lists and destroys nothing.

**The cost.** etcd's members encrypt what they exchange. Not measured. A cluster that is already running has to be changed by its operator.
