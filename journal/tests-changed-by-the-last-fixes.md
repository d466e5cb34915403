# Two tests and two sentences, beside `217af9ec`

A model that wrote none of these changes wrote the verdicts. It only read, and ran nothing.

## Tests that lost two assertions each

| Test that went | Verdict | Why |
| --- | --- | --- |
| `test_beside_a_connector_that_loads_within_a_step_nothing_is_saved_before_the_first_token`, in `test_saves.py` | **Stricter** | Its second assertion demanded [the bug](bugs/decoder-saved-others-state.md): that another connector's state is saved later. `test_what_another_connector_loads_within_a_step_is_saved_neither_then_nor_later` forbids a save in that step and the next, on vLLM's own cache manager. Its other case still demands the save of what our connector loaded |
| `test_a_node_does_not_start_while_its_sockets_name_is_taken`, in `test_own_user.py` | **As strict, when run as root** | It demanded [the bug](bugs/socket-names-taken.md). `test_a_node_starts_and_its_hosts_clients_reach_it` demands the start and the objects, with and without a secret. The refusal kept clients from another user's socket, and `test_nor_does_a_client_at_a_stopped_nodes_address` still demands that such a socket gets no byte |

The second has two gaps. Its successors are skipped for any user but root, and it was not. And it took the name as the node's own user, which `test_taken_names.py` never does.

## Sentences in `SECURITY.md`

**A certificate that "lacks `clientAuth`, unless the old one had that fault too": no less is promised.** The promise was that a bad key file leaves the old keys.
The three refusals of `217af9ec` stand with no exception, and that release took up every certificate without `clientAuth`. If etcd accepts the old one without it, the new one is not bad. If etcd does not, the old one is no better.
Nor is an old one that has expired.

**The status page without a secret: less is promised.** `217af9ec` said that visitors see "nothing of any one object". That now holds only with a secret. Without one they see "the objects and namespaces that they could see as clients".
The page did not change: `operations.md` already said that it shows the hot objects, less their keys. But [the contradiction](bugs/documents-contradict-each-other.md) was settled by weakening the stronger sentence, which is no fix.
The old sentence has since been put back, with [a known issue](bugs/status-page-shows-hot-objects.md).
[An earlier check](tests-changed-by-the-later-fixes.md) said so too. Either the page should leave those objects out, or the old sentence should return, with a known issue and an expected failure.
