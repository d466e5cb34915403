# A client forgot the meta servers that restarted

**Found by** a tester of the operator's tools, a model. A client's first server was retired and the rest were restarted. All its puts and stats still failed 70 s later.

**Cause.** A client knew only its seeds and the present map's members. The last server to stop publishes a map without any.

**Fix.** It remembers the last 16 addresses that left the map, and asks them while no member answers. Keeping only the last map's members would not do: the one that returns may have left earlier. Another pool at such an address is judged like any other stranger.

**Test.** `test_a_client_finds_a_server_that_it_saw_leave`.

**Cost.** During an outage the round of servers is longer.
