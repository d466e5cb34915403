"""Where the connector's threads run, in real vLLM that binds the model to some of its cores."""

import os
from pathlib import Path

import pytest

from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.support import random_tokens
from engines.harness.vllm_server import CPU_RELEASE, WORKER_APART, VllmServer
from local_pool import LocalPool


@pytest.mark.timeout(900)
def test_transfers_are_not_confined_to_the_models_core(
    llama: Path, cluster: LocalPool, tmp_path: Path
) -> None:
    cores = frozenset(os.sched_getaffinity(0))
    settings, bound = {"pool": cluster.address, **SETTINGS}, {"VLLM_CPU_OMP_THREADS_BIND": str(min(cores))}
    with running(
        VllmServer(CPU_RELEASE, llama, tmp_path / "log", settings, WORKER_APART, variables=bound)
    ) as (server,):
        assert server.submit(random_tokens("cores", 200)).saved() == [128]
        assert frozenset([min(cores)]) in server.cores_of("")
        assert server.cores_of("rw-") == {cores}
