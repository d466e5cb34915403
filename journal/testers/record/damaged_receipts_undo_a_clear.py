"""After one damaged value in the ledger, a node that was away brings back objects that a clear had removed. The pool never halts.

Promise: guarantees.md, 19 and 10: a node that was only paused "never brings a removed version back". failures.md: after worse
  damage than one bit "the pool halts". metadata.md, of a receipt: "One that is missing or damaged can cost an object, but brings none back."
Trigger: a node with over 1,024 objects in a shard is paused, and their namespace is cleared. Four bytes of the shard's first cell
  of receipts are damaged, the meta server restarts, and the shard's log overflows before the node wakes.
Cause: src/meta/log/receipts.cc. Issue adds the receipts of a namespace and of a folder once for each holder, so only the first cell
  has them. Take skips a damaged cell and believes the others. Tombstones::DropUpToBase then trims the clear's tombstone,
  while the other cells still vouch for the versions that it had ended.
--control: nothing is damaged. --last: the last cell is damaged instead. --prefix: a folder is cleared, and not the namespace.
"""

import base64
import itertools
import json
import signal
import subprocess
import sys
import tempfile
import time

import rangewell
from lab import Lab, now
from shards import aimed

SHARDS, COUNT = 64, 1400  # With a quota of 24 MiB, a shard's log has room for 2,976 tombstones and 1,488 receipts.


def need(condition, why):
    if not condition:
        print("did not reach its case:", why)
        sys.exit(2)


def cells(prefix):
    found = json.loads(lab.etcdctl("get", prefix, "--prefix", "-w", "json").stdout).get("kvs", [])
    return [(base64.b64decode(cell["key"]).decode(), base64.b64decode(cell["value"])) for cell in found]


folder = tempfile.mkdtemp()
with Lab(folder, nodes=4, metas=1, etcds=1, shards=SHARDS, ledger_quota=24 << 20, memory="64MiB") as lab:
    pool, other = (rangewell.connect(lab.address, name, timeout=30) for name in "ab")
    keys = [aimed("a", f"user/k{i}", 1, SHARDS) for i in range(COUNT)]
    bystanders = [aimed("b", f"kept{i}", 1, SHARDS) for i in range(20)]
    need(pool.put_many(dict.fromkeys(keys, b"secret"), 60, replicas=4) == [True] * COUNT, "the puts failed")
    need(other.put_many(dict.fromkeys(bystanders, b"x"), 60, replicas=4) == [True] * 20, "the puts failed")
    lab.signal("node0", signal.SIGSTOP)
    time.sleep(15)
    cleared = pool.clear(prefix="user/" if "--prefix" in sys.argv else None, timeout=60)
    need(cleared == COUNT and not list(pool.keys()), "the clear failed")
    receipts = sorted(cells("rangewell/tombstones/0000/receipts/"), key=lambda cell: -len(cell[1]))
    need(len(receipts) == 2, f"{len(receipts)} cells of receipts")
    if "--control" not in sys.argv:
        key, value = receipts["--last" in sys.argv]
        subprocess.run(["etcdctl", f"--endpoints={lab.listen('etcd0')}", "put", key], check=True, capture_output=True,
                       input=value[:500] + bytes(byte ^ 0xFF for byte in value[500:504]) + value[504:])
    lab.stop("meta0", signal.SIGTERM)
    lab.start("meta0")
    need(lab.ready(["meta0"]), "the meta server did not start")

    # Another tenant's puts, of other keys. Each logs a tombstone, since the new owner does not know what node0 has.
    batches, end, numbers = set(), now() + 60, itertools.count()
    while len(batches - (present := {key for key, _ in cells("rangewell/tombstones/0000/") if "receipts" not in key})) < 3:
        need(now() < end, "the log did not overflow")
        batches |= present
        other.put_many({aimed("b", f"n{next(numbers)}", 1, SHARDS): b"x" for _ in range(100)}, 20)
        time.sleep(0.2)
    time.sleep(3)
    lab.signal("node0", signal.SIGCONT)
    time.sleep(8)
    back = [key for key, info in zip(keys, pool.stat_each(keys, 30)) if not isinstance(info, Exception)]
    read = sum(bytes(pool.read(key, timeout=5)) == b"secret" for key in back)
    print(f"the clear removed {cleared} objects. {read} can be read again, and {len(list(pool.keys()))} are listed. "
          f"The pool is {'serving' if pool.status(5)['serving'] else 'not serving'}. Logs: {folder}")
    print(sum(lab.listen("node0") in info.holders for info in other.stat_many(bystanders, 5)), "of 20 bystanders' replicas were kept")
    print(*(line for line in open(lab.file("meta0.log")) if "[error]" in line), end="")
sys.exit(bool(read))
