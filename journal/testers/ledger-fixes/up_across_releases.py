"""A pool from `up`, with disks, is resumed by the new program, by the old one, and by the new one again. Each turn removes some keys.

The old `up` may refuse, but must neither serve a removed object nor cost any other. --crash kills the servers between the turns,
and --etcd uses etcd. With --control the old program has no second turn. It needs OLD_RANGEWELL, of 9042ab2a.
"""

from lab import *


def case(lab):
    folder, expected, wrong = f"{lab.dir}/pool", {}, []

    def end(number):
        cluster = json.load(open(f"{folder}/cluster.json"))
        for role in "node", "meta", "etcd", "custodian":
            pids = [each["pid"] for each in [*cluster["processes"], cluster["custodian"]] if each["name"].startswith(role)]
            ours = lambda pid: os.path.exists(f"/proc/{pid}/cwd") and open(f"/proc/{pid}/cmdline").read() != ""
            for pid in filter(ours, pids):
                os.kill(pid, number if role != "etcd" else signal.SIGTERM)
            wait(lambda: not any(map(ours, pids)), "their ends")

    lab.cleanups.append(lambda: lab.run("down", "--dir", folder))
    for turn, lab.program in enumerate([OLD, PROGRAM, PROGRAM if CONTROL else OLD, PROGRAM]):
        flags = ["--memory", "16MiB", "--disk-size", "128MiB", "--ledger", "etcd" if "--etcd" in sys.argv else "sqlite"]
        done = lab.run("up", "--detach", "--dir", folder, *flags, show=True)
        if done.returncode == 0:
            pool = rangewell.connect(json.load(open(f"{folder}/cluster.json"))["address"], timeout=30)
            if turn == 0:
                expected = dict(list(fill(pool, 320, size=300_000, pause=0.02).items())[:80])
            say(counts := tally(pool, expected, 15))
            wrong += [] if counts == {"right": 80} else [(turn, counts)]
            remove(pool, expected, list(expected)[turn::10])
            time.sleep(7 if turn == 0 else 0)
        elif lab.program == PROGRAM:
            wrong.append((turn, f"up exits with {done.returncode}"))
        if turn < 3:
            end(signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM)
    return bool(wrong), wrong


main(case)
