"""A server's files fail it for a moment."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

import rangewell
from known.harm import known_issue, promise
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, TRANSIENT


@known_issue(certain=False)  # A stalled server may not look meanwhile.
def test_puts_resume_after_a_sqlite_ledger_could_not_be_looked_at(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    (ledger,) = (flag for flag in cluster.ledger_flags() if flag.startswith("--ledger="))
    path = Path(ledger.partition("sqlite:")[2])
    with cluster.connect() as pool:
        assert pool.put("before", b"x", timeout=PATIENCE)
        os.link(path, aside := path.with_name("aside"))
        (loop := path.with_name("loop")).symlink_to(path)
        loop.replace(path)  # `stat` now fails with ELOOP, which does not say that the file is gone.
        time.sleep(1)
        aside.replace(path)
        time.sleep(3)  # What the server had read before has then run out.
        try:
            pool.put("after", b"x", timeout=5)
        except TRANSIENT as error:
            promise(False, f"no put succeeds: {error}")


@known_issue(certain=False)  # It depends on which of the node's threads logs.
def test_a_node_serves_though_nobody_reads_its_log(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    cluster.kill("node:0")
    reader, writer = os.pipe()
    node = subprocess.Popen(cluster.processes["node:0"]["argv"], stderr=writer, env=NATIVE_ENVIRONMENT)
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        cluster.await_page("node:0", "/readyz")
        with cluster.connect() as pool:
            assert pool.put("before", b"x", timeout=PATIENCE)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(filler, b"\n")
        cluster.kill("meta:0")  # The node logs that.
        cluster.restart("meta:0")
        with cluster.connect() as pool:
            pool.read("before", timeout=10)
    except rangewell.Error as error:
        promise(False, f"its object cannot be read: {error}")
    finally:
        node.kill()
        node.wait()
        for descriptor in reader, writer, filler:
            os.close(descriptor)
