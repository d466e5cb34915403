"""After a power cut every process runs again, but one meta server has another address. Changes then wait for 2.2 hours.

The chart's meta servers advertise their hosts' addresses, so a pod that is rescheduled during the outage is this case.
guarantees.md states the wait, as the price of not trusting a new run at a voter's address. This shows it, and that `forget` ends it.
--control: it keeps its address. --term: every process gets SIGTERM, etcd first.
"""

import signal

from common import *

with Lab(nodes=4, metas=3, etcds=1, memory="64MiB") as lab:
    need(rangewell.connect(lab.address, "a", timeout=30).put("old", b"x", 10), "the put failed")
    everything, earlier = lab.etcds + lab.metas + lab.nodes, lab.listen("meta2")
    for name in everything:
        lab.signal(name, signal.SIGTERM if has("term") else signal.SIGKILL)
    for name in everything:
        lab.stop(name, signal.SIGTERM)
    lab.moved |= set() if CONTROL else {"meta2"}
    lab.address = ",".join(map(lab.listen, lab.metas))
    for name in everything:
        lab.start(name)
    pool, began = rangewell.connect(lab.address, "a", timeout=30), now()
    resumed = until(lambda: outcome(pool.put, "new", b"x", 2) in (True, False), 60)
    if not resumed:
        say(outcome(pool.put, "new", b"x", 2))
        say("forget exits", lab.command("forget", earlier, "--yes").returncode, "and then a put says", outcome(pool.put, "new", b"x", 30))
    finish(not resumed, f"puts resumed after {now() - began:.0f} s" if resumed else "no put succeeded in 60 s")
