"""State beside full attention's, in real SGLang: sliding windows, recurrent layers and drafts."""

from collections.abc import Callable
from pathlib import Path

import pytest

from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.sglang_server import SglangServer
from engines.harness.support import damage, random_tokens
from engines.sglang_backend.test_servers import Site
from local_pool import LocalPool

# Recurrent layers are interpreted, so their prompts are short. SGLang keeps such a state every 64 tokens.
KINDS = {"gemma3-tied": (640, []), "qwen3-next-least": (64, ["--dtype=float16", "--max-mamba-cache-size=32"])}


@pytest.mark.timeout(900)
@pytest.mark.parametrize("kind", KINDS)
def test_a_second_engine_hits_and_a_damaged_tail_would_show_and_a_lost_one_is_computed(
    kind: str, model: Callable[[str], Path], cluster: LocalPool, tmp_path: Path
) -> None:
    tokens, options = KINDS[kind]
    settings = {"pool": cluster.address, "prefetch_threshold": 16, **SETTINGS}
    servers = [SglangServer(model(kind), tmp_path / name, settings, *options) for name in ("first", "second")]
    brief = {"sampling_params": {"temperature": 0, "max_new_tokens": 8}}
    with cluster.connect() as pool, running(*servers):
        site = Site(cluster, pool, *servers)

        def second_engine(case: str, harm: Callable[[str], object]) -> tuple[int, bool]:
            """How many tokens it loads, and whether it agrees. `harm` gets the tail's last key."""
            prompt = random_tokens(case, tokens + 2)
            expected = site.first.submit(prompt, **brief).tokens
            site.first.empty_own_cache()  # So its saves have ended.
            with site.matched(prompt, **brief) as (generation, key):
                harm(key)
            return generation.loaded, generation.tokens == expected

        assert second_engine("hit", pool.stat) == (tokens, True)
        assert second_engine("damaged", lambda key: damage(pool, key)) == (tokens, False)
        loaded, agrees = second_engine("lost", pool.remove)
        assert loaded < tokens and agrees
        site.second.empty_own_cache()


@pytest.mark.timeout(900)
def test_an_engine_with_state_that_the_back_end_cannot_keep_does_not_start(
    llama: Path, tmp_path: Path
) -> None:
    drafts = f"""algorithm=STANDALONE draft-model-path={llama} draft-attention-backend=triton
        num-steps=1 eagle-topk=1 num-draft-tokens=2"""
    options = [f"--speculative-{each}" for each in drafts.split()]
    server = SglangServer(llama, tmp_path / "engine", {"pool": "127.0.0.1:1"}, *options)
    with pytest.raises(RuntimeError, match="does not support this model's 'draft' state"), running(server):
        pass
