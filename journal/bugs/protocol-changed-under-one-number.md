# The protocol changed while its number stayed 6

**How it showed.** A tester started a meta server of `5a6b1ef` in a later pool. Nobody refused it, and half the reads failed.

**The cause.** Later fixes changed the messages, and did not raise the number.

**The fix.** It is 7. The tests of peers with another number cover the refusal; none notices a change that forgets to raise it.

**The cost.** All servers and clients must be upgraded together.
