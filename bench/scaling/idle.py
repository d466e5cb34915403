"""What a node, a meta server and a client cost while nothing happens, and when idle connections close."""

import argparse
import os
import time

from harness import SMALL, cpu_seconds, descriptors, memory_mb, pids, report, running_pool

import rangewell

WATCH_SECONDS = 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--metas", type=int, default=16)
    parser.add_argument("--memory", default="8GiB", help="of a node; only what is used is taken")
    options = parser.parse_args()
    with running_pool(**vars(options), ledger="etcd") as cluster:
        me = os.getpid()
        roles = {role: pids(cluster, role) for role in ("node", "meta", "etcd")}
        time.sleep(5)
        for role in roles:
            report(
                role=role,
                resident_mb=memory_mb(roles[role]) / len(roles[role]),
                private_mb=memory_mb(roles[role], "RssAnon") / len(roles[role]),
            )

        unconnected = descriptors(me)
        client = rangewell.connect(cluster.address)
        report(client_descriptors="connected", count=descriptors(me) - unconnected)
        for number in range(10 * options.nodes):
            client.put(str(number), SMALL)
            client.read(str(number))
        last_call = time.monotonic()
        report(client_descriptors="after using every node", count=descriptors(me) - unconnected)

        roles["client"] = [me]
        before = {role: cpu_seconds(roles[role]) for role in roles}
        time.sleep(WATCH_SECONDS)
        for role in reversed(roles):  # The client first, since it is this process that does the counting.
            used = cpu_seconds(roles[role]) - before[role]
            report(role=role, percent_of_a_core=100 * used / WATCH_SECONDS / len(roles[role]))
        for seconds in (63, 125):
            time.sleep(last_call + seconds - time.monotonic())
            report(
                idle_s=seconds,
                client_descriptors=descriptors(me) - unconnected,
                node_descriptors=descriptors(roles["node"][0]),
                meta_descriptors=descriptors(roles["meta"][0]),
            )
        assert client.read("0") == SMALL
        client.close()


if __name__ == "__main__":
    main()
