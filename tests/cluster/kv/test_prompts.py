"""rangewell.prompts on a real pool. tests/engines has it with real engines."""

import asyncio
import contextlib
import dataclasses
import http.server
import json
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

import prompt_service
import rangewell
from local_pool import PATIENCE, LocalPool, contents, eventually, free_address, run_program, run_python
from prompt_service import Service
from rangewell import kv
from rangewell.kv import directory
from rangewell.kv.naming import Naming, VllmHashes
from rangewell.prompts import bodies, callers
from rangewell.prompts.calls import Calls

BLOCK = 16
FULL = kv.Group(kv.Layout("model", "uint8", 1, 1024, BLOCK), BLOCK)
WINDOW = kv.Group(kv.Layout("model", "window", 1, 1024, BLOCK), BLOCK, reach=2 * BLOCK)
NAMING = Naming(("chat",), "vLLM 0", (FULL,), VllmHashes("sha256", "00", BLOCK, 0, True), BLOCK, 1)
HYBRID = dataclasses.replace(NAMING, names=("hybrid",), groups=(WINDOW, FULL))
TOKENS = list(range(10 * BLOCK + 1))
PROMPT = {"model": "chat", "token_ids": TOKENS}


def save(pool: rangewell.Pool, tokens: list[int], salt: str = "", naming: Naming = NAMING, **options) -> None:
    """As an engine would."""
    directory.register(pool, naming, PATIENCE)
    prompt = naming.prompt(tokens, salt)
    states = [kv.Tensors([bytes(1024 * prompt.tokens)]) for _ in naming.groups]
    kv.HybridCache(pool, naming.groups).save(prompt, states, [prompt.tokens], timeout=PATIENCE, **options)


def match(pool: rangewell.Pool, tokens: list[int], salt: str = "", naming: Naming = NAMING) -> kv.Hit:
    return kv.HybridCache(pool, naming.groups).match(naming.prompt(tokens, salt), timeout=PATIENCE)


def flood(pool: rangewell.Pool, mebibytes: int) -> None:
    for index in range(4 * mebibytes):
        pool.put(f"flood {index}", contents(1 << 18, index), PATIENCE)


@pytest.fixture
def service(shared_pool: LocalPool, namespace: str) -> Iterator[Service]:
    with prompt_service.prompts(shared_pool.address, "--namespace", namespace) as service:
        yield service


def test_a_match_says_how_many_tokens_each_host_holds(pool: rangewell.Pool, service: Service) -> None:
    assert service.ask("models")["data"] == []
    assert service.call("/v1/match", PROMPT)[0] == 404
    save(pool, TOKENS[:70])
    save(pool, TOKENS)
    (model,) = eventually(lambda: service.ask("models")["data"])
    assert (model["id"], model["block_tokens"]) == ("chat", BLOCK)
    assert service.ask("match", **PROMPT) == {
        "tokens": 160,
        "hosts": {"127.0.0.1": {"memory": 160, "disk": 0}},
    }
    assert service.ask("match", model="chat", token_ids=TOKENS[:160])["hosts"]["127.0.0.1"]["memory"] == 144
    for other in {"cache_salt": "other"}, {"token_ids": []}, {"token_ids": [7] * 99}:
        assert service.ask("match", **PROMPT | other) == {"tokens": 0, "hosts": {}}


def test_a_name_stands_for_every_variant_of_its_model(pool: rangewell.Pool, service: Service) -> None:
    upgraded = dataclasses.replace(NAMING, hashes=dataclasses.replace(NAMING.hashes, algorithm="sha256_cbor"))
    save(pool, TOKENS[:70])
    save(pool, TOKENS, naming=upgraded)
    pool.put(f"{directory.PREFIX}{int(NAMING.id, 16) % 256 ^ 64}", b'{"of": "a later release"}')
    assert {each["variant"] for each in service.ask("models")["data"]} == {NAMING.id, upgraded.id}
    assert service.ask("match", **PROMPT)["tokens"] == 160
    assert service.ask("match", model=NAMING.id, token_ids=TOKENS)["tokens"] == 64


