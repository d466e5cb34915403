"""An exit handler that runs after OpenSSL's waits for another thread's call."""

import subprocess

from cluster.api.test_callers_process import PLUGIN, build_host_and_plugin, without_sanitizers
from known.harm import known_issue, promise

ON_A_THREAD = """
#include <thread>
extern "C" void Flush() { fputs("calling\\n", stderr), std::thread(Put).join(); }
"""


@without_sanitizers
@known_issue()
def test_an_exit_handler_may_wait_for_another_threads_call(start_pool, tmp_path) -> None:
    plugin = PLUGIN.replace("Flush", "Put").replace("{});", "{}, {std::chrono::milliseconds(100)});")
    command = [*build_host_and_plugin(plugin + ON_A_THREAD, tmp_path), start_pool().address, "libcrypto.so"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as host:
        try:
            assert "calling\n" in host.stderr
            assert host.wait(timeout=3) == 0
        except subprocess.TimeoutExpired:
            promise(False, "a put of 0.1 s has not ended after 3 s")
        finally:
            host.kill()
