"""Keeping, erasing, finding and explaining prompts, with a real vLLM that has no prefix cache of its own.

An answer of one token ends only once its state is in the pool, so the pool is idle between two of them.
"""

import contextlib
import dataclasses
import random
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

import prompt_service
from engines.harness.pool_site import SETTINGS, PoolSite
from engines.harness.server import running
from engines.harness.support import in_one_process, random_tokens, write_tokenizer
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE, VllmServer
from local_pool import PATIENCE, ROOT, LocalPool, contents, eventually, run_program
from rangewell import kv

pytestmark = pytest.mark.timeout(900)

BLOCK = 32


@dataclasses.dataclass
class Site(PoolSite):
    engine: VllmServer
    service: prompt_service.Service
    token_file: Path  # The engine's.

    def ask(self, name: str, **body: object) -> dict:
        token = (self.cluster.directory / "token").read_text().strip()
        status, answer = self.service.call(f"/v1/{name}", body or None, Authorization=f"Bearer {token}")
        assert status == 200, answer
        return answer

    def serve(self, prompt: list[int], salt: str | None = None, **wishes: float) -> dict[str, str]:
        """Gives the fields of the request's line in the log, having checked them against the metrics."""
        before = self.missed()
        transfer = {"rangewell": wishes} if wishes else None
        answer = self.engine.submit(prompt, max_tokens=1, cache_salt=salt, kv_transfer_params=transfer)
        (line,) = answer.wait_for("(request=.*)")
        fields = dict(field.split("=") for field in line.split())
        assert int(fields["loaded"]) == cached_tokens(answer.body)
        assert int(fields["loaded"]) + int(fields["missed"]) == (len(prompt) - 1) // BLOCK * BLOCK
        counted = {fields["reason"]: int(fields["missed"])} if fields["missed"] != "0" else {}
        eventually(lambda: {k: v - before[k] for k, v in self.missed().items() if v != before[k]} == counted)
        return fields

    def missed(self) -> dict[str, float]:
        found = re.findall(r'rangewell_missed_tokens_total{.*reason="(\w+)".*} (\S+)', self.engine.metrics())
        return {reason: float(count) for reason, count in found}

    def flood(self) -> None:
        for index in range(300):  # The nodes have 192 MiB.
            self.pool.put(f"flood {random.random()}", contents(1 << 20, index), PATIENCE)


def cached_tokens(body: dict) -> int:
    return (body["usage"]["prompt_tokens_details"] or {}).get("cached_tokens", 0)


@pytest.fixture(
    scope="module", params=[in_one_process(each, "prompts") for each in (CPU_RELEASE, NEWEST_RELEASE)]
)
def running_site(request, llama: Path, tmp_path_factory) -> Iterator[Site]:
    release, folder = request.param[0], tmp_path_factory.mktemp("prompts")
    with contextlib.ExitStack() as stack:
        cluster = LocalPool(folder / "pool", nodes=3, metas=1, replicas=2, secure=True)
        stack.callback(cluster.stop)
        token_file = Path(shutil.copy(cluster.directory / "token", folder))
        settings = {"pool": cluster.address, "always_load": True, "handoff_timeout": 900, **SETTINGS}
        options = [
            *("--served-model-name=chat", "--no-enable-prefix-caching", f"--block-size={BLOCK}"),
            *("--enable-prompt-tokens-details", "--no-skip-tokenizer-init"),
            f"--tokenizer={write_tokenizer(tmp_path_factory.mktemp('words'))}",
            f"--prefix-caching-hash-algo={'sha256_cbor' if release == CPU_RELEASE else 'sha256'}",
        ]
        variables = {"RANGEWELL_TOKEN_FILE": str(token_file)}
        engine = VllmServer(release, llama, folder / "engine.log", settings, *options, variables=variables)
        stack.enter_context(running(engine))
        service = stack.enter_context(prompt_service.prompts(cluster.address))
        yield Site(cluster, stack.enter_context(cluster.connect()), engine, service, token_file)


@pytest.fixture
def site(running_site: Site) -> Site:
    running_site.heal()
    eventually(lambda: running_site.ask("models")["data"])
    return running_site


