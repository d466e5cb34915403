"""A client that shares a node's memory, by hand. See src/io/unix_stream.cc and src/wire/record_stream.h."""

import os
import socket
import struct

from cluster.raw_peer import (
    OK,
    READ_HEADER_BYTES,
    RawPeer,
    _varint,
    field,
    frame,
    greeting,
    proof,
    version_id,
)

RECORD = struct.Struct("<IIQQ")
INLINE, REFERENCE, SLAB, WANT_RING, RING, CREDIT = range(6)
SO_NETNS_COOKIE = 71


def socket_name(address: str) -> str:
    return f"\0rangewell/{address}"


def read_request(version: str, length: int, viewer: int = 0) -> bytes:
    extents = b"".join(map(_varint, (0, length, 0, 1)))
    body = field(1, version_id(version)) + field(2, extents) + field(3, 10**8)
    return frame(field(4, body + _varint(20 << 3 | 1) + struct.pack("<Q", viewer)))


class LocalPeer(RawPeer):
    """Keeps every descriptor that it is given."""

    def __init__(self, address: str, token: str | None) -> None:
        super().__init__(socket.socket(socket.AF_UNIX))
        self.descriptors: list[int] = []
        self.socket.connect(socket_name(address))
        if token is None:  # For a pool without a secret.
            self.send(greeting())
            return
        (cookie,) = struct.unpack("<Q", self.socket.getsockopt(socket.SOL_SOCKET, SO_NETNS_COOKIE, 8))
        nonces, _ = self.challenge(token)
        self.send(proof(token, "dialer", f"unix/{cookie:016x}".encode() + nonces))

    def __exit__(self, *_: object) -> None:
        self.socket.close()
        for descriptor in self.descriptors:
            os.close(descriptor)

    def receive(self, count: int = 1 << 20) -> bytes:
        received = b""
        try:
            while len(received) < count:
                more, descriptors, _, _ = socket.recv_fds(self.socket, count - len(received), 64)
                self.descriptors += descriptors
                if not more:
                    break
                received += more
        except ConnectionError:
            pass
        return received

    def send_inline(self, data: bytes) -> None:
        self.send(RECORD.pack(INLINE, len(data), 0, 0) + data)

    def receive_answer(self, length: int) -> int | None:
        """Takes the records of an answer of so many bytes, and returns its code, or None if it is cut off."""
        inline, referenced = b"", 0
        while len(inline) < READ_HEADER_BYTES or (
            inline[0] == OK and len(inline) + referenced < READ_HEADER_BYTES + length
        ):
            if len(record := self.receive(RECORD.size)) < RECORD.size:
                return None
            kind, size, _, _ = RECORD.unpack(record)
            if kind == INLINE:
                inline += self.receive(size)
            referenced += size if kind == REFERENCE else 0
        return inline[0]

    def ask(self, version: str, length: int, viewer: int = 0) -> int | None:
        self.send_inline(read_request(version, length, viewer))
        return self.receive_answer(length)

    def send_ack(self) -> None:
        self.send_inline(frame(field(5, field(2, 1))))

    def everything_visible(self) -> bytes:
        return b"".join(os.pread(one, os.fstat(one).st_size, 0) for one in self.descriptors)
