#!/usr/bin/env python3
"""turns.py "BENCH ARGS" ROUNDS SECONDS PROFILE_LINES VARIANT...: changes base/trial.h's settings while one benchmark runs.
A variant is like LOWAT=256,CHUNKS=2, or - for none."""
import glob, json, mmap, os, re, statistics, struct, subprocess, sys, tempfile, time
names = re.search(r"KnobName \{(.*)\}", open("src/base/trial.h").read())[1].replace(" ", "").split(",")
args, rounds, seconds, lines, variants = sys.argv[1].split(), int(sys.argv[2]), float(sys.argv[3]), int(sys.argv[4]), sys.argv[5:]
file = tempfile.NamedTemporaryFile(); file.truncate(4096); knobs = mmap.mmap(file.fileno(), 4096)
def choose(variant):
    values = dict(p.split("=") for p in variant.split(",") if p != "-"); assert set(values) <= set(names)
    knobs[:8 * len(names)] = struct.pack(f"{len(names)}q", *(int(values.get(n, 0)) for n in names))
def cpu():
    total = 0
    for task in glob.glob("/proc/[0-9]*/task/*"):
        try:
            if open(task + "/comm").read().startswith("rw-") and os.readlink(task + "/exe").startswith(os.getcwd()): total += 1e7 * sum(map(int, open(task + "/stat").read().split()[13:15]))
        except OSError: pass
    return total / 1e9
def profile(): return subprocess.Popen(f"sleep .5; perf record -q -F 499 -C {','.join(map(str, os.sched_getaffinity(0)))} -o {file.name}.perf sleep {seconds * .8}", shell=True, stderr=subprocess.DEVNULL)
order = variants * rounds + [variants[0]] * (lines > 0); rows = {v: [] for v in variants}
is_slice = args[0] == "slice"
more = ["--seconds", str(seconds * len(order))] if is_slice else ["--seconds", str(seconds), "--rounds", str(len(order))]
choose(order[0]); began = time.time()
run = subprocess.Popen(["timeout", "170", "build/bin/rangewell-bench", *args, *more, *["--json"] * is_slice], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=os.environ | {"RW_KNOBS": file.name})
turn, cores, line = 0, [], ""
for line in run.stdout:
    if is_slice and "running for" in line:
        zero = time.time() + 6.1
        for i, variant in enumerate(order + ["-"]):
            time.sleep(max(0, zero + i * seconds - time.time())); choose(variant); cores.append(cpu())
            if lines and i == len(order) - 1: perf = profile()
    elif not is_slice and (found := re.search(r'(\w+) +(\{"readers.*\})', line)):
        r = json.loads(found[2]); ours = found[1] == "rangewell"
        if turn < len(variants) * rounds or not ours: rows.setdefault(order[turn] if ours else found[1], []).append([r[k] or 0 for k in ("reads_per_s", "p50_ms", "p99_ms", "cpu_s_per_gb")] + [r["failures"] + 1e6 * r["wrong"]])
        turn += ours
        if turn < len(order): choose(order[turn])
        if lines and ours and turn == len(order) - 1: perf = profile()
print("#", sys.argv[1], "%.0fs" % (time.time() - began))
if is_slice:
    r = json.loads(line)
    print(*(r[k] for k in ("p50_ms", "p99_ms", "cpu_s_per_gb", "failures", "wrong", "retries", "requests_per_read", "put_p50_ms", "generator_lag_p99_ms", "client_cores", "server_cores")))
    for i, variant in enumerate(variants * rounds):
        s = r["by_second"][int(i * seconds):int((i + 1) * seconds)]; n = sum(x["reads"] for x in s)
        rows[variant].append([n / seconds, *(statistics.mean(x.get(k) or 0 for x in s) for k in ("p50_ms", "p99_ms")), (cores[i + 1] - cores[i]) / n / .0544, sum(x["failures"] for x in s)])
for variant, all in rows.items():
    if all: c = list(zip(*all)); print(variant, "%.0f %.1f %.0f %.3f" % tuple(map(statistics.median, c[:4])), *["F%d" % sum(c[4])] * (sum(c[4]) > 0))
if lines:
    perf.wait()
    out = subprocess.getoutput(f"perf report -i {file.name}.perf --sort comm,sym 2>/dev/null; rm {file.name}.perf"); sums = {}
    for share, comm, sym in re.findall(r"([\d.]+)% +(\S+) +\[.\] (.*)", out):
        key = (comm[3] if comm.startswith("rw-") else "o") + ":" + sym.split("  ")[0].split("<")[0].split("::")[-1].strip("_ ")[:14]; sums[key] = sums.get(key, 0) + float(share); sums[key[0]] = sums.get(key[0], 0) + float(share)
    print(*("%s %.1f" % p for p in sorted(sums.items(), key=lambda p: -p[1])[:lines]))
