# `rangewell down` stopped another pool's nodes

`down` finds a pool's processes by their command lines, since they may have been restarted. A default pool's nodes had nothing of their folder in theirs.
So when one pool had died and another had taken its ports, `up` said that the first was still running, and `down` emptied the second.

Each `up` now makes a random name, which is its nodes' `--custodian` and its meta servers' `--domain`. Those shared one domain before too.
`test_down_of_a_dead_pool_spares_the_one_that_has_taken_its_ports` covers it.
