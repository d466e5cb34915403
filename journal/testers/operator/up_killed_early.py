"""`up --detach` is killed while its pool starts. The servers run on, `down` says that there is no pool, and `up` refuses the folder.

Promise: `up` resumes a crashed pool, and `down` stops the pool (docs/clients.md, docs/disks.md).
With --control it is killed only once it has written cluster.json.
Cause: src/cli/commands/local_pool.cc writes cluster.json only once the pool serves, and detached children do not die with it.
"""

from lab import *


def mine(folder):
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if os.readlink(f"/proc/{pid}/fd/2").startswith(folder + "/"):
                found.append(int(pid))
        except OSError:
            pass
    return found


def case(lab):
    folder = f"{lab.dir}/pool"
    lab.cleanups.append(lambda: [os.kill(pid, signal.SIGKILL) for pid in mine(folder)])
    command = ["up", "--detach", "--dir", folder, "--memory", "64MiB"]
    up = Process(lab, "up", [PROGRAM, *command]).start()
    while not os.path.exists(f"{folder}/cluster.json" if CONTROL else f"{folder}/node-2.log"):
        if not up.running() and up.child.returncode:
            raise NotReached(up.text())
        time.sleep(0.001)
    up.kill()
    if os.path.exists(f"{folder}/cluster.json") != CONTROL:
        raise NotReached("it was too quick")
    time.sleep(2)
    lab.run("down", "--dir", folder, show=True)
    left = len(mine(folder))
    again = lab.run(*command, show=True)
    return left > 0 or again.returncode != 0, f"{left} processes outlive `down`; the next `up` exits with {again.returncode}"


main(case)
