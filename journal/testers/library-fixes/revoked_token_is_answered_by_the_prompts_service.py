"""The prompts service goes on answering a token that every server has revoked.

Promise: each caller may do only what its token allows (N6), and a revoked token's connections are closed at their
next request (S3). The control first uses the token after its revocation.
"""

import time

import lab
import prompt_service
from rangewell import kv
from rangewell.kv import directory
from rangewell.kv.naming import Naming, VllmHashes

FULL = kv.Group(kv.Layout("model", "uint8", 1, 1024, 16), 16)
NAMING = Naming(("chat",), "vLLM 0", (FULL,), VllmHashes("sha256", "00", 16, 0, True), 16, 1)
TOKENS = list(range(161))


def denied(local, file):
    try:
        lab.rangewell.connect(local.address, token_file=file).close()
    except lab.rangewell.Denied:
        return True


answered = []
with lab.pool(secure=True) as local, local.connect() as pool, prompt_service.prompts(local.address) as service:
    directory.register(pool, NAMING, 60)
    kv.HybridCache(pool, NAMING.groups).save(NAMING.prompt(TOKENS, ""), [kv.Tensors([bytes(1024 * 161)])], [160], timeout=60)
    for number, path in enumerate(["/v1/match", "/v1/match", "/v1/models", "/v1/pin"]):
        file = lab.token(local, f"t{number}", "write", "default")
        body = None if path == "/v1/models" else {"model": "chat", "token_ids": TOKENS}
        ask = lambda: service.call(path, body, Authorization="Bearer " + file.read_text().strip())  # noqa: E731
        if not lab.CONTROL and ask()[0] != 200:
            lab.not_reached(f"the token did not work: {ask()}")
        with open(local.directory / "secret", "a") as secret:
            secret.write(f"revoke t{number}\n")
        time.sleep(1.5)
        lab.eventually(lambda: denied(local, file))
        began, good = time.monotonic(), []
        while (answer := ask())[0] == 200 and time.monotonic() < began + 20:
            good.append(answer[1]), time.sleep(0.1)
        print(f"{path}: {len(good)} answers for {time.monotonic() - began:.1f} s, {str(good[-1:])[:60]}, then {answer}")
        answered += good
lab.verdict(answered, f"{len(answered)} calls with a revoked token were answered")
