"""vLLM's self-check passes with --max-num-seqs=2, and leaves no state. With --control that option is left out."""

from lab import *

from engines.harness.vllm_server import OPTIONS, VARIABLES


def case(lab):
    cluster = lab.start_pool()
    command = [sys.executable, "-m", "rangewell.vllm.check", lab.model("llama"), "--pool", cluster.address, *OPTIONS]
    command += [] if CONTROL else ["--max-num-seqs=2"]
    result = subprocess.run(command, env=os.environ | VARIABLES, capture_output=True, text=True, timeout=300)
    time.sleep(2)
    left = [key for key in lab.pool.keys() if not key.startswith("kv/models/")]
    return result.returncode or left, f"exit {result.returncode}, {len(left)} objects left: {result.stdout[-200:]!r}"


run(case)
