"""Reads, puts and views through the memory of a node on this host, and what faults do to them."""

import asyncio
import collections
import contextlib
import os
import resource
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import rangewell
from local_pool import (
    BUILD,
    PATIENCE,
    LocalPool,
    contents,
    eventually,
    run_python,
    start_python,
    thread_states,
)

MIB = 1 << 20
RANGES = rangewell.strided(1000, 30_000, 100_000, 40)

# Reads "k" again and again, and ends with the first answer that is not its first contents.
READER = """
import sys, rangewell
with rangewell.connect(sys.argv[1], threads=1, timeout=60) as pool:
    info = pool.stat("k", 60)
    first = pool.read("k", timeout=60)
    into = bytearray(info.size)
    print("reading", flush=True)
    while True:
        try:
            pool.read("k", [(0, info.size)], into=into, timeout=float(sys.argv[2]), version=info.version)
        except rangewell.Timeout:
            continue
        except rangewell.Error as error:
            print(type(error).__name__, pool.counters()["failed_checks"])
            break
        assert into == first
"""


@pytest.fixture(autouse=True)
def sharing(monkeypatch):
    monkeypatch.delenv("RANGEWELL_SHARED_MEMORY", raising=False)


@pytest.fixture
def cluster(start_pool) -> LocalPool:
    return start_pool(nodes=1, replicas=1)


