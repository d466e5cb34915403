"""The status page in a real browser, and `rangewell status --watch`."""

import json
import shutil
import signal
import subprocess
from collections.abc import Iterator

import pytest
from selenium import webdriver

from cluster.raw_peer import RawPeer
from cluster.secured import make_token
from cluster.workload import fill, reading
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, LocalPool, eventually

DESCRIBE, DESCRIPTION = 17, 18  # In src/wire/messages.proto.


@pytest.fixture
def browser(monkeypatch) -> Iterator[webdriver.Chrome]:
    monkeypatch.setenv("no_proxy", "*")
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # The sandbox refuses to run as root. With no names resolved, the page can load nothing from elsewhere.
    for flag in ("headless", "no-sandbox", "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
        options.add_argument(f"--{flag}")
    options.add_argument("--disable-dev-shm-usage")
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as chromium:
        yield chromium


def visit(browser: webdriver.Chrome, cluster: LocalPool):
    """Gives a function from a selector to the text that is shown there."""
    browser.get(f"http://{cluster.processes['meta:0']['http']}/")
    return lambda selector: browser.execute_script(
        "return document.querySelector(arguments[0]).innerText", selector
    )


def hot_report(cluster: LocalPool, token: str) -> str:
    """What the page is drawn from, or nothing while no object is hot."""
    report = cluster.get("meta:0", "/status.json", Authorization=f"Bearer {token}")[1]
    return report if json.loads(report)["hot"] else ""


def test_the_page_follows_the_pool(start_pool, browser):
    cluster = start_pool()
    objects = fill(cluster, prefix="private")
    text = visit(browser, cluster)
    eventually(lambda: text("#state") == "Serving" and text("#node-detail") == f"{2 * len(objects)} replicas")
    assert text("#node-count") == "3 of 3 up" and text("#fill") != "0%"
    assert len(browser.find_elements("css selector", "#shards i")) == 256
    for name, process in cluster.processes.items():
        assert process["listen"] in text("#nodes" if name.startswith("node") else "#metas")

    with reading(cluster, {"private0": objects["private0"]}):
        eventually(lambda: text("#read_rate") != "0 B/s")
        assert "only in a pool with a secret" in text("#hot")
        assert "private" not in browser.page_source + cluster.get("meta:0", "/status.json")[1]
    assert not browser.get_log("browser")

    cluster.kill("node:1")
    eventually(lambda: text("#node-count") == "2 of 3 up" and "down" in text("#nodes tr"))
    cluster.kill("meta:0")
    eventually(lambda: "does not answer" in text("#state"))


def test_the_page_shows_a_key_only_for_a_token_that_may_read_it(start_pool, browser):
    cluster = start_pool(secure=True)
    objects = fill(cluster, count=1, prefix="<b>private")
    token = make_token(cluster, "read", "default")
    forged = token[:-1] + ("0" if token[-1] != "0" else "1")
    with reading(cluster, objects):
        for wrong in ["", "nonsense", forged, make_token(cluster, "admin", "other")]:
            eventually(lambda: hot_report(cluster, token))
            report = cluster.get("meta:0", "/status.json", Authorization=f"Bearer {wrong}")[1]
            assert json.loads(report)["hot"] == [] and "private" not in report
        assert not any("private" in cluster.get(name, "/metrics")[1] for name in cluster.processes)
        with RawPeer(cluster.processes["meta:0"]["listen"]) as stranger:
            description = stranger.log_in(make_token(cluster, "read", "other")).call(DESCRIBE)[DESCRIPTION]
        assert b"node:0" in description and b"private" not in description

        text = visit(browser, cluster)
        eventually(lambda: "Nothing that you may see" in text("#hot"))
        browser.find_element("id", "token").send_keys(token + "\n")
        eventually(lambda: "default/<b>private0" in text("#hot"))


def test_the_page_shows_tiers_and_the_namespaces_of_its_token(start_pool, browser):
    cluster = start_pool(secure=True)
    cluster.add_node("node:3", flags=(f"--disk={cluster.directory}/disk", "--disk-size=32MiB"))
    for name in "<b>ours", "theirs":
        with cluster.connect(name) as pool:
            pool.put("k", bytes(1 << 20), timeout=PATIENCE)
            pool.set_quota(name, 5 << 20, timeout=PATIENCE)
    text = visit(browser, cluster)
    eventually(lambda: "disk" in text("#tiers") and "None that you may see" in text("#namespaces"))
    assert "memory" in text("#tiers") and "No object has lately been evicted" in text("#advice")
    browser.find_element("id", "token").send_keys(make_token(cluster, "watch", "<b>ours") + "\n")
    eventually(lambda: " ".join(text("#namespaces").split()) == "<b>ours 2.0 MiB 2.0 MiB 5.0 MiB 2 0 0")
    assert not browser.get_log("browser")


def test_watch_follows_the_pool_through_an_outage(start_pool):
    cluster = start_pool(metas=1)
    command = ["setpriv", "--pdeathsig=KILL", PROGRAM, "status", "--watch", "--pool", cluster.address]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=NATIVE_ENVIRONMENT) as watch:

        def await_line(text: str) -> None:
            eventually(lambda: text in watch.stdout.readline())

        try:
            await_line("3 of 3 nodes up")
            cluster.kill("node:0")
            await_line("2 of 3 nodes up")
            cluster.kill("meta:0")
            await_line("no pool answers")
            cluster.restart("node:0", "meta:0")
            await_line("3 of 3 nodes up")
        finally:
            watch.send_signal(signal.SIGINT)
        assert watch.wait(PATIENCE) == 0
