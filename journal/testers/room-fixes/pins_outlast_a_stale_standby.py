"""A standby that missed a pin takes over. Does it end that pin, since its mirror says that an earlier one was ended?

Promise: pins outlast takeovers (P3, G20).
Trigger: the keys had an earlier pin that was ended. One meta server is paused for a second, the keys are pinned again, and the
other server is killed. With --control there was no earlier pin. With --refused the earlier pin was refused, and not ended.
It holds: such a takeover is cold, so the stale mirror is not used.
"""

from common import *

SIZE = 64 * KiB


def case(lab):
    lab.start_metas(replicas=2)
    for _ in range(3):
        lab.node("64MiB")
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", 100, SIZE)
    if "--refused" in sys.argv:
        others = fill(pool, "other", 600, SIZE)
        pool.pin(others, 3600)
        say("earlier pins:", tally(pool.pin(keys, 3600)))
        pool.pin(others, 0)
    elif not CONTROL:
        need(tally(pool.pin(keys, 3600) + pool.pin(keys, 0)) == {"True": 200}, "the earlier pins failed")
    time.sleep(3)
    standby, owner = lab.metas
    standby.child.send_signal(signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor(100) as threads:  # Those of the paused server time out.
        def pin(key):
            time.sleep(random.random() * 0.3)
            return pool.pin([key], 3600, timeout=1.2)[0]
        outcomes = list(threads.map(pin, keys))
    owner.stop(signal.SIGKILL)
    standby.child.send_signal(signal.SIGCONT)
    acknowledged = [key for key, outcome in zip(keys, outcomes) if outcome is True]
    say("pins:", tally(outcomes))
    need(acknowledged, "no pin was acknowledged")
    time.sleep(10)
    left = pinned(pool, acknowledged)
    fill(pool, "later", 5000, SIZE)
    gone = missing(pool, acknowledged)
    return left < len(acknowledged), f"of {len(acknowledged)} acknowledged pins {left} are left, and {len(gone)} objects were then evicted"


main(case)