def metric(cluster: LocalPool, name: str) -> float:
    lines = cluster.get("node:0", "/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"rangewell_node_{name}"))


def used(cluster: LocalPool) -> float:
    return metric(cluster, "used_bytes")


def mapped_slabs() -> set[str]:
    """The inodes of those that this process maps."""
    lines = Path("/proc/self/maps").read_text().splitlines()
    return {line.split()[4] for line in lines if "rangewell-slab" in line}


def prefixes(data: bytes) -> bytes:
    return b"".join(data[1000 + i * 100_000 :][:30_000] for i in range(40))


def churn(client: rangewell.Pool) -> None:
    """Removes "k", writes it again, and then writes more than the node holds."""
    assert client.remove("k", PATIENCE)
    for key in ["k", *map(str, range(10))]:
        assert client.put(key, contents(8 * MIB, key + "again"), PATIENCE)


@contextlib.contextmanager
def reader_stopped_in_mid_read(cluster: LocalPool, timeout: float):
    def stop_it() -> bool:
        reader.send_signal(signal.SIGCONT)
        reads = metric(cluster, "read_wait_seconds_count")
        eventually(lambda: metric(cluster, "read_wait_seconds_count") > reads)
        reader.send_signal(signal.SIGSTOP)
        eventually(lambda: thread_states(reader.pid) == {"T"})
        cluster.get("node:0", "/healthz")  # Each of the node's threads has had a turn since.
        return metric(cluster, "reads_total") > metric(cluster, "read_wait_seconds_count")

    with start_python(READER, cluster.address, timeout) as reader:
        try:
            assert reader.stdout.readline() == "reading\n"
            eventually(stop_it)
            assert metric(cluster, 'shared_memory_bytes_total{direction="read"}') > 0
            yield reader
        finally:
            reader.kill()


def ending_of(reader) -> str:
    reader.send_signal(signal.SIGCONT)
    output = reader.communicate(timeout=PATIENCE)[0]
    assert reader.returncode == 0
    return output.strip()


@pytest.mark.parametrize("security", [{}, {"secure": True}, {"secure": True, "tls": True}], ids=str)
def test_bytes_pass_through_shared_memory_unless_it_is_turned_off(start_pool, security, monkeypatch):
    cluster, data = start_pool(nodes=1, replicas=1, **security), contents(5 * MIB, 1)
    for setting in "1", "0":
        monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", setting)
        with cluster.connect() as client:
            assert client.put(setting, data, PATIENCE)
            assert client.read(setting, RANGES, timeout=PATIENCE) == prefixes(data)
            counters = client.counters()
        if setting == "1":
            assert counters["shared_bytes_received"] >= len(prefixes(data))
            assert counters["shared_bytes_sent"] >= len(data) * 0.99
        else:
            assert counters["shared_bytes_received"] == counters["shared_bytes_sent"] == 0


@pytest.mark.parametrize("change", ["--sockets-only", "--advertise=localhost:PORT"])
def test_a_node_may_refuse_to_share_and_may_have_a_host_name(cluster, change):
    cluster.kill("node:0")
    node = cluster.processes["node:0"]
    node["argv"].append(change.replace("PORT", node["listen"].split(":")[1]))
    cluster.restart("node:0")
    with cluster.connect() as client:
        data = contents(MIB, 2)
        eventually(lambda: client.put("k", data, PATIENCE), despite=(rangewell.Unavailable,))
        assert client.read("k", timeout=PATIENCE) == data
        assert (client.counters()["shared_bytes_received"] > 0) == (change != "--sockets-only")


def test_a_client_that_may_not_map_the_memory_uses_sockets(start_pool):
    if "LD_PRELOAD" in os.environ:
        pytest.skip("a sanitizer needs the address space")
    cluster = start_pool(nodes=1, replicas=1, memory="4GiB")  # Its slabs have 256 MiB.
    code = """
import re, resource, sys, rangewell
with rangewell.connect(sys.argv[1], threads=1, timeout=60) as pool:
    pool.put("k", b"x" * 1_000_000, 60)
    size = int(re.search(r"VmSize:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
    resource.setrlimit(resource.RLIMIT_AS, (size + (200 << 20), resource.RLIM_INFINITY))
    print(pool.read("k", timeout=60) == b"x" * 1_000_000, pool.counters()["shared_bytes_received"])
"""
    assert run_python(code, cluster.address) == "True 0\n"


def test_a_busy_client_shares_memory_again_after_a_refused_mapping(start_pool):
    if "LD_PRELOAD" in os.environ:
        pytest.skip("a sanitizer needs the address space")
    cluster = start_pool(nodes=1, replicas=1, metas=1, memory="4GiB")
    code = """
import re, resource, sys, time, rangewell
with rangewell.connect(sys.argv[1], threads=1, timeout=60) as pool:
    pool.put("k", b"x" * 1_000_000, 60)
    size = int(re.search(r"VmSize:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
    resource.setrlimit(resource.RLIMIT_AS, (size + (200 << 20), resource.RLIM_INFINITY))
    reads = 0
    while reads < 100 and pool.read("k", timeout=60) and not pool.counters()["shared_bytes_received"]:
        resource.setrlimit(resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
        reads += 1
        time.sleep(0.5)
    print(0 < reads < 100)
"""
    assert run_python(code, cluster.address) == "True\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_a_client_may_be_another_user(start_pool):
    cluster = start_pool(nodes=1, replicas=1, metas=1, insecure=True)
    code = """
import os, sys, rangewell
os.setuid(65534)
with rangewell.connect(sys.argv[1], timeout=60) as pool:
    pool.put("k", b"x" * 1_000_000, 60)
    print(pool.read("k", timeout=60) == b"x" * 1_000_000, pool.counters()["shared_bytes_received"])
"""
    assert run_python(code, cluster.address) == "True 1000000\n"


def test_a_paused_reader_keeps_its_pages_through_a_rewrite_and_evictions(cluster):
    with cluster.connect() as client:
        client.put("k", contents(24 * MIB, 3), PATIENCE)
        with reader_stopped_in_mid_read(cluster, 4 * PATIENCE) as reader:
            churn(client)
            assert ending_of(reader) == "Miss 0"


def test_a_reader_that_is_paused_past_its_deadline_loses_its_pages_and_takes_nothing_from_them(cluster):
    with cluster.connect() as client:
        client.put("k", contents(24 * MIB, 4), PATIENCE)
        with reader_stopped_in_mid_read(cluster, 1.0) as reader:
            client.remove("k", PATIENCE)
            eventually(lambda: used(cluster) == 0)
            client.put("k", contents(60 * MIB, 5), PATIENCE)
            assert ending_of(reader).startswith("Miss")


def test_a_reader_that_is_killed_frees_its_pages(cluster):
    with cluster.connect() as client:
        client.put("k", contents(24 * MIB, 6), PATIENCE)
        with reader_stopped_in_mid_read(cluster, 4 * PATIENCE):
            client.remove("k", PATIENCE)
            assert used(cluster) >= 24 * MIB
        eventually(lambda: used(cluster) == 0)


def test_a_node_restarts_in_mid_read_and_clients_let_its_old_memory_go(cluster):
    others = mapped_slabs()
    with cluster.connect() as client:
        client.put("k", contents(24 * MIB, 7), PATIENCE)
        client.read("k", RANGES, timeout=PATIENCE)
        old = mapped_slabs() - others
        assert old
        with reader_stopped_in_mid_read(cluster, 4 * PATIENCE) as reader:
            cluster.kill("node:0")
            eventually(lambda: not mapped_slabs() & old)
            cluster.restart("node:0")
            cluster.await_ready()
            client.put("next", data := contents(24 * MIB, 8), PATIENCE)
            assert ending_of(reader) in ("Miss 0", "Unavailable 0")
        shared = client.counters()["shared_bytes_received"]
        assert client.read("next", RANGES, timeout=PATIENCE) == prefixes(data)
        assert client.counters()["shared_bytes_received"] > shared


# Has the first call that gives back a part of $SLAB print its size, and never return.
SLOW_UNMAPPING = """
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void Hold(void* address, size_t bytes) {
  const char* slab = getenv("SLAB");
  unsigned long begin, end;
  if (!slab || sscanf(slab, "%lx-%lx", &begin, &end) != 2) return;
  if ((unsigned long)address < begin || (unsigned long)address >= end) return;
  dprintf(1, "%zu\\n", bytes);
  for (;;) pause();
}
int munmap(void* address, size_t bytes) { return Hold(address, bytes), syscall(SYS_munmap, address, bytes); }
int madvise(void* address, size_t bytes, int advice) {
  return Hold(address, bytes), syscall(SYS_madvise, address, bytes, advice);
}
"""


@pytest.mark.skipif("san" in BUILD.name, reason="a sanitizer must see the calls that this replaces")
def test_calls_go_on_while_a_dead_nodes_memory_is_unmapped_in_small_steps(cluster, tmp_path):
    code = """
import os, sys, time, rangewell
pool = rangewell.connect(sys.argv[1], threads=1, timeout=60)
pool.read("k", timeout=60)
os.environ["SLAB"] = next(line for line in open("/proc/self/maps") if "rangewell-slab" in line)
print("mapped", flush=True)
while not os.path.exists(sys.argv[2]):
    time.sleep(0.01)
print(pool.stat_many(["absent"], 60), flush=True)
"""
    compile_it = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "slow.so"]
    subprocess.run(compile_it, input=SLOW_UNMAPPING, text=True, check=True)
    with cluster.connect() as client:
        client.put("k", contents(MIB, 14), PATIENCE)
    with start_python(
        code, cluster.address, tmp_path / "ask", LD_PRELOAD=str(tmp_path / "slow.so")
    ) as reader:
        try:
            assert reader.stdout.readline() == "mapped\n"
            cluster.kill("node:0")
            first_step = int(reader.stdout.readline())
            (tmp_path / "ask").touch()
            assert reader.communicate(timeout=PATIENCE / 2)[0] == "[None]\n"
            assert first_step <= 4 * MIB
        finally:
            reader.kill()


