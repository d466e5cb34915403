"""An open bug: journal/bugs/sglang-matches-queue.md."""

import contextlib
import time
from pathlib import Path

import pytest

from cluster.proxy import put_behind_proxy
from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.sglang_server import SglangServer
from engines.harness.support import random_tokens
from known.harm import known_issue, promise
from local_pool import LocalPool

pytestmark = pytest.mark.timeout(900)

PROMPTS, DELAY = 48, 0.4  # Each match is far within `match_timeout`, and all together are far beyond it.


def delayed(data: bytes) -> bytes:
    time.sleep(DELAY)
    return data


@pytest.fixture
def burst_seconds(llama: Path, tmp_path: Path) -> float:
    """How long a burst of new prompts takes with a slow meta server."""
    with contextlib.ExitStack() as stack:
        pool = LocalPool(tmp_path / "pool", nodes=1, metas=1, replicas=1)
        stack.callback(pool.stop)
        proxy = put_behind_proxy(pool, "meta:0")
        engine = SglangServer(
            llama, tmp_path / "engine", {"pool": pool.address, **SETTINGS}, "--max-total-tokens=32768"
        )
        stack.enter_context(running(engine))
        engine.submit(random_tokens("warm", 320)).wait_until_saved(320)
        prompts = [random_tokens(f"slow {i}", 280) for i in range(PROMPTS)]
        proxy.down, began = delayed, time.monotonic()
        engine.post("/generate", input_ids=prompts, sampling_params={"max_new_tokens": 1}).raise_for_status()
        return time.monotonic() - began


@known_issue()
def test_a_request_does_not_wait_for_the_slow_matches_of_all_those_ahead(burst_seconds: float) -> None:
    promise(burst_seconds < 2 * SETTINGS["match_timeout"], f"the burst took {burst_seconds:.1f} s")
