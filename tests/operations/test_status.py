"""The status page in a real browser, and `rangewell status --watch`."""

import shutil
import signal
import subprocess
from collections.abc import Iterator

import pytest
from selenium import webdriver

from cluster.workload import fill, reading
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, LocalPool, eventually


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
        eventually(lambda: "version" in text("#hot") and text("#read_rate") != "0 B/s")
        assert "private" not in browser.page_source + cluster.get("meta:0", "/status.json")[1]
    assert not browser.get_log("browser")

    cluster.kill("node:1")
    eventually(lambda: text("#node-count") == "2 of 3 up" and "down" in text("#nodes tr"))
    cluster.kill("meta:0")
    eventually(lambda: "does not answer" in text("#state"))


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
