# A match raised for a prompt of over 65,536 objects

**How it showed.** A tester saved 66,000 blocks one to an object. `match` and `save` then raised `ValueError`, where a match should come up short at
worst.

**The cause.** All the guessed keys went in one stat, which may name only 65,536.

**The fix.** It asks for that many at a time.

**The test.** `test_a_chat_of_more_objects_than_one_call_may_name_is_looked_up_in_several`, with a lower limit, fails without the cut. The tester's
script now shows no harm.

**The cost.** None.
