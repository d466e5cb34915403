"""A node that is paused for 17 s during a shrink drops its last copies as it wakes, beside an empty node.

Promise: a resize gives up a replica only once another node has said it has one, or none can take it. A paused node keeps its objects.
Trigger: SIGSTOP during the first copy, or with --restart a restart with kept memory that takes as long. With --control it lasts 8 s.
--pause=SECONDS gives another length.
Cause: as in shrink_of_a_cut_off_node_drops_its_objects.py. The node answers the remaining steps before it has reported to the owners.
"""

from lab import *

SIZE, COUNT, RESTART = 12 * MiB, 18, "--restart" in sys.argv


def case(lab):
    lab.start_metas(replicas=1)
    lab.start_custodian()
    a = lab.node("256MiB")
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", COUNT, SIZE)
    b = lab.node("512MiB")
    lab.ready()
    time.sleep(3)

    def pause():
        while b.metric("used_bytes") < SIZE:
            pass
        a.stop() if RESTART else a.child.send_signal(signal.SIGSTOP)
        time.sleep(8 if CONTROL else float(option("pause", 17)))
        a.start() if RESTART else a.child.send_signal(signal.SIGCONT)

    (fault := threading.Thread(target=pause, daemon=True)).start()
    result = lab.command("resize", a.address, "64MiB", "--timeout", 90)
    say("exit", result.returncode, result.stdout, result.stderr)
    fault.join(60)
    lab.ready()
    time.sleep(3)
    seen = read_all(pool, keys, SIZE)
    return seen != {"ok": COUNT}, f"{seen}, while the other node uses {b.metric('used_bytes') >> 20} of 512 MiB"


main(case)
