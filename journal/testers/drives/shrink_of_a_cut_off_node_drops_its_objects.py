"""A node that is cut off from its pool during a shrink drops its last copies, beside a node with plenty of room.

Promise: a resize gives up a replica only once another node has said it has one, or none can take it. A cut-off node keeps its objects.
Trigger: the node is cut off from the meta servers and the other nodes for 25 s, as the resize begins. The operator reaches them all.
With --control the cut lasts 8 s.
Cause: once the node has been silent for a lease, Shard::CallAbout answers MOVE and SHED with MISS. ResizeOperation::Move takes
that to mean that the object is gone, and goes on to the pass that evicts.
"""

from lab import *

SIZE, COUNT = 256 * KiB, 400


def case(lab):
    host, other = lab.other_host(1), lab.other_host(2)
    lab.server_flags["insecure"] = True
    lab.start_metas(host="10.0.2.1", replicas=1)
    a = lab.node("128MiB", prefix=host, listen="10.0.1.2:7410", http="10.0.1.2:7510")
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", COUNT, SIZE)
    b = lab.node("512MiB", prefix=other, listen="10.0.2.2:7410", http="10.0.2.2:7510")
    lab.ready()
    time.sleep(3)
    route = lambda verb: subprocess.run([*host, "ip", "route", verb, "blackhole", "10.0.2.0/24"], check=True)
    route("add")
    (mend := threading.Timer(8 if CONTROL else 25, route, ["del"])).start()
    result = lab.command("resize", a.address, "48MiB", "--timeout", 90)
    say("exit", result.returncode, result.stdout, result.stderr)
    mend.join()
    lab.ready()
    time.sleep(3)
    seen = read_all(pool, keys, SIZE)
    return seen != {"ok": COUNT}, f"{seen}, while the other node uses {b.metric('used_bytes') >> 20} of 512 MiB"


main(case)
