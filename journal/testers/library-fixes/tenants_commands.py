"""One tenant's admin runs every command, in a sound pool and in one whose ledger is lost, and learns of no other.

An admin of '*' must still be able to resize, and to recover. The control gives the tenant '*', and so expects it
to be shown the other namespace.
"""

import subprocess

import lab

with lab.pool(secure=True, nodes=4, ledger="sqlite") as local:
    with local.connect("other-tenant") as other:
        other.set_quota("other-tenant", 123456789)
        for number in range(40):
            other.put(f"hidden-key-{number}", lab.contents(lab.MiB, number))
            other.read(f"hidden-key-{number}")
    mine = lab.token(local, "chat-admin", "admin", "*" if lab.CONTROL else "chat")
    every = lab.token(local, "every", "admin", "*")
    node = local.processes["node:0"]["listen"]

    def run(token, *words):
        env = lab.environment(local) | {"RANGEWELL_TOKEN_FILE": str(token), "RANGEWELL_POOL": local.address}
        ended = subprocess.run([lab.PROGRAM, *words], env=env, stdin=subprocess.DEVNULL, text=True,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=100)
        print(words[:2], ended.returncode, ended.stdout.strip()[-100:].replace("\n", " | "))
        return ended.returncode, ended.stdout

    looks = [["status"], ["status", "--json"], ["plan"], ["plan", "--json"], ["quota", "chat"],
             ["forget", "absent"], ["recover", "--ledger", f"sqlite:{local.scratch}/mine.db"]]
    said = [run(mine, *words) for words in [*looks, ["drain", node], ["drain", "--cancel", node]]]
    refused = [run(mine, "resize", node, "60MiB")[0]]
    allowed = [run(every, "resize", local.processes["node:1"]["listen"], "16MiB")[0]]
    local.kill(*local.names("meta"))
    ledger = lab.Path(local.ledger_flags()[0].partition("sqlite:")[2])
    for file in ledger.parent.glob(ledger.name + "*"):
        file.unlink()
    local.restart(*local.names("meta"))
    local.await_halt()
    said += [run(mine, *words) for words in looks]
    if not lab.CONTROL:
        refused.append(run(mine, "recover", "--yes", *local.ledger_flags())[0])
    allowed.append(lab.eventually(lambda: run(every, "recover", "--yes", *local.ledger_flags())[0] == 0) - 1)
    with local.connect("other-tenant") as other:
        lab.eventually(lambda: other.put("after", b"x") or True, despite=(lab.rangewell.Error,))
        kept = sum(other.read(f"hidden-key-{n}") == lab.contents(lab.MiB, n) for n in range(40))
shown = sum(any(word in text for word in ("other-tenant", "hidden-key", "123456789")) for _, text in said)
wrong = not shown if lab.CONTROL else shown or not all(refused)
lab.verdict(wrong or any(allowed) or kept < 40,
            f"{shown} of {len(said)} commands showed the other tenant; exits {refused} and {allowed}; {kept} of 40 kept")