def test_models_whose_slots_collide_are_all_found(pool: rangewell.Pool) -> None:
    namings = [dataclasses.replace(NAMING, names=(f"model {index:02}",)) for index in range(40)]
    for naming in namings * 2:
        directory.register(pool, naming, PATIENCE)
    assert directory.Directory(pool, PATIENCE).namings(0) == namings
    assert len(list(pool.keys())) == 2 * len(namings)


def test_an_erasure_takes_all_of_one_salt_and_nothing_else(pool: rangewell.Pool, service: Service) -> None:
    for naming in NAMING, HYBRID:
        for salt in "", "alice", "bob":
            save(pool, TOKENS, salt, naming)
    before = set(pool.keys())
    assert service.ask("erase", cache_salt="alice") == {"objects": 3}  # With a window and its index.
    assert before - set(pool.keys()) == {key for key in before if key.startswith(kv.key_prefix("alice"))}
    for model in "chat", "hybrid":
        held = [
            service.ask("match", model=model, token_ids=TOKENS, cache_salt=s) for s in (None, "alice", "bob")
        ]
        assert [each["tokens"] for each in held] == [160, 0, 160]
    assert match(pool, TOKENS, "alice").reason == "removed"


def test_bad_input_gets_a_clear_error_and_changes_nothing(pool: rangewell.Pool, service: Service) -> None:
    save(pool, TOKENS, "alice")
    for path, body, status, words in [
        ("match", b"{", 400, "not JSON"),
        ("match", b"[" * 100_000, 400, "not JSON"),
        ("match", [], 400, "JSON object"),
        ("match", {"model": "chat"}, 400, '"token_ids" must be'),
        ("match", PROMPT | {"token_ids": [1, True]}, 400, '"token_ids" must be'),
        ("match", PROMPT | {"token_ids": [-1]}, 400, '"token_ids" must be'),
        ("match", PROMPT | {"token_ids": [0] * (bodies.MAX_TOKENS + 1)}, 400, "at most"),
        ("match", b" " * (bodies.MAX_BYTES + 1), 413, "size"),
        ("match", PROMPT | {"salt": "alice"}, 400, "takes only"),
        ("match", PROMPT | {"model": "other"}, 404, "which has ['chat']"),
        ("pin", PROMPT | {"seconds": float("nan")}, 400, '"seconds" must be'),
        ("pin", PROMPT | {"seconds": -1}, 400, '"seconds" must be'),
        ("erase", {}, 400, '"cache_salt" must be'),
        ("erase", {"cache_salt": ""}, 400, '"cache_salt" must be'),
        ("erase", {"cache_salt": "alice", "model": "chat"}, 400, "takes only cache_salt"),
        ("erase", None, 405, "Not Allowed"),
    ]:
        answer = service.call(f"/v1/{path}", body)
        assert answer[0] == status and words in answer[1]["error"], answer
    assert service.call("/v1/models", Authorization="Bearer é")[0] == 401
    assert service.call("/v1/match", PROMPT, **{"Content-Encoding": "gzip"})[0] == 400
    assert service.call("/v1/erase", {"cache_salt": "alice"}, Origin="http://localhost")[0] == 403
    assert service.ask("match", **PROMPT, cache_salt="alice")["tokens"] == 160


@pytest.mark.parametrize(
    "flag", ["--listen=7600", "--pool=no:such:pool", "--tls-key=k", "--namespace=", "--timeout=0"]
)
def test_so_does_a_bad_flag(flag: str) -> None:
    command = [sys.executable, "-m", "rangewell.prompts", "--pool=127.0.0.1:1", flag]
    result = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert (result.returncode, "Traceback" in result.stderr) == (2, False)


