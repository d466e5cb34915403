"""The client side of the systems that rangewell-bench drives through Python.

The benchmark starts this with a JSON object of settings. Each inherited socket is one reader: it brings
orders, and the bytes are put from or read into memory shared with the benchmark, which checks them.
"""

import ctypes
import json
import mmap
import signal
import socket
import struct
import sys
import threading

ORDER = struct.Struct("=IIQ")  # See PythonClients::Order.
LOAD, READ = 0, 1
DONE, FAILED = b"\0", b"\1"
PR_SET_TIMERSLACK = 29


class Rangewell:
    def __init__(self, settings, memory):
        import rangewell

        self.pool = rangewell.connect(settings["address"])
        self.error = rangewell.Error
        self.memory = memoryview(memory)
        layers, layer, prefix = settings["layers"], settings["layer_bytes"], settings["prefix_bytes"]
        self.ranges = rangewell.strided(0, prefix, layer, layers)
        self.read_bytes = layers * prefix

    def read(self, key, offset):
        try:
            self.pool.read(key, self.ranges, into=self.memory[offset : offset + self.read_bytes], timeout=10)
        except self.error:
            return False
        return True


def join_mooncake(settings, segment_bytes):
    from mooncake.store import MooncakeDistributedStore

    store = MooncakeDistributedStore()
    status = store.setup("127.0.0.1", "P2PHANDSHAKE", segment_bytes, 16 << 20, "tcp", "", settings["address"])
    if status != 0:
        sys.exit(f"Mooncake's setup returned {status}")
    return store


class Mooncake:
    def __init__(self, settings, memory):
        # Threads inherit the slack. It keeps the library's short sleeps from burning whole cores.
        ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, ctypes.c_ulong(settings["timer_slack_ns"]), 0, 0, 0)
        self.store = join_mooncake(settings, 0)
        self.memory = ctypes.c_char.from_buffer(memory)
        self.base = ctypes.addressof(self.memory)
        if self.store.register_buffer(self.base, len(memory)) != 0:
            sys.exit("Mooncake could not register the buffers")
        layers, layer, self.prefix = settings["layers"], settings["layer_bytes"], settings["prefix_bytes"]
        self.object_bytes = layers * layer
        self.sources = [[[i * layer for i in range(layers)]]]
        self.destinations = [[[i * self.prefix for i in range(layers)]]]
        self.sizes = [[[self.prefix] * layers]]
        self.segments = settings["segments"]
        self.objects, self.copies = settings["objects"], settings["copies"]

    def load(self, key, offset):
        from mooncake.store import ReplicateConfig

        # An even spread, as the floor and Redis have. Left alone, it picks segments at random.
        config = ReplicateConfig()
        config.replica_num = self.copies
        places = range(int(key), int(key) + self.copies)
        config.preferred_segments = [self.segments[place % len(self.segments)] for place in places]
        # Its own eviction runs in the background, and puts fail while that lags. This spares it both.
        if int(key) >= self.objects:
            self.store.remove(str(int(key) - self.objects), True)
        return self.store.put_from(key, self.base + offset, self.object_bytes, config) == 0

    def read(self, key, offset):
        moved = self.store.get_into_ranges(
            [self.base + offset], [[key]], self.destinations, self.sources, self.sizes
        )
        return moved == self.sizes


def serve_reader(client, orders):
    while order := orders.recv(ORDER.size, socket.MSG_WAITALL):
        verb, number, offset = ORDER.unpack(order)
        call = client.read if verb == READ else client.load
        orders.sendall(DONE if call(str(number), offset) else FAILED)


def main():
    settings = json.loads(sys.argv[1])
    if settings["role"] == "mooncake-segment":
        store = join_mooncake(settings, settings["segment_bytes"])
        print(f"\nmounted {store.get_hostname()}\n", end="", flush=True)
        signal.pause()
    with open(settings["memory"], "r+b") as file:
        memory = mmap.mmap(file.fileno(), 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE)
    client = {"rangewell": Rangewell, "mooncake": Mooncake}[settings["role"]](settings, memory)
    for _ in range(settings["readers"]):
        orders = socket.socket(socket.AF_UNIX)
        orders.connect(settings["orders"])
        threading.Thread(target=serve_reader, args=(client, orders)).start()


if __name__ == "__main__":
    main()
