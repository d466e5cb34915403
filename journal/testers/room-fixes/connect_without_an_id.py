"""Connects without a pool id while one of three meta servers is paused, killed or stopped, also after the others have restarted.

Promise: a client connects if each address answers, or is known to the others (C1, F14). With --control no server fails.
"""

from common import *


def case(lab):
    lab.start_metas(count=3, replicas=1)
    lab.node("32MiB")
    lab.ready()
    failures = []

    def look(when, seconds):
        outcomes, end = [], time.monotonic() + seconds
        while time.monotonic() < end:
            try:
                rangewell.connect(lab.address, timeout=3).close()
                outcomes.append(True)
            except rangewell.Error as error:
                outcomes.append(error)
                failures.append(f"{when}: {error}")
            time.sleep(0.1)
        say(when, tally(outcomes))

    first, *others = lab.metas
    if not CONTROL:
        first.child.send_signal(signal.SIGSTOP)
        look("paused", 5)
        first.stop(signal.SIGKILL)
        look("killed", 2)
        first.start()
        look("restarted", 4)
        first.stop()
        look("stopped", 3)
        for other in others:
            other.stop()
            other.start()
            look("another restarted", 4)
    look("at the end", 15)
    return bool(failures), f"{len(failures)} failures {failures[:1] + failures[-1:]}"


main(case)