def test_a_view_outlasts_its_object_its_client_and_its_node(cluster):
    data = contents(8 * MIB, 9)
    with cluster.connect() as writer:
        writer.put("k", data, PATIENCE)
        with cluster.connect() as client:
            view = client.view("k", RANGES, timeout=PATIENCE)
            assert view.version == client.stat("k", PATIENCE).version
        churn(writer)
    assert metric(cluster, "views") == 1
    cluster.kill("node:0")
    assert b"".join(view.buffers()) == prefixes(data)
    assert all(buffer.readonly for buffer in view.buffers())
    for span in view.spans():
        assert 0 <= span.address - span.mapping.address <= span.mapping.size - span.length
    view.release()
    with pytest.raises(ValueError, match="released"):
        view.spans()


def test_a_view_frees_its_pages_when_released_or_when_its_process_dies(cluster):
    code = """
import sys, time, rangewell
view = rangewell.connect(sys.argv[1], timeout=60).view("k", [(0, 1)], timeout=60)
print("open", flush=True)
time.sleep(600)
"""
    with cluster.connect() as client:
        client.put("k", contents(8 * MIB, 10), PATIENCE)
        with client.view("k", RANGES, timeout=PATIENCE), start_python(code, cluster.address) as other:
            try:
                assert other.stdout.readline() == "open\n"
                client.remove("k", PATIENCE)
            finally:
                other.kill()
            eventually(lambda: metric(cluster, "views") == 1)
            assert used(cluster) >= 8 * MIB
        eventually(lambda: used(cluster) == 0)


