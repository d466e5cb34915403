"""What every connector relies on for its engine to outlive the cache. tests/engines/ adds real vLLM."""

import dataclasses
import logging

import numpy as np

from local_pool import PATIENCE, TRANSIENT, contents, eventually
from rangewell import kv

LAYOUT = kv.Layout("model", "bfloat16", layers=8, bytes_per_token=4096, block_tokens=16)
MIB = 1 << 20


def state_of(size: int, seed: object) -> tuple[kv.Prompt, kv.Tensors]:
    prompt = kv.Prompt.from_hashes(range(size // LAYOUT.block_bytes), 16, tenant=repr(seed))
    return prompt, kv.Tensors([contents(size // LAYOUT.layers, (seed, i)) for i in range(LAYOUT.layers)])


def assert_held(cache: kv.PrefixCache, prompt: kv.Prompt, state: kv.Tensors) -> None:
    into = [bytearray(len(layer)) for layer in state.layers]
    assert (
        cache.load(cache.match(prompt, timeout=PATIENCE), kv.Tensors(into), timeout=PATIENCE) == prompt.tokens
    )
    assert into == state.layers


def test_a_prompt_that_is_larger_than_any_node_is_saved_in_pieces(start_pool):
    with start_pool(nodes=6, memory="32MiB", replicas=1).connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        prompt, state = state_of(36 * MIB, "long")
        assert cache.save(prompt, state, timeout=PATIENCE) == prompt.tokens
        assert_held(cache, prompt, state)


def test_saves_still_fit_after_the_nodes_are_replaced_by_smaller_ones(start_pool):
    cluster = start_pool(nodes=4, memory="256MiB", replicas=1)
    with cluster.connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        cache.save(*state_of(MIB, "before"), timeout=PATIENCE)
        nodes = cluster.names("node")
        cluster.kill(*nodes)
        for name in nodes:
            argv = cluster.processes[name]["argv"]
            argv[argv.index("--memory") + 1] = "16MiB"
        cluster.restart(*nodes)
        eventually(
            lambda: [n["memory"] <= 16 * MIB for n in pool.status(PATIENCE)["nodes"] if n["up"]] == [True] * 4
        )

        prompt, state = state_of(18 * MIB, "after")
        eventually(lambda: cache.save(prompt, state, timeout=PATIENCE), despite=TRANSIENT)
        assert_held(cache, prompt, state)


def test_a_pool_that_is_down_does_not_flood_the_log(start_pool, caplog):
    cluster = start_pool()
    with cluster.connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        cluster.kill(*cluster.processes)
        with caplog.at_level(logging.WARNING, "rangewell.kv"):
            for index in range(200):
                assert cache.match(kv.Prompt.from_hashes([index], 16), timeout=0.001).tokens == 0
    assert 1 <= len(caplog.records) <= 1 + PATIENCE / 10


def test_a_setting_that_came_back_from_a_json_cache_has_the_same_identity():
    from rangewell.kv import identity

    @dataclasses.dataclass(slots=True)
    class ModelInfo:
        methods: object

    assert identity.flatten(ModelInfo(("a",)), []) == identity.flatten(ModelInfo(["a"]), [])
    assert identity.flatten(ModelInfo(("a",)), []) != identity.flatten(ModelInfo(("b",)), [])


def test_a_setting_that_we_have_never_heard_of_is_part_of_the_identity():
    from rangewell.kv import identity

    class Quantizer:  # No dataclass, and no repr.
        def __init__(self, scales: np.ndarray) -> None:
            self.scales = scales
            self.owner = self

    @dataclasses.dataclass
    class Config:
        port: int = 1
        novel: object = None

    def name(config: Config) -> str:
        return identity.digest(identity.flatten(config, leave_out=["port"]))

    scales = np.zeros(5000)
    changed = scales.copy()
    changed[2500] = 1
    values = [
        None,
        0,
        "0",
        0.5,
        False,
        [],
        {},
        [0],
        {"a": 0},
        {"b": 0},
        {0},
        int,
        Quantizer(scales),
        Quantizer(changed),
    ]
    assert len({name(Config(novel=value)) for value in values}) == len(values)
    assert name(Config(port=2, novel=Quantizer(scales.copy()))) == name(Config(novel=Quantizer(scales)))
