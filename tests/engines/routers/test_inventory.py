"""What routers are told of a node's objects, and how much is remembered for that."""

import contextlib
import logging
import random
import threading

import pytest

from local_pool import PATIENCE, LocalPool, eventually
from rangewell import kv
from rangewell.kv.residency import Inventory, Residency
from rangewell.kv.settings import Settings


def inventory_and_told(max_bytes: int = 1 << 20) -> tuple[Inventory[int], set[int]]:
    told: set[int] = set()

    def publish(stored: bool, blocks: list[int]) -> None:
        assert all((block in told) != stored for block in blocks)
        told.symmetric_difference_update(blocks)

    return Inventory(publish, max_bytes), told


def described(blocks: set[int]) -> dict[bytes, int]:
    return {b"%d" % block: block for block in blocks}


def test_a_block_counts_while_any_near_object_has_it() -> None:
    (inventory, told), draw = inventory_and_told(), random.Random(0)
    objects: dict[str, tuple[str, set[int], bool]] = {}
    for _ in range(3000):
        key, version, near = draw.choice("abc"), draw.choice("1112"), draw.random() < 0.7
        known_version, known, _ = objects.pop(key, ("", set(), False))
        known = known if known_version == version else set()
        match draw.choice(["used", "used", "found", "gone"]):
            case "used":
                blocks = set(draw.sample(range(12), 3))
                inventory.used(key, version, described(blocks), near)
                objects[key] = version, known | blocks, near
            case "found":
                inventory.found(key, version, near)
                objects[key] = version, known, near
            case "gone":
                inventory.gone(key)
                inventory.repeat()
        assert told == {block for _, blocks, near in objects.values() if near for block in blocks}


def test_past_its_bound_it_withdraws_and_forgets_what_was_used_longest_ago() -> None:
    inventory, told = inventory_and_told(10_000)
    for block in range(1, 1000):
        inventory.used(str(block), "1", described({block}), True)
        inventory.used("0", "1", described({0}), True)
    assert {0, 999} < told == set(map(int, inventory.keys()))
    assert len(told) < 20


@pytest.mark.parametrize(("local_node", "near"), [("", True), ("127.0.0.1", True), ("127.0.0.2", False)])
def test_a_hosts_own_nodes_are_near_until_the_engine_leaves_the_pool(
    cluster: LocalPool, local_node: str, near: bool
) -> None:
    layout, prompt = kv.Layout("model", "uint8", 1, 1, 2), kv.Prompt.from_tokens(range(4), 2)
    with cluster.connect() as pool:
        kv.PrefixCache(pool, layout).save(prompt, kv.Tensors([bytes(4)]))
    told: list[tuple[bool, list[int]]] = []
    settings = Settings(cluster.address, match_timeout=PATIENCE)
    residency = Residency(settings, local_node, layout, lambda *news: told.append(news), logging.getLogger())
    with contextlib.closing(residency):
        second_began = threading.Event()
        residency.used(prompt, lambda: [1, 2])
        residency.used(prompt, lambda: second_began.set() or [1, 2])
        assert second_began.wait(PATIENCE)
        residency.withdraw()
        eventually(lambda: told == ([(True, [1, 2]), (False, [1, 2])] if near else []))
