"""`init --replace` succeeds while the old objects are read, if the partition rejects packets and does not drop them.

Promise: docs/recovery.md: afterwards "no old object can be read", and the command "changes nothing, and exits with 3, unless each
[meta server] is in touch with the ledger, has stopped, or has been given up". O2.
One meta server and four of five nodes are beyond a firewall that has nft's plain `reject`. The kernel limits the rate of those answers,
so the operator tries up to four times. With --reset the firewall answers with resets, and with --control it drops. It needs root.

Cause: NobodyListensAt in src/cli/lease_renewers.cc takes ECONNREFUSED for a stopped server, which an ICMP "port unreachable" gives too.
"""

import itertools
import sys

sys.path.insert(0, "journal/testers/operator")
from hosts import *


def case(lab):
    lab.start_etcd()
    lab.pool(3, 5, ["--insecure"], ["--insecure"], ["--shards", 16])
    expected = fill(reader := lab.connect(), 100)
    tally(reader, expected)
    far = [1] + NODES[:4]
    pairs = list(itertools.product(far, set(SERVERS + NODES + [OPERATOR]) - set(far)))
    verdict = "drop" if CONTROL else "meta l4proto tcp reject with tcp reset" if "--reset" in sys.argv else "reject"
    rules = [f"add rule ip cuts drops ip saddr {lab.net}.{a} ip daddr {lab.net}.{b} {verdict}" for a, b in pairs + [(b, a) for a, b in pairs]]
    subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]), text=True, check=True)
    time.sleep(20)
    replaced = any(lab.run("init", "--replace", "--ledger", lab.ledger, "--timeout", 15, show=True).returncode == 0 for _ in range(4))
    dead = list(expected) if replaced else []
    stale = []
    for pause in 0, 15:
        time.sleep(pause)
        stale.append(tally(reader, dict.fromkeys(dead), 0.3).get("dead version", 0))
    return any(stale), f"{len(dead)} objects were ended; read at once and 15 s later: {stale}"


main(case, Hosts)
