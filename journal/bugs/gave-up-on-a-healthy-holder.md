# A read gave up on an intact replica

A review of `d553a18` found three ways.

| How it showed | The cause | The fix |
| --- | --- | --- |
| One bit flipped on the way gave *corrupt* | A source that had failed a check was never asked again | It is asked again, like any other that failed. If the damage is in its memory it has dropped the replica by then, and the read says *corrupt* as before |
| The eighth reset ended a long read that got further each time | Nothing cleared the count of failures | Any verified byte does |
| A damaged TLS handshake gave *denied* | Every failed handshake did | For a dialer, only a certificate that is not accepted or a peer without TLS does. [Greetings have a checksum](damaged-requests.md) |

**What failed.** Asking just once more was not enough: two chunks that were in flight together could both be damaged.

**The tests.** `test_a_read_that_gets_further_each_time_does_not_give_up` and `test_a_damaged_tls_handshake_is_not_a_denial`, which failed before.

**The cost.** *Corrupt* takes a few more round trips, and peers that share no cipher are *unavailable* and not *denied*.
