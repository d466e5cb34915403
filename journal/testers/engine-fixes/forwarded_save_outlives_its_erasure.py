"""An engine that cannot reach one meta server stores a user's state after the erasure. Needs root.

Promise: docs/prompts.md, "Once it has returned, nothing is stored for a request that reached its engine before".
Trigger: the link from the engine to one meta server drops packets, so its calls go through the other one.
Each user's client hangs up, and the salt is then erased. With --control no link is cut.
Cause: CopyOf in src/meta/forwarder.cc copies neither Place.wants_stamp nor Commit.as_of, and
PutOperation::Place commits without a date if the answer has no stamp.
"""

import os
import sys
import threading

if "OWN_NETWORK" not in os.environ:
    os.environ["OWN_NETWORK"] = "1"
    script = 'ip link set lo up && exec "$@"'
    os.execvp("unshare", ["unshare", "-n", "sh", "-c", script, "sh", sys.executable, *sys.argv])

from lab import *

ROUNDS, ENGINES_GROUP = 16, 4242


def cut(address):
    rule = f"meta skgid {ENGINES_GROUP} tcp dport {address.split(':')[1]} drop"
    rules = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def case(lab):
    cluster = lab.start_pool()
    lab.model("llama")
    os.setregid(ENGINES_GROUP, ENGINES_GROUP)
    engine = lab.vllm("llama", "--kv-cache-memory-bytes=256M", "--block-size=32", "--async-scheduling")
    os.setregid(0, 0)
    lab.start(engine)
    service, done = lab.service(), threading.Event()

    def others():
        while not done.is_set():
            ask(engine, tokens(1000), max_tokens=2, cache_salt="others")

    ask(engine, tokens(100))
    crowd = [threading.Thread(target=others) for _ in range(2)]
    [each.start() for each in crowd]
    lab.callback(lambda: (done.set(), [each.join() for each in crowd]))
    if not CONTROL:
        cut(cluster.processes["meta:1"]["listen"])
    time.sleep(15)
    prompts = {f"user-{number}": tokens(606) for number in range(ROUNDS)}
    for salt, prompt in prompts.items():
        body = {"prompt": prompt, "max_tokens": 500, "stream": True, "cache_salt": salt, "return_token_ids": True}
        with engine._http.stream("POST", "/v1/completions", json=body) as response:
            for _ in zip(range(16), response.iter_lines()):
                pass
        service.ask("erase", cache_salt=salt)
    done.set(), [each.join() for each in crowd], time.sleep(3)
    left = [salt for salt in prompts if lab.state_of(salt)]
    found = [service.ask("match", model="chat", token_ids=prompts[s], cache_salt=s)["tokens"] for s in left]
    refused = engine.log.count("Rangewell did not save")
    if not left and not refused:
        raise NotReached("no save came after its erasure")
    return left, f"{len(left)} of {ROUNDS} erased users have state, with {found} tokens; {refused} saves failed"


run(case)