def test_the_service_foretells_the_cached_tokens_of_random_chats(site: Site, request) -> None:
    count = 1000 if NEWEST_RELEASE in request.node.name else 100
    rng = random.Random(count)
    chats: list[tuple[list[int], str | None]] = [([], None), ([], "alice"), ([], "bö b")]
    hits = 0
    for number in range(count):
        # It continues or branches from an earlier chat, and often ends at the edge of a block.
        earlier, salt = rng.choice(chats)
        kept = (
            earlier if rng.random() < 0.6 and len(earlier) < 400 else earlier[: rng.randint(0, len(earlier))]
        )
        more = rng.choice([rng.randint(1, 60), -len(kept) % BLOCK + rng.randint(0, 1)]) or 1
        prompt = kept + rng.choices(range(1024), k=more)
        salt = rng.choice([salt] * 9 + [None])
        chats.append((prompt, salt))
        foretold = site.ask("match", model="chat", token_ids=prompt, cache_salt=salt)
        cached = cached_tokens(site.engine.submit(prompt, max_tokens=1, cache_salt=salt).body)
        hosts = {"127.0.0.1": {"memory": cached, "disk": 0}} if cached else {}
        assert foretold == {"tokens": cached, "hosts": hosts}, number
        hits += cached > 0
    assert count / 4 < hits < count


def test_a_hit_names_its_nodes_and_tier_and_a_new_prompt_its_key(site: Site) -> None:
    prompt = random_tokens("hit", 100)
    new = site.serve(prompt)
    assert (new["reason"], new["nodes"], new["matched"]) == ("new", "-", "0")
    hit = site.serve(prompt)
    assert (hit["matched"], hit["loaded"], hit["reason"], hit["tier"]) == ("96", "96", "-", "memory")
    assert set(hit["nodes"].split(",")) == set(site.pool.stat(new["key"]).holders)
    assert float(hit["match_ms"]) > 0 < float(hit["load_ms"])
    assert site.serve(prompt[:20])["prompt"] == "20"


def test_state_expires_when_its_request_says(site: Site) -> None:
    prompt = random_tokens("ttl", 100)
    key = site.serve(prompt, ttl=0.5)["key"]
    eventually(lambda: key not in site.pool)
    assert site.serve(prompt)["reason"] == "expired"
    assert site.pool.explain(key).ttl is None


def test_retained_and_pinned_prompts_outlast_a_flood_that_evicts_another(site: Site) -> None:
    retained, pinned, plain = (random_tokens(name, 100) for name in ("retained", "pinned", "plain"))
    site.serve(retained[:40])  # Its beginning is then another request's object.
    keys = [site.serve(retained, retain=60)["key"], site.serve(pinned)["key"], site.serve(plain)["key"]]
    assert site.ask("pin", model="chat", token_ids=pinned, seconds=60)["tokens"] == 96
    site.flood()
    assert keys[2] not in site.pool
    assert [site.serve(each)["reason"] for each in (retained, pinned, plain)] == ["-", "-", "evicted"]
    assert site.engine.metric("rangewell_failed_pins_total") == 0


def test_an_erasure_holds_though_a_holder_was_away(site: Site) -> None:
    prompt = random_tokens("erased", 100)
    key = site.serve(prompt, "carol")["key"]
    site.serve(prompt, "dave")
    away = site.holders(key)[0]
    site.cluster.terminate(away)
    assert site.ask("erase", cache_salt="carol") == {"objects": 1}
    site.heal()
    assert [site.serve(prompt, salt)["reason"] for salt in ("carol", "dave")] == ["removed", "-"]


def test_a_request_that_arrived_before_an_erasure_saves_nothing_after_it(site: Site) -> None:
    prompt = random_tokens("overtaken", 100)
    site.serve(prompt[:40], "erin")
    site.engine.post("/pause?mode=keep&clear_cache=false")
    overtaken = site.engine.submit(prompt, max_tokens=1, cache_salt="erin")
    overtaken.wait_for("matched")
    assert site.ask("erase", cache_salt="erin") == {"objects": 1}
    site.engine.post("/resume")
    assert overtaken.tokens
    assert list(site.pool.keys(kv.key_prefix("erin"))) == []
    eventually(lambda: site.serve(prompt, "erin")["loaded"] == "96")  # A later request is saved as ever.


