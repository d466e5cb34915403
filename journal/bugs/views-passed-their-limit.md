# Views that opened together passed the limit of 1,024

**Who found it.** A tester of the clients, a model.

**How it showed.** All of 1,500 concurrent views opened, each with a descriptor in the client and in the node. One after another, 476 were *busy*.

**Cause.** The check counted only the views that were already open.

**Fix.** A call reserves its place as it starts, and gives it back if it fails. A view that has been released no longer counts while its thread has yet to close it, so a program that keeps to the limit is not refused.
Checking again when the view arrives would not have limited the descriptors.

**Test.** `test_views_that_open_together_keep_to_the_limit`.