def test_a_caller_may_do_what_its_own_token_allows(start_pool) -> None:
    cluster = start_pool(secure=True)
    secret, own = Path(cluster.directory, "secret"), str(cluster.directory / "token")

    def bearer(namespace: str, right: str) -> dict[str, str]:
        flags = [f"--allow={right}", f"--name={right}-{namespace}", f"--secret-file={secret}"]
        return {"Authorization": f"Bearer {run_program('token', namespace, *flags).stdout.decode().strip()}"}

    reader, writer, stranger = bearer("default", "read"), bearer("default", "write"), bearer("other", "write")
    with (
        cluster.connect() as pool,
        prompt_service.prompts(cluster.address, RANGEWELL_TOKEN_FILE=own) as service,
    ):
        save(pool, TOKENS, "alice")
        calls = [
            ("models", None),
            ("match", PROMPT | {"cache_salt": "alice"}),
            ("erase", {"cache_salt": "alice"}),
        ]
        calls.insert(2, ("pin", calls[1][1]))

        def statuses(headers: dict[str, str]) -> list[int]:
            return [service.call(f"/v1/{name}", body, **headers)[0] for name, body in calls]

        assert statuses({}) == statuses({"Authorization": "Bearer forged"}) == [401] * 4
        assert set(statuses(stranger)) <= {401, 403}
        assert statuses(reader) == [200, 200, 403, 403]
        with secret.open("a") as file:
            file.write("\nrevoke read-default\n")
        eventually(lambda: set(statuses(reader)) <= {401, 403})
        assert match(pool, TOKENS, "alice").tokens == 160
        assert statuses(writer) == [200] * 4
        assert match(pool, TOKENS, "alice").tokens == 0


def test_a_match_from_the_cache_fails_if_the_token_has_since_been_revoked(
    pool: rangewell.Pool, monkeypatch: pytest.MonkeyPatch
) -> None:
    save(pool, TOKENS)
    denial = rangewell.Denied("the token has been revoked")
    monkeypatch.setattr(rangewell.Pool, "explain_many", lambda _, keys, timeout: [denial] * len(keys))
    with pytest.raises(rangewell.Denied):
        Calls(pool, PATIENCE).match(bodies.Body("chat", TOKENS))


