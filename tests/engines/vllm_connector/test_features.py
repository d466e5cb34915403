"""Ways to run real vLLM that change which state it keeps, or where. Each case covers several at once."""

import dataclasses
import json

import pytest

from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.support import damage, random_tokens
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE, VllmServer
from local_pool import PATIENCE, eventually
from rangewell.prompts.bodies import Body
from rangewell.prompts.calls import Calls

pytestmark = pytest.mark.timeout(900)


@dataclasses.dataclass
class Case:
    release: str
    model: str
    hit_bytes: int  # For 896 tokens, by all workers.
    options: tuple[list[str], list[str]] = ([], [])  # Of the two engines.
    settings: dict[str, object] = dataclasses.field(default_factory=dict)
    drafts: dict[str, object] | None = None


NGRAM = {"method": "ngram", "prompt_lookup_min": 1, "prompt_lookup_max": 2}
# A token takes 512 bytes for each head of a layer.
LLAMA4_BYTES = (896 + 3 * (896 - 512)) * 2 * 512
CASES = {
    "llama4-ngram": Case(CPU_RELEASE, "llama4", LLAMA4_BYTES, drafts=NGRAM),
    "eagle": Case(
        NEWEST_RELEASE,
        "llama",
        5 * 896 * 4 * 512,
        ([], ["--max-num-inflight-kv-loads=2"]),
        drafts={"method": "eagle", "model": "eagle"},
    ),
    # Only its second stage has a layer with full attention.
    "pipeline": Case(NEWEST_RELEASE, "llama4", LLAMA4_BYTES, (["-pp=2"], ["-pp=2"])),
    "tensor-sizes": Case(CPU_RELEASE, "llama", 4 * 896 * 4 * 512, (["-tp=2"], []), {"shared_tp_size": 4}),
}


@pytest.mark.parametrize(
    "case", CASES.values(), ids=[f"{name}-{case.release}" for name, case in CASES.items()]
)
def test_each_engine_hits_the_other_with_the_same_tokens_and_damage_changes_them(
    case, model, cluster, tmp_path
):
    if case.release == "0.33" and case.drafts:
        pytest.skip("the connector refuses a draft model there")
    settings = {"pool": cluster.address, "always_load": True, **SETTINGS, **case.settings}
    drafts = case.drafts and {"num_speculative_tokens": 2, **case.drafts}
    if drafts and "model" in drafts:
        drafts["model"] = str(model(drafts["model"]))
    common = ["--max-num-seqs=4", *([f"--speculative-config={json.dumps(drafts)}"] if drafts else [])]
    servers = [
        VllmServer(
            *(case.release, model(case.model), tmp_path / f"{index}.log", settings, *common, *options),
            interpreted=True,
        )
        for index, options in enumerate(case.options)
    ]
    with running(*servers), cluster.connect() as pool:
        for seed, (writer, reader) in enumerate([servers, servers[::-1]]):
            prompt = random_tokens(seed, 890)
            answer = writer.submit(prompt, max_tokens=20).tokens
            writer.empty_own_cache()  # So its saves have ended.

            turn = prompt + answer[:10]  # Its last block was filled by decoding.
            (served,) = {
                each["id"] for each in eventually(lambda: Calls(pool, PATIENCE).models(Body())["data"])
            }
            assert Calls(pool, PATIENCE).match(Body(served, turn))["tokens"] == 896
            hit = reader.submit(turn, max_tokens=10)
            assert (hit.tokens, set(hit.loaded())) == (answer[10:], {896})
            reader.empty_own_cache()
            assert reader.metric("rangewell_loaded_bytes_total") == case.hit_bytes
            assert bool(reader.metric("spec_decode_num_draft_tokens_total")) == bool(drafts)

            damage(pool, hit.logged(r"matched \d+ tokens, ending in (\S+),")[0])
            damaged = reader.submit(turn, max_tokens=10)
            assert set(damaged.loaded()) == {896}
            assert damaged.tokens != hit.tokens
