# A node that woke from a long pause forgot a healthy meta server

**Found by** a tester. Nodes that were given one server's address were paused for over 60 s, and that server was killed meanwhile. On waking, some forgot the
survivor and never rejoined, so their objects were misses.

**Cause.** A node forgot a server that nobody had named for 60 s by its own clock, which ran on through the pause.

**Fix.** It forgets one only when a list of servers that came over 60 s after the last mention still lacks it.

**Test.** The story `ANodeThatWakesFromALongPauseStillKnowsTheServersThatItLearnedOf` failed on 8 of 8 seeds before. The tester's script, run once afterwards, saw no miss.

**Cost.** None.