@pytest.mark.parametrize("released", [False, True])
def test_an_array_keeps_the_view_that_it_was_made_from(cluster, released):
    data = contents(8 * MIB, 11)
    with cluster.connect() as client:
        client.put("k", data, PATIENCE)
        view = client.view("k", [(0, len(data))], timeout=PATIENCE)
        arrays = [np.frombuffer(buffer, np.uint8) for buffer in view.buffers()]
        if released:
            view.release()
        del view
        churn(client)
        unchanged = b"".join(arrays) == data
        assert unchanged
        del arrays
        eventually(lambda: metric(cluster, "views") == 0)


def test_a_span_keeps_its_view_until_that_is_released(cluster):
    with cluster.connect() as client:
        client.put("k", contents(8 * MIB, 12), PATIENCE)
        (span,) = client.view("k", [(0, 100)], timeout=PATIENCE).spans()
        churn(client)
        assert metric(cluster, "views") == 1
        with pytest.raises(TypeError):
            memoryview(span.mapping)  # It would show the bytes, and cannot keep the view.
        span.view.release()
        eventually(lambda: metric(cluster, "views") == 0)


def test_views_are_released_one_by_one_after_their_client_has_closed(cluster):
    others = mapped_slabs()
    with cluster.connect() as client:
        client.put("k", data := contents(8 * MIB, 13), PATIENCE)
        views = [client.view("k", RANGES, timeout=PATIENCE) for _ in range(3)]
        views.pop().release()  # Its client may close before it has told the node.
    views[0].release()
    eventually(lambda: metric(cluster, "views") == 1)
    assert b"".join(views[1].buffers()) == prefixes(data)
    assert views[1].spans()[0].mapping.retired
    views[1].release()
    eventually(lambda: metric(cluster, "views") == 0 and mapped_slabs() <= others)


def test_a_view_ends_with_its_process_even_if_a_forked_child_lives_on(cluster):
    code = """
import os, sys, time, rangewell
view = rangewell.connect(sys.argv[1], timeout=60).view("k", [(0, 1)], timeout=60)
if os.fork() == 0:
    print(os.getpid(), flush=True)
time.sleep(600)
"""
    with cluster.connect() as client:
        client.put("k", b"data", PATIENCE)
    with start_python(code, cluster.address) as parent:
        child = int(parent.stdout.readline())
        try:
            assert metric(cluster, "views") == 1
            parent.kill()
            eventually(lambda: metric(cluster, "views") == 0)
        finally:
            parent.kill()
            os.kill(child, signal.SIGKILL)


