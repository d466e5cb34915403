"""An engine's link stops asking a pool that doesn't answer, until it does."""

import contextlib
import logging
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import rangewell
from local_pool import BUILD, PATIENCE, TRANSIENT, LocalPool, contents, eventually, run_python
from rangewell import kv
from rangewell.kv.link import Link, seconds_until
from rangewell.kv.settings import Settings

LAYOUT = kv.Layout("model", "uint8", layers=2, bytes_per_token=4096, block_tokens=4)
BLOCKS = 8

SLOW_NAME_SERVER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char* name, const char* port, const struct addrinfo* hints, struct addrinfo** found) {
  if (name && !strcmp(name, "meta.test") && !(hints->ai_flags & AI_NUMERICHOST)) sleep(1), name = "127.0.0.1";
  return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, port, hints, found);
}
"""

ENGINE = """
import contextlib, logging, sys, time, rangewell
from rangewell.kv.link import Link
from rangewell.kv.settings import Settings
link = Link(Settings(pool=sys.argv[1]), lambda _: "connected", logging.getLogger())
deadline = time.monotonic() + float(sys.argv[2])
while time.monotonic() < deadline:
    with contextlib.suppress(rangewell.Unavailable, rangewell.Timeout):
        print(link.get(deadline))
        break
link.close()
"""


@pytest.fixture
def cluster(start_pool) -> LocalPool:
    return start_pool(nodes=2, metas=1)


@pytest.fixture
def link(cluster) -> Iterator[Link]:
    made = Link(
        Settings(pool=cluster.address, match_timeout=1),
        lambda pool: kv.PrefixCache(pool, LAYOUT),
        logging.getLogger(),
    )
    with contextlib.closing(made):
        yield made


def prompt_of(seed: int) -> kv.Prompt:
    return kv.Prompt.from_tokens([seed] * BLOCKS * 4, 4)


def state_of(seed: int) -> np.ndarray:
    return np.frombuffer(contents(BLOCKS * LAYOUT.block_bytes, seed), np.uint8).reshape(2, -1).copy()


def save(link: Link, seed: int, state: np.ndarray, timeout: float = PATIENCE) -> bool:
    with link.asking("saves", time.monotonic() + timeout) as (cache, deadline):
        cache.save(prompt_of(seed), kv.Tensors(list(state)), timeout=seconds_until(deadline))
    return True


def time_to_match(link: Link, timeout: float) -> float:
    """The seconds that the link allowed."""
    with link.asking("matches", time.monotonic() + timeout) as (cache, deadline):
        allowed = deadline - time.monotonic()
        cache.match(prompt_of(-1), timeout=seconds_until(deadline))
    return allowed


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_save_does_not_wait_for_a_silent_pool_and_later_ones_do_not_ask(cluster, link, fault):
    eventually(lambda: save(link, 0, state_of(0)), despite=TRANSIENT)
    getattr(cluster, fault)("meta:0")
    with (
        pytest.raises((rangewell.Timeout, rangewell.Unavailable)),
        link.asking("saves", time.monotonic() + 3600),
    ):
        pytest.fail("the save began")
    with pytest.raises(rangewell.Unavailable, match="suspended"):
        save(link, 1, state_of(1))
    (cluster.resume if fault == "pause" else cluster.restart)("meta:0")
    eventually(lambda: save(link, 1, state_of(1)), despite=TRANSIENT)


def test_after_one_match_has_run_out_of_time_the_others_get_next_to_none(cluster, link):
    eventually(lambda: save(link, 0, state_of(0)), despite=TRANSIENT)
    cluster.pause("meta:0")
    time_to_match(link, 0.1)
    assert time_to_match(link, PATIENCE) < 0.01
    cluster.resume("meta:0")
    eventually(lambda: time_to_match(link, PATIENCE) > 1)


def test_a_pool_that_has_never_been_up_is_waited_for_once(cluster, link):
    cluster.kill("meta:0")
    with pytest.raises(rangewell.Unavailable):
        time_to_match(link, PATIENCE)
    with pytest.raises(rangewell.Unavailable, match="suspended"):
        time_to_match(link, PATIENCE)
    cluster.restart("meta:0")
    eventually(lambda: time_to_match(link, PATIENCE) > 1, despite=TRANSIENT)


def test_a_save_that_has_given_up_stores_nothing_that_is_later_written_to_its_pages(cluster, link):
    eventually(lambda: save(link, 0, state_of(0)), despite=TRANSIENT)
    pages = state_of(1)
    cluster.pause(*cluster.names("node"))
    with pytest.raises((rangewell.Timeout, rangewell.Unavailable)):
        save(link, 1, pages, timeout=1)
    pages[...] = 0
    cluster.resume(*cluster.names("node"))
    eventually(
        lambda: save(link, 1, state_of(1)), despite=TRANSIENT
    )  # It stores only what the first has not.
    cache = link.get(time.monotonic() + PATIENCE)
    match = cache.match(prompt_of(1), timeout=PATIENCE)
    assert cache.load(match, kv.Tensors(list(pages)), timeout=PATIENCE) == BLOCKS * 4
    assert np.array_equal(pages, state_of(1))


def test_a_match_waits_for_a_meta_server_whose_port_was_closed_when_it_last_asked(
    cluster: LocalPool, link: Link
) -> None:
    eventually(lambda: save(link, 0, state_of(0)), despite=TRANSIENT)
    cluster.kill("meta:0")
    time_to_match(link, PATIENCE)
    cluster.restart("meta:0")
    cluster.await_ready()
    cluster.pause("meta:0")  # As if it were slow to take the new connection.
    began = time.monotonic()
    time_to_match(link, PATIENCE)
    assert time.monotonic() - began >= 0.5


@pytest.mark.skipif("san" in BUILD.name, reason="a sanitizer must see the calls that this replaces")
def test_a_pool_is_reached_though_its_name_takes_longer_than_any_call_waits(
    cluster: LocalPool, tmp_path: Path
) -> None:
    library, address = tmp_path / "names.so", cluster.address.replace("127.0.0.1", "meta.test")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_NAME_SERVER, text=True, check=True
    )
    assert run_python(ENGINE, address, str(PATIENCE), LD_PRELOAD=str(library)) == "connected\n"


def test_nothing_waits_for_such_a_connection_and_one_that_comes_too_late_is_closed(
    cluster: LocalPool, link: Link, monkeypatch: pytest.MonkeyPatch
) -> None:
    late, resolved, waiting = cluster.connect(), threading.Event(), []

    def connect(*_: object, **__: object) -> rangewell.Pool:
        if threading.current_thread() is caller:
            raise rangewell.Unavailable("the name is slow")
        waiting.append(threading.current_thread())
        resolved.wait(PATIENCE)
        return late

    caller = threading.current_thread()
    monkeypatch.setattr(rangewell, "connect", connect)
    for _ in range(3):
        with pytest.raises(rangewell.Unavailable, match="slow"):
            link.get(time.monotonic() + PATIENCE)
    (thread,) = eventually(lambda: waiting)
    link.close()
    assert thread.is_alive()
    resolved.set()
    thread.join()
    with pytest.raises(ValueError, match="closed"):
        late.counters()
