"""Sends each request to the host that already holds most of its prompt, unless that one is overloaded.

    rangewell up --nodes 4 --detach
    python examples/route_requests.py

A router needs only `PrefixCache.locate`, which asks the meta servers and moves no state. Here every node of
the pool stands for a serving host, and a "host" computes zeros.
"""

import random
from collections.abc import Iterable

import rangewell
from rangewell import kv

LAYOUT = kv.Layout("example", "float16", layers=4, bytes_per_token=64, block_tokens=16)
OVERLOADED_FROM = 1.5  # Times the mean load.


class Router:
    def __init__(self, cache: kv.PrefixCache, hosts: Iterable[str]) -> None:
        self._cache = cache
        # The tokens that each host has had to compute. A real router would use the engines' queues.
        self.loads = dict.fromkeys(hosts, 0)

    def choose(self, prompt: kv.Prompt) -> tuple[str, int]:
        """Returns a host, and how many of the prompt's tokens it holds."""
        # Without `by_node` the keys are hosts, which is what a deployment with a node on each host wants.
        held = self._cache.locate(prompt, by_node=True)
        limit = OVERLOADED_FROM * sum(self.loads.values()) / len(self.loads)
        able = [host for host, load in self.loads.items() if load <= limit]
        host = max(able, key=lambda host: (held.get(host, 0), -self.loads[host]))
        return host, held.get(host, 0)


def serve(cache: kv.PrefixCache, prompt: kv.Prompt) -> int:
    """What the chosen host's engine does. Returns how many tokens it did not have to compute."""
    layers = [bytearray(prompt.tokens * LAYOUT.bytes_per_token) for _ in range(LAYOUT.layers)]
    match = cache.match(prompt)
    loaded = cache.load(match, kv.Tensors(layers))
    cache.save(prompt, kv.Tensors(layers), match=match)
    return loaded


def main() -> None:
    with rangewell.connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        hosts = [node["address"] for node in pool.status()["nodes"] if node["up"]]
        router = Router(cache, hosts)
        chats: list[list[int]] = [[] for _ in range(2 * len(hosts))]
        loaded = local = 0
        for turn in range(4):
            for number, chat in enumerate(chats):
                chat += random.choices(range(50_000), k=512 if turn == 0 else 64)
                prompt = kv.Prompt.from_tokens(chat, LAYOUT.block_tokens)
                host, held = router.choose(prompt)
                hit = serve(cache, prompt)
                router.loads[host] += prompt.tokens - hit
                loaded, local = loaded + hit, local + held
                print(f"chat {number}, turn {turn}: to {host}, which holds {held} of {prompt.tokens} tokens")
        print(f"{local} of the {loaded} tokens that were loaded lay on the chosen host")


if __name__ == "__main__":
    main()
