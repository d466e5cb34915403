# Four instructions did not work

A review of `d553a18` saw each once.

| What happened | Why | The fix |
| --- | --- | --- |
| Changing the certificate authority locked meta servers out of etcd | etcd reads its authorities only as it starts | SECURITY.md's steps restart its members one at a time. `test_the_authority_is_changed_as_the_documents_say` follows them |
| The restore's `init --replace` could not reach etcd | It lacked its TLS flags | It has them |
| Nothing paged when every meta server was down | Each alert needed a meta server's metrics | `RangewellNoMetaServer`, with a case for and against in `alerts_test.yml` |
| After `pip install .`, errors said to run `rangewell up` | The package has no program | They say where the program comes from |

**The cost.** Each restart of an etcd member may pause puts for an election.
