"""After the meta servers have restarted, SGLang must save as much of a new salted chat as of an unsalted one.

$KIND names the model, and $POLICY the write policy. With --control they are not restarted.
"""

from lab import *

KIND, POLICY = os.environ.get("KIND", "llama"), os.environ.get("POLICY", "write_through")
OPTIONS = ["--dtype=float16", "--max-mamba-cache-size=32"] if "qwen" in KIND else []


def case(lab):
    cluster = lab.start_pool()
    options = f"--hicache-write-policy={POLICY}", "--chunked-prefill-size=256", "--max-total-tokens=4096"
    (engine,) = lab.start(lab.sglang(KIND, *options, *OPTIONS))
    engine.submit(tokens(100)).tokens
    for name in [] if CONTROL else cluster.names("meta"):
        cluster.terminate(name), cluster.restart(name), time.sleep(2), cluster.await_ready()
    time.sleep(8)
    engine.wait_until_using_the_pool()
    figures = {}
    for salt in None, "user":
        fields = {"cache_salt": salt, "sampling_params": {"temperature": 0, "max_new_tokens": 40}}
        before, prompt = set(lab.pool.keys()), tokens(600)
        for _ in range(2):
            prompt = prompt + engine.submit(prompt, **fields).tokens + tokens(100)
        engine.submit(prompt[:400] + tokens(100), **fields).tokens
        time.sleep(1.5)
        objects = len(set(lab.pool.keys()) - before)
        engine.empty_own_cache()
        request = engine.submit(prompt, **fields)
        figures[salt] = objects, request.loaded
        time.sleep(1.5)
    refused = engine.log.count("older than a clear")
    return refused or figures[None] != figures["user"], f"(objects, tokens loaded) {figures}; {refused} refusals"


run(case)