CALL_AS_ANOTHER = """
import encodings.idna, http.client, os, sys
os.setuid(65534)
for name in "models", "match", "pin", "prefetch", "erase":
    service = http.client.HTTPConnection(sys.argv[1].removeprefix("http://"))
    body = '{"cache_salt": "alice"' + (', "model": "chat", "token_ids": []' if name != "erase" else "") + "}"
    method = "GET" if name == "models" else "POST"
    service.request(method, f"/v1/{name}", body, {"Authorization": sys.argv[2]})
    print(service.getresponse().status)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_without_a_secret_another_user_is_served_only_on_purpose(
    shared_pool: LocalPool, namespace: str, pool: rangewell.Pool, service: Service, tmp_path: Path
) -> None:
    def statuses(asked: Service, token: str = "") -> set[str]:
        return set(run_python(CALL_AS_ANOTHER, asked.url, f"Bearer {token}").split())

    save(pool, TOKENS, "alice")
    (tmp_path / "secret").write_text("s" * 40)
    self_made = run_program("token", "*", "--allow=admin", "--secret-file", tmp_path / "secret").stdout
    assert service.ask("match", **PROMPT, cache_salt="alice")["tokens"] == 160
    for token in "", '""', "forged", self_made.decode().strip():
        assert statuses(service, token) == {"401"}, token
    assert match(pool, TOKENS, "alice").tokens == 160
    with prompt_service.prompts(shared_pool.address, f"--namespace={namespace}", "--insecure") as shared:
        assert statuses(shared) == {"200"}


def test_a_token_has_only_so_many_calls_and_from_another_host_one_is_needed(shared_pool: LocalPool) -> None:
    async def crowd(insecure: bool) -> None:
        admitting = callers.Callers(shared_pool.address, "default", PATIENCE, insecure=insecure)
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(admitting.close)
            for _ in range(callers.MAX_CALLS):
                await stack.enter_async_context(admitting.admitted("", None))
            with pytest.raises(rangewell.Busy, match="calls under way"):
                await stack.enter_async_context(admitting.admitted("", None))

    asyncio.run(crowd(True))
    with pytest.raises(callers.Unauthorized):
        asyncio.run(crowd(False))


def test_a_pool_that_is_down_is_not_taken_for_an_empty_one(start_pool) -> None:
    cluster = start_pool(metas=1)
    with cluster.connect() as pool, prompt_service.prompts(cluster.address) as service:
        save(pool, TOKENS)
        assert service.ask("match", **PROMPT)["tokens"] == 160
        cluster.kill("meta:0")
        assert service.call("/v1/match", PROMPT | {"token_ids": [7] * 99})[0] == 503


def test_a_silent_holder_does_not_hide_a_sound_one(start_pool) -> None:
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        save(pool, TOKENS)
        calls, body = Calls(pool, 2.0), bodies.Body("chat", TOKENS)  # The service's default.
        eventually(lambda: calls.match(body), despite=(rangewell.Error,))
        cluster.pause("node:0")
        assert calls.match(body)["hosts"] == {"127.0.0.1": {"memory": 160, "disk": 0}}


def test_a_pinned_prompt_outlasts_a_flood_that_evicts_another(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, memory="16MiB")
    with cluster.connect() as pool, prompt_service.prompts(cluster.address) as service:
        for salt in "pinned", "not":
            save(pool, TOKENS, salt, HYBRID)
        pinned = {"model": "hybrid", "token_ids": TOKENS, "cache_salt": "pinned"}
        assert service.ask("pin", **pinned) == {"tokens": 160, "seconds": 600}
        flood(pool, 48)
        assert service.ask("match", **pinned)["tokens"] == 160
        eventually(lambda: match(pool, TOKENS, "not", HYBRID).reason == "evicted")


def test_a_pin_says_when_the_state_expires_first(pool: rangewell.Pool) -> None:
    save(pool, TOKENS[:70], ttl=1800)  # Another request's, which this prompt shares.
    save(pool, TOKENS)
    calls = Calls(pool, PATIENCE)
    assert 0 < calls.pin(bodies.Body("chat", TOKENS, seconds=3600))["seconds"] < 1801
    assert calls.pin(bodies.Body("chat", TOKENS, seconds=60)) == {"tokens": 160, "seconds": 60}


def test_a_prefetch_brings_a_prompt_from_disk(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, memory="16MiB", disk_size="256MiB")
    with cluster.connect() as pool:
        calls, body = Calls(pool, PATIENCE), bodies.Body("chat", TOKENS)
        save(pool, TOKENS)
        assert calls.match(body)["hosts"] == {"127.0.0.1": {"memory": 160, "disk": 0}}
        flood(pool, 48)
        eventually(lambda: calls.match(body)["hosts"] == {"127.0.0.1": {"memory": 0, "disk": 160}})
        assert eventually(lambda: calls.prefetch(body), despite=(rangewell.Busy,)) == {"tokens": 160}
        assert calls.match(body)["hosts"] == {"127.0.0.1": {"memory": 160, "disk": 0}}


@contextlib.contextmanager
def engine_called(name: str) -> Iterator[str]:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps({"engine": name, "tokens": TOKENS}).encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_the_router_sends_a_request_to_the_host_of_its_state(pool: rangewell.Pool, service: Service) -> None:
    def chosen(router: Service, **body: object) -> set[str]:
        return {router.ask("completions", model="chat", **body)["engine"] for _ in range(40)}

    save(pool, TOKENS)
    with engine_called("near") as near, engine_called("far") as far:
        with prompt_service.router(service.url, f"elsewhere={far}", near) as router:
            assert chosen(router, prompt=TOKENS) == chosen(router, prompt="as text") == {"near"}
            assert chosen(router, prompt=[7] * 99) == {"near", "far"}
        with prompt_service.router(f"http://{free_address()}", f"elsewhere={far}", near) as router:
            assert chosen(router, prompt=TOKENS) == {"near", "far"}