def test_a_forked_child_can_neither_end_its_parents_view_nor_see_other_bytes_through_it(cluster):
    code = """
import os, sys, rangewell
view = rangewell.connect(sys.argv[1], timeout=60).view("k", [(0, 4)], timeout=60)
(buffer,), address = view.buffers(), view.spans()[0].address
if os.fork() == 0:
    for line in open("/proc/self/maps"):  # If nothing were there, the child's next mapping might be.
        begin, end = (int(edge, 16) for edge in line.split()[0].split("-"))
        if begin <= address < end:
            print(line.split()[1])
    view.release()
    del view, buffer
    sys.exit()
assert os.wait()[1] == 0
with rangewell.connect(sys.argv[1], timeout=60) as pool:
    pool.remove("k", 60)
    pool.put("other", b"else", 60)
print(bytes(buffer))
"""
    with cluster.connect() as client:
        client.put("k", b"data", PATIENCE)
    assert run_python(code, cluster.address).split() == ["---p", "b'data'"]


def test_a_view_is_refused_with_a_reason(cluster, monkeypatch):
    with cluster.connect() as client:
        for key in "ab":
            client.put(key, contents(10 * MIB, key), PATIENCE)
        with client.view("a", RANGES, timeout=PATIENCE), pytest.raises(rangewell.Busy, match="release"):
            client.view("b", RANGES, timeout=PATIENCE)
        with pytest.raises(rangewell.Miss):
            client.view("absent", RANGES, timeout=PATIENCE)
        with pytest.raises(rangewell.Miss):
            client.view("a", RANGES, timeout=PATIENCE, version="0" * 32)
        for ranges in [], [(10, 10), (15, 10)], [(10 * MIB, 1)], [(2**63, 2**63)]:
            with pytest.raises(ValueError):
                client.view("a", ranges, timeout=PATIENCE)
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "0")
    with cluster.connect() as client, pytest.raises(rangewell.Unavailable, match="read the object"):
        client.view("a", RANGES, timeout=PATIENCE)


def test_views_that_open_together_keep_to_the_limit(
    cluster: LocalPool, request: pytest.FixtureRequest
) -> None:
    files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files[1], files[1]))
    request.addfinalizer(lambda: resource.setrlimit(resource.RLIMIT_NOFILE, files))

    async def outcomes(pool: rangewell.AsyncPool, key: str, count: int) -> dict[type, int]:
        calls = [pool.view(key, [(0, 4)], timeout=PATIENCE) for _ in range(count)]
        answers = await asyncio.gather(*calls, return_exceptions=True)
        for answer in answers:
            if isinstance(answer, rangewell.View):
                answer.release()
        return collections.Counter(map(type, answers))

    with cluster.connect() as client:
        client.put("k", b"data", PATIENCE)
        pool = rangewell.AsyncPool(client)
        for _ in range(2):  # Those that failed or were released no longer count.
            assert asyncio.run(outcomes(pool, "absent", 100)) == {rangewell.Miss: 100}
            assert asyncio.run(outcomes(pool, "k", 1500)) == {rangewell.View: 1024, rangewell.Busy: 476}


def test_a_put_that_cannot_fit_beside_a_view_evicts_nothing(start_pool: Callable[..., LocalPool]) -> None:
    with start_pool(nodes=1, replicas=1, memory="16MiB").connect() as pool:
        for key in ("viewed", "other"):
            pool.put(key, bytes(3 * MIB), timeout=PATIENCE)
        with pool.view("viewed", [(0, 3 * MIB)], timeout=PATIENCE), pytest.raises(rangewell.Busy):
            pool.put("huge", bytes(14 * MIB), timeout=PATIENCE)
        assert pool.read("other", timeout=PATIENCE) == bytes(3 * MIB)
        eventually(lambda: pool.put("huge", bytes(14 * MIB), timeout=PATIENCE), despite=(rangewell.Busy,))
