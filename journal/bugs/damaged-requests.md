# One flipped bit in a request read the wrong bytes

**How it showed.** A review of `d553a18` flipped one bit of a read's offset on its way to the node, and the read succeeded with the
zeros that lay at the other offset. One bit of a lookup's key gave another object. Our test then showed that a remove took the wrong object too.

**The cause.** Only an answer's body had checksums. A damaged request is usually a valid request for something else.

**The fix.** Every frame has a CRC32C of its message, and another of its own header, so that nobody waits for the rest of a damaged length.
A frame that is refused is checked as it is skipped, so damage is not reported as *denied* or *invalid*. The header of a read's answer and
each greeting have one too. Damage closes the connection, and the call goes on as after any broken connection.

**The tests.** `tests/cluster/test_damage_on_the_way.py`. All seven failed before.

**The cost.** The protocol's version is now 4, so an upgrade needs a new pool. A frame is 8 bytes longer, and an answer's header and a greeting 4.
