# With an etcd that took half a second, no meta server took over or joined

**Found by.** A tester of the meta servers, a model.

**How it showed.** At 0.6 s for each answer the pool said `serving`, and never got over a server's death. At 0.38 s no server could join.

**Cause.** A poll had one deadline of 1 s, and reading etcd's identity takes two or three calls in a row. A renewal takes one, so servers stayed confirmed while they could read nothing.

**Fix.** Each of those calls has the whole timeout. So a poll now fails only where a renewal would. It still counts as fresh only from when it began.

**Tests.** `EachCallThatTheIdentityTakesHasTheWholeTimeout`, and the tester's script in both forms.

**Cost.** None with an etcd that is down, since the first call fails as before. With a slow one a takeover takes some polls, and so about 10 s.
