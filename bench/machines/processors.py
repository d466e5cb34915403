"""What this machine's threads do with its processors, by the kernel's accounts and by sampling."""

import contextlib
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

PROCESSOR_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# By a thread's name. The benchmark's threads also run the part of each call that is done on the caller's.
ROLES = {
    "rw-client": "client",
    "rw-timer": "client",
    "rw-node": "node",
    "rw-meta": "meta",
    "etcd": "etcd",
    "rangewell-bench": "generator",
}
# A sample in the kernel counts for the first of these that its stack names.
USES = {
    "connecting": re.compile(r"__sys_connect|__sys_accept|__sys_socket|sock_close"),
    "network": re.compile(r"sock_|__sys_send|__sys_recv|net_rx_action|tcp_|udp_|tun_|splice"),
    "files": re.compile(r"ext4|xfs|blk_|fsync|filemap|proc_"),
    "paging": re.compile(r"page_fault|madvise|mmap|munmap"),
    "waking": re.compile(r"schedule|epoll|futex|eventfd|nanosleep|timer|try_to_wake_up|sysvec"),
}


def role_of(thread_name: str) -> str:
    return next((role for prefix, role in ROLES.items() if thread_name.startswith(prefix)), "other")


def processor_ticks() -> dict[str, int]:
    counts = Path("/proc/stat").read_text().split()[1 : 1 + len(PROCESSOR_STATES)]
    return dict(zip(PROCESSOR_STATES, map(int, counts), strict=True))


class Threads:
    def __init__(self) -> None:
        self._before: dict[str, list[int]] = {}

    def take(self) -> dict[str, list[int]]:
        """For each role, since the last call: µs running, µs waiting for a processor, and turns on one."""
        totals: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
        now = {}
        for process in Path("/proc").glob("[0-9]*/task"):
            with contextlib.suppress(OSError):  # It may end meanwhile.
                for thread in process.iterdir():
                    running, waiting, turns = map(int, (thread / "schedstat").read_text().split())
                    now[thread.name] = [running // 1000, waiting // 1000, turns]
                    before = self._before.get(thread.name, [0, 0, 0])
                    if before[2] < turns:
                        total = totals[role_of((thread / "comm").read_text())]
                        total[:] = (
                            a + b - c for a, b, c in zip(total, now[thread.name], before, strict=True)
                        )
        self._before = now
        return totals


class Profile:
    """Samples all processors with perf, which needs root."""

    def __init__(self, hertz: int) -> None:
        self._folder = tempfile.TemporaryDirectory()
        self._file = f"{self._folder.name}/samples"
        options = f"-a -e cpu-clock -F {hertz} -g --kernel-callchains -k monotonic --no-buildid -q"
        self._perf = subprocess.Popen(["perf", "record", *options.split(), "-o", self._file])

    def finish(self) -> dict[int, Counter[str]]:
        """For each second of Unix time, the samples of each "role use"."""
        self._perf.send_signal(signal.SIGINT)
        self._perf.wait()
        command = ["perf", "script", "-i", self._file, "-F", "comm,time,ip,sym"]
        text = subprocess.run(command, capture_output=True, text=True, errors="replace", check=True).stdout
        offset = time.time() - time.monotonic()
        seconds: dict[int, Counter[str]] = defaultdict(Counter)
        for sample in text.strip().split("\n\n"):
            head, _, stack = sample.partition("\n")
            name, at = head.strip().rstrip(":").rsplit(maxsplit=1)
            if not name.startswith("swapper"):
                seconds[int(float(at) + offset)][f"{role_of(name)} {use_of(stack)}"] += 1
        return seconds


def use_of(kernel_stack: str) -> str:
    if not kernel_stack.strip():
        return "computing"
    return next((use for use, names in USES.items() if names.search(kernel_stack)), "kernel")
