"""A full drive stalls under puts, is held, and answers again. Counts the held replicas that never come back.

Promise: a silent drive loses no object (D8). With --control the drive has room.
"""

from common import *

SIZES = [5000, 40_000, 200_000, 200_000, 700_000]


def case(lab):
    lab.start_metas(replicas=1)
    drives = [lab.drive() for _ in range(4)]
    nodes = [lab.node("48MiB", **lab.disks("400MiB" if CONTROL else "24MiB", *drives[i : i + 2])) for i in (0, 2)]
    lab.ready()
    pool, chance, keys = lab.connect(), random.Random(1), []

    def step():
        keys.append(key := f"k{len(keys)}")
        pool.put(key, data(key, chance.choice(SIZES)), timeout=1)
        time.sleep(0.004)

    writer = lab.background(step)
    until(lambda: len(keys) > 1200, "too few puts")
    fault = "stall"
    for drive in drives[::2]:
        drive.fault(read=fault, write=fault, open=fault)
    time.sleep(2)
    lab.stop.set()
    writer.join()
    for key in keys[-800:-300:4]:  # Only a read shows that a drive is silent.
        read_all(pool, [key], 0, timeout=0.03)
    until(lambda: lab.total("disk_held_drives") > 0, "no drive is held", 25)
    time.sleep(3)
    for drive in drives:
        drive.fault()
    until(lambda: lab.total("disk_held_drives") == 0, "a drive stays held")
    time.sleep(5)
    events = [event for node in nodes for event in node.events()]
    held = [event["key"].split("/", 1)[-1] for event in events if event["event"] == "held"]
    last = {event["key"].split("/", 1)[-1]: event["event"] for event in events}
    gone = missing(pool, held)
    say([(key, held.index(key), last[key]) for key in gone], "oldest:", sorted(held, key=lambda key: int(key[1:]))[:8])
    return any(last[key] == "held" for key in gone), f"{len(gone)} of {len(held)} held replicas are misses"


main(case)
