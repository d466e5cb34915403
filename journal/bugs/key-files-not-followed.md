# A client did not follow its token file

**Found by** a tester of the operator's tools, a model, in three ways. The third was only read.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a `read` token was replaced by a `write` one, 20 of 20 puts were denied 70 s later | A connection keeps its handshake's grant, and nothing redialed | New calls use a new connection, to meta servers and to nodes. Calls under way finish on the old one: hanging up would leave puts in doubt | `test_a_new_token_reaches_the_connections_that_are_open` |
| After a `chdir`, a new token went unseen, and revoking the old one locked the client out | Relative paths were opened anew each second | The watcher makes them absolute at its start | `test_a_relative_token_file_is_followed_from_another_folder` |
| A changed file that failed to load once was never loaded | Only a refused certificate was tried again | Every failure is | `test_a_changed_file_that_once_failed_to_load_is_tried_again` |

**Cost.** An atomic load for each request, not measured. New handshakes after each change of token.
