# The tests of damaged state raced a save of their own

**How it showed.** `test_damaged_state_would_change_the_tokens`, in both of its files, failed now and then at the put that
writes the damaged object. A review of `d553a18` found why.

**Cause.** The test learned a key by sending its prompt again, and waited only for that request's match. The request's save
could then fall between the test's remove and its put, and rightly fill the hole.

**Fix.** `Site.last_key` waits until that save has ended, and checks that it stored nothing. No assertion was loosened.

**Test.** The review's script, which widens the gap to 2 s, failed both tests before, and passes both now.

**Cost.** None: only tests changed.
