"""The wheel's `rangewell` command. It is apart from the package so that it starts without importing that."""

import os
import signal
import sys


def main() -> None:
    """Replaces this process with the native program."""
    for ignored_by_python in signal.SIGPIPE, signal.SIGXFSZ:
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execv(os.path.join(os.path.dirname(__file__), "rangewell"), sys.argv)
