"""How evenly nodes of different sizes fill, and what share of the writes empty nodes draw when they join."""

import argparse
import time

from harness import PAGE, fill, put_small, report, running_pool

MIB = 1 << 20


def add_nodes(cluster, count: int, memory: int) -> None:
    for _ in range(count):
        cluster.add_node(f"node:{len(cluster.names('node'))}", memory=memory)
    cluster.await_ready()


def nodes_of(client) -> dict[str, dict]:
    time.sleep(2)  # Nodes report once a second.
    return {node["address"]: node for node in client.status(timeout=10)["nodes"]}


def different_sizes() -> None:
    with running_pool(nodes=4, metas=4, memory=8 * MIB) as cluster, cluster.connect() as client:
        for size in (16, 32, 64):
            add_nodes(cluster, 4, size * MIB)
        capacity = 4 * 120 * MIB // PAGE // 2
        for quarter in range(1, 7):
            put_small(cluster.address, str(quarter), capacity // 4, rate=2500)
            nodes = nodes_of(client).values()
            fills = {
                size: sorted(node["used"] / node["memory"] for node in nodes if node["memory"] == size * MIB)
                for size in (8, 16, 32, 64)
            }
            report(
                written=quarter / 4,
                **{f"{size}MiB": f"{of[0]:.1%}-{of[-1]:.1%}" for size, of in fills.items()},
            )


def joining(old: int, new: int) -> None:
    memory = 2 * MIB
    with running_pool(nodes=old, metas=4, memory=memory) as cluster, cluster.connect() as client:
        fill(cluster, "old", old * memory // PAGE * 6 // 10, writers=1)
        before = nodes_of(client)
        add_nodes(cluster, new, memory)
        # Few enough that the new nodes stay far from full, which is when they attract most.
        put_small(cluster.address, "new", new * memory // PAGE // 4, rate=2500)
        written = [
            node["bytes_written"] - before.get(address, {"bytes_written": 0})["bytes_written"]
            for address, node in nodes_of(client).items()
        ]
        to_new = sum(
            node["bytes_written"] for address, node in nodes_of(client).items() if address not in before
        )
        report(
            full_nodes=old,
            empty_nodes=new,
            share_of_memory=new / (old + new),
            share_of_writes=to_new / sum(written),
            busiest_over_mean=max(written) * len(written) / sum(written),
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--full", type=int, default=500, help="nodes that are there first")
    parser.add_argument("--empty", type=int, default=100, help="nodes that join")
    options = parser.parse_args()
    different_sizes()
    joining(options.full, options.empty)