def test_the_loss_of_its_holders_is_a_reason_before_a_match_and_after_one(site: Site) -> None:
    prompt = random_tokens("lost", 100)
    holders = site.holders(site.serve(prompt)["key"])
    site.engine.post("/pause?mode=keep&clear_cache=false")
    matched = site.engine.submit(prompt, max_tokens=1, kv_transfer_params={"max_offload_tokens": 0})
    matched.wait_for("matched")
    site.cluster.kill(*holders)
    site.engine.post("/resume")
    assert matched.wait_for(r"request=.* matched=96 loaded=0 missed=96 reason=(\S+)") == ["node_lost"]
    eventually(lambda: sum(node["up"] for node in site.pool.status()["nodes"]) == 1)
    later = site.engine.submit(prompt, max_tokens=1, kv_transfer_params={"max_offload_tokens": 0})
    assert later.wait_for(r"request=.* matched=0 loaded=0 missed=96 reason=(\S+)") == ["node_lost"]


def test_so_is_a_silent_pool(site: Site) -> None:
    site.cluster.pause("meta:0")
    assert site.serve(random_tokens("silent", 100))["reason"] == "timeout"


def test_with_a_wrong_token_the_pool_is_not_in_use(site: Site) -> None:
    def use(token: bytes, in_use: int) -> str:
        site.token_file.with_suffix(".new").write_bytes(token)
        site.token_file.with_suffix(".new").rename(site.token_file)
        asked = lambda: site.engine.submit(random_tokens(random.random(), 100), max_tokens=1).tokens  # noqa: E731
        eventually(lambda: asked() and site.engine.metric("rangewell_in_use") == in_use)
        return site.serve(random_tokens(random.random(), 100))["reason"]

    right = site.token_file.read_bytes()
    wrong = run_program("token", "other", "--allow=write", "--secret-file", site.cluster.directory / "secret")
    try:
        assert use(wrong.stdout, 0) == "denied"
    finally:
        assert use(right, 1) == "new"


@pytest.mark.parametrize("wishes", [{"ttl": 0}, {"retain": "1h"}, {"retain": 1e9}, {"tll": 60}, 600], ids=str)
def test_a_bad_wish_is_refused_and_stores_nothing(site: Site, wishes: object) -> None:
    prompt = random_tokens(wishes, 100)
    with pytest.raises(AssertionError, match=r'kv_transfer_params must be.*"code":400'):
        _ = site.engine.submit(prompt, kv_transfer_params={"rangewell": wishes}).body
    assert site.ask("match", model="chat", token_ids=prompt)["tokens"] == 0


ROUTES = {
    "beams": ("/v1/completions", {"use_beam_search": True, "max_tokens": 1}),
    "stream": ("/v1/completions", {"max_tokens": 1, "stream": True}),
    "scoring": ("/generative_scoring", {"model": "chat", "items": [[5]], "label_token_ids": [6]}),
}


@pytest.mark.parametrize("route", ROUTES)
def test_every_kind_of_route_obeys_the_wishes_or_refuses_them(site: Site, route: str) -> None:
    def ttls_after(wishes: dict[str, object], status: int = 200) -> list[float | None]:
        (path, fields), salt = ROUTES[route], f"salt{random.getrandbits(64)}"
        body = {"query" if route == "scoring" else "prompt": random_tokens(salt, 100), **fields}
        assert site.engine.status_of(path, **body, cache_salt=salt, kv_transfer_params=wishes) == status
        return [site.pool.explain(key).ttl for key in site.pool.keys(kv.key_prefix(salt))]

    assert ttls_after({"max_offload_tokens": 0}) == []
    (ttl,) = ttls_after({"rangewell": {"ttl": 3600}})
    assert ttl is not None and ttl < 3601
    assert (
        ttls_after({"rangewell": {"ttl": "soon"}}, 400) == ttls_after({"max_offload_tokens": "0"}, 400) == []
    )
    assert ttls_after({}) == [None]


def test_every_panel_and_alert_for_engines_uses_their_metrics(site: Site) -> None:
    families = text_string_to_metric_families(site.engine.metrics())
    names = {sample.name for family in families for sample in family.samples}
    for file in "grafana/engines.json", "prometheus/engine_alerts.yml":
        used = set(re.findall(r":(rangewell_\w+)", (ROOT / "deploy" / file).read_text()))
        assert used and {f"vllm:{name}" for name in used} <= names
