"""/metrics and the health checks, as a real Prometheus and promtool see them."""

import json
import re
import shutil
import socket
import subprocess
import urllib.parse
from collections import Counter

import pytest
from prometheus_client.parser import text_string_to_metric_families

import rangewell
from cluster.faults.test_damage import DATA, flip_a_bit
from cluster.workload import fill
from local_pool import (
    ANY_ID,
    DIRECT,
    PATIENCE,
    ROOT,
    LocalPool,
    contents,
    eventually,
    free_address,
    run_program,
)

RULES = ROOT / "deploy" / "prometheus"


def promtool(*arguments: object, **options) -> None:
    result = subprocess.run(["promtool", *map(str, arguments)], capture_output=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def scrape(cluster: LocalPool, *names: str) -> Counter[str]:
    """Sums over the servers. A series with labels is also listed as "name:label value"."""
    totals: Counter[str] = Counter()
    for name in names:
        for family in text_string_to_metric_families(cluster.get(name, "/metrics")[1]):
            for sample in family.samples:
                assert sample.name.startswith("rangewell_")
                for suffix in ["", *(f":{value}" for value in sample.labels.values())]:
                    totals[sample.name.removeprefix("rangewell_") + suffix] += sample.value
    return totals


@pytest.fixture
def start_prometheus(tmp_path):
    """Runs the shipped configuration at a quicker pace, and gives a function that answers queries."""
    started = []

    def start(cluster: LocalPool):
        folder = shutil.copytree(RULES, tmp_path / "prometheus")
        configuration = folder / "prometheus.yml"
        configuration.write_text(configuration.read_text().replace("15s", "1s"))
        targets = [process["http"] for process in cluster.processes.values()]
        (folder / "targets.json").write_text(json.dumps([{"targets": targets}]))
        address = free_address()
        command = ["setpriv", "--pdeathsig=KILL", "prometheus", f"--config.file={configuration}"]
        started.append(
            subprocess.Popen(
                [*command, f"--web.listen-address={address}", f"--storage.tsdb.path={folder}/data"]
            )
        )

        def query(expression: str) -> list[float]:
            url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
            with DIRECT.open(url, timeout=PATIENCE) as answer:
                return [float(series["value"][1]) for series in json.load(answer)["data"]["result"]]

        eventually(lambda: query("sum(up)") == [len(targets)], despite=(OSError,))
        return query

    yield start
    for process in started:
        process.kill()
        process.wait()


def test_each_alert_is_tested_and_explained():
    promtool("check", "config", RULES / "prometheus.yml")
    promtool("test", "rules", RULES / "alerts_test.yml")
    for rules, page in ("alerts.yml", "monitoring.md"), ("engine_alerts.yml", "prompts.md"):
        for alert in re.findall(r"alert: (\w+)", (RULES / rules).read_text()):
            assert f"alertname: {alert}" in (RULES / "alerts_test.yml").read_text()
            assert alert in (ROOT / "docs" / page).read_text()


def test_prometheus_scrapes_a_pool_and_notices_trouble(start_pool, start_prometheus):
    cluster = start_pool(nodes=2, disk_size="128MiB")
    for name in cluster.processes:
        promtool("check", "metrics", input=cluster.get(name, "/metrics")[1].encode())
    query = start_prometheus(cluster)
    for metric in set(re.findall(r"rangewell_\w+", (RULES / "alerts.yml").read_text())):
        assert query(metric), f"an alert uses {metric}, which no server has"

    objects = fill(cluster)
    with cluster.connect() as pool:
        for key in objects:
            pool.read(key, [(0, 1000)], timeout=PATIENCE)
    written = 2 * sum(map(len, objects.values()))
    eventually(lambda: query("sum(rangewell_node_object_bytes)") == [written])
    eventually(
        lambda: query("histogram_quantile(0.5, sum by (le) (rangewell_node_read_wait_seconds_bucket)) > 0")
    )

    cluster.kill("node:0")
    eventually(lambda: query("sum(rangewell_meta_under_replicated_objects)") == [len(objects)])
    eventually(lambda: query('ALERTS{alertname="RangewellRepairsBehind"}'))
    eventually(lambda: query('ALERTS{alertname="RangewellServerDown"}'))


def test_prometheus_answers_every_query_of_the_dashboard(start_pool, start_prometheus) -> None:
    cluster = start_pool(nodes=2)
    fill(cluster)  # A namespace has series only once it has objects, or a quota.
    cluster.run("quota", "default", "1GiB", check=True)
    eventually(
        lambda: all(scrape(cluster, name)["meta_namespace_quota_bytes"] for name in cluster.names("meta"))
    )
    query = start_prometheus(cluster)
    panels = json.loads((ROOT / "deploy/grafana/dashboard.json").read_text())["panels"]
    expressions = [
        target["expr"] for panel in panels if panel["type"] != "row" for target in panel["targets"]
    ]
    filled = [text.replace("$job", "rangewell").replace("$__rate_interval", "1m") for text in expressions]
    eventually(lambda: query("min(count_over_time(rangewell_build_info[1m])) > 1"))  # A rate takes two.
    assert filled and [text for text in filled if not query(text)] == []


def test_the_metrics_count_what_clients_did(start_pool):
    cluster = start_pool(memory="16MiB")
    objects = fill(cluster)
    size = sum(map(len, objects.values()))
    with cluster.connect() as pool:
        for key in objects:
            pool.read(key, [(5, 1000)], timeout=PATIENCE)
        assert pool.stat_many(["absent"], timeout=PATIENCE) == [None]
        assert pool.remove("k0", timeout=PATIENCE)
        # A busy machine can make a client ask twice, hence no upper bounds.
        totals = scrape(cluster, *cluster.processes)
        assert totals["node_written_bytes_total"] >= 2 * size
        assert totals["node_write_wait_seconds_count"] >= 2 * len(objects)
        assert totals["node_read_bytes_total"] >= 1000 * len(objects)
        assert totals["node_read_wait_seconds_count"] >= len(objects)
        assert totals["meta_commit_wait_seconds_count"] >= totals["meta_commits_total"] == len(objects)
        assert totals["meta_remove_wait_seconds_count"] >= totals["meta_retirements_total"] == 1
        assert totals["meta_lookups_total:miss"] >= 1
        assert totals["meta_owned_shards"] == pool.status()["shards"]
        assert totals["node_evictions_total"] == totals["node_failed_checks_total"] == 0

        # Objects that have been read may outlast any number that have not. The stat caches its placement.
        pool.put("unread", contents(400_000, "unread"), timeout=PATIENCE)
        pool.stat("unread", timeout=PATIENCE)
        for i in range(12):
            pool.put(f"large{i}", contents(4 << 20, i), timeout=PATIENCE)
        # Placement is random, so one of its holders may not have had enough yet.
        with cluster.connect() as other:
            for i in range(12, 200):
                keys = ["unread", *objects.keys() - {"k0"}, *(f"large{n}" for n in range(i))]
                infos = other.stat_many(keys, timeout=PATIENCE)
                if infos[0] is None and infos.count(None) > len(objects):
                    break
                other.put(f"large{i}", contents(4 << 20, i), timeout=PATIENCE)
        with pytest.raises(rangewell.Miss):
            pool.read("unread", accept_expired=True, timeout=PATIENCE)
    totals = scrape(cluster, *cluster.names("node"))
    assert totals["node_eviction_age_seconds_count"] == totals["node_evictions_total"] > len(objects)
    assert totals["node_refusals_total:miss"] >= 2


def test_the_metrics_show_damage_and_its_repair(start_pool):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        pool.put("k", DATA, timeout=PATIENCE)
        flip_a_bit(cluster, "node:0")
        eventually(lambda: pool.read("k", timeout=PATIENCE) and pool.counters()["failed_checks"])
    eventually(lambda: scrape(cluster, "node:0")["node_repairs_total"] == 1)
    assert scrape(cluster, "node:0")["node_failed_checks_total:memory"] >= 1
    assert scrape(cluster, "node:1")["node_failed_checks_total"] == 0


def test_a_node_without_meta_servers_is_healthy_but_not_ready(start_pool):
    cluster = start_pool(metas=1)
    for name in cluster.processes:
        cluster.await_page(name, "/readyz")
        assert cluster.get(name, "/healthz") == (200, "ok\n")
    cluster.kill("meta:0")
    eventually(lambda: cluster.get("node:0", "/readyz")[0] == 503)
    assert cluster.get("node:0", "/healthz")[0] == 200


def test_idle_and_malformed_visitors_do_not_fail_a_health_check(shared_pool):
    host, port = shared_pool.processes["node:0"]["http"].split(":")
    visitors = [socket.create_connection((host, int(port)), timeout=PATIENCE) for _ in range(200)]
    visitors[-1].sendall(b"\xff\x00 nonsense\r\n\r\n")
    visitors[-2].sendall(b"POST /metrics HTTP/1.1\r\n\r\n")
    assert shared_pool.get("node:0", "/healthz")[0] == 200
    assert shared_pool.get("node:0", "/nothing")[0] == 404
    assert visitors[-2].recv(100).startswith(b"HTTP/1.1 405")
    assert visitors[0].recv(1) == b""
    for visitor in visitors:
        visitor.close()


def test_a_taken_http_address_is_named(shared_pool):
    taken = shared_pool.processes["node:0"]["http"]
    result = run_program(
        "node", "--listen=127.0.0.1:0", f"--pool={ANY_ID}@127.0.0.1:1", "--memory=8MiB", "--http", taken
    )
    assert result.returncode == 3 and taken.encode() in result.stderr


def test_both_ends_count_each_kind_of_message(start_pool) -> None:
    cluster = start_pool(nodes=2)
    objects = fill(cluster)
    metas, nodes = scrape(cluster, *cluster.names("meta")), scrape(cluster, *cluster.names("node"))
    assert metas["meta_messages_total:commit"] >= len(objects)
    assert metas["meta_messages_total:remove"] == 0
    assert nodes["node_messages_total:sent"] > 0

    def ends_agree(name: str) -> bool:
        totals = scrape(cluster, *cluster.names("meta"), *cluster.names("node"))
        return totals[f"meta_{name}:order"] == totals[f"node_{name}:order"] >= len(objects)

    eventually(lambda: ends_agree("messages_total") and ends_agree("message_bytes_total"))
    assert 'kind="get_map"' in "".join(cluster.get(m, "/metrics/messages")[1] for m in cluster.names("meta"))
