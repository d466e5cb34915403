#!/usr/bin/env python3
"""Tells what the machine and its network did, apart from the pool. Prints lines of JSON until SIGTERM.

Run it on every machine. It answers UDP echoes, and sends its own to the peers in turn.
"""

import argparse
import contextlib
import itertools
import json
import signal
import socket
import struct
import threading
import time

from processors import Profile, Threads, processor_ticks

ECHO = struct.Struct("!?d")  # Whether it is the answer, and the Unix time at which the question was sent.
LOST_AFTER = 3


class Echoes:
    def __init__(self, address: str, port: int) -> None:
        self._port = port
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((address, port))
        self._lock = threading.Lock()  # Guards the two fields below.
        self._waiting: dict[float, str] = {}
        self._round_trips_ms: list[float] = []

    def send(self, peers: list[str], rate: float) -> None:
        for peer in itertools.cycle(peers):
            sent = time.time()
            with self._lock:
                self._waiting[sent] = peer
            self._send(ECHO.pack(False, sent), (peer, self._port))
            time.sleep(1 / rate)

    def receive(self) -> None:
        while True:
            packet, sender = self._socket.recvfrom(ECHO.size)
            is_answer, sent = ECHO.unpack(packet)
            if not is_answer:
                self._send(ECHO.pack(True, sent), sender)
                continue
            with self._lock:
                if self._waiting.pop(sent, None):
                    self._round_trips_ms.append(round(1000 * (time.time() - sent), 1))

    def take(self) -> dict[str, object]:
        """The echoes that were answered or given up since the last call."""
        with self._lock:
            overdue = [sent for sent in self._waiting if sent < time.time() - LOST_AFTER]
            lost = [(round(sent, 2), self._waiting.pop(sent)) for sent in overdue]
            answered, self._round_trips_ms = self._round_trips_ms, []
        return {"echo_ms": answered, "lost": lost}

    def _send(self, packet: bytes, to: tuple[str, int]) -> None:
        with contextlib.suppress(
            OSError
        ):  # A link that is cut may refuse the packet. It then counts as lost.
            self._socket.sendto(packet, to)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", nargs="?", help="this machine's; without it, there are no echoes")
    parser.add_argument("peers", nargs="*", help="the addresses to send echoes to")
    parser.add_argument("--port", type=int, default=7420)
    parser.add_argument("--rate", type=float, default=15, help="echoes a second, in all")
    parser.add_argument("--every", type=float, default=1, help="seconds between lines")
    parser.add_argument("--profile", type=int, default=0, help="samples a second, for the last line")
    args = parser.parse_args()

    profile = Profile(args.profile) if args.profile else None
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    threads = Threads()
    echoes = Echoes(args.address, args.port) if args.address else None
    if echoes:
        threading.Thread(target=echoes.receive, daemon=True).start()
        threading.Thread(target=echoes.send, args=(args.peers, args.rate), daemon=True).start()
    while not signal.sigtimedwait([signal.SIGTERM], args.every):
        line = {"time": round(time.time(), 2), **processor_ticks(), "threads": threads.take()}
        print(json.dumps(line | (echoes.take() if echoes else {})), flush=True)
    if profile:
        print(json.dumps({"profile": profile.finish()}))


if __name__ == "__main__":
    main()
