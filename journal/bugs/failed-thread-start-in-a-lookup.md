# A thread that could not start might have ended the failover between etcd's members

**Who found it.** A tester, a model, by reading. Another model wrote this entry afterwards, from `e4433513`.

**How it showed.** No run is recorded.

**The cause.** `HostName::BeginLookup` starts a thread to resolve a member's name, and did not catch the exception if that failed.

**The fix.** It counts as a lookup that got no answer.

**The test.** `ALookupThatGetsNoThreadOnlyFindsNothing`. Whether it was seen to fail without the fix is not recorded.
