"""The protocol by hand, for saying what no real client would. See src/wire/{handshake.h,messages.proto}."""

import hmac
import os
import socket
import struct
from collections.abc import Iterator

import google_crc32c

from local_pool import PATIENCE

PROTOCOL = 8
FRAME_HEADER_BYTES, READ_HEADER_BYTES = 12, 6
OK, DENIED = 1, 9


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def field(number: int, value: int | bytes | str) -> bytes:
    if isinstance(value, int):
        return _varint(number << 3) + _varint(value)
    value = value.encode() if isinstance(value, str) else value
    return _varint(number << 3 | 2) + _varint(len(value)) + value


def version_id(version: str) -> bytes:
    return struct.pack("<BQBQ", 1 << 3 | 1, int(version[:16], 16), 2 << 3 | 1, int(version[16:], 16))


def each_field(message: bytes) -> Iterator[tuple[int, int | bytes]]:
    rest = iter(message)

    def varint(byte: int) -> int:
        return byte if byte < 128 else byte & 127 | varint(next(rest)) << 7

    for byte in rest:
        number, kind = divmod(varint(byte), 8)
        value = 8 if kind == 1 else varint(next(rest))
        yield number, value if kind == 0 else bytes(next(rest) for _ in range(value))


def fields(message: bytes) -> dict[int, int | bytes]:
    return dict(each_field(message))


def checksum(data: bytes) -> bytes:
    return struct.pack("<I", google_crc32c.value(data))


def sealed(data: bytes) -> bytes:
    return data + checksum(data)


def greeting(hello: bytes = b"", protocol: int = PROTOCOL) -> bytes:
    return sealed(b"RNGW" + struct.pack("<HH", protocol, len(hello)) + hello)


def frame(message: bytes) -> bytes:
    return sealed(struct.pack("<I", len(message)) + checksum(message)) + message


def proof(token: str, side: str, nonces: bytes) -> bytes:
    key = bytes.fromhex(token.rpartition("/")[2])
    return hmac.digest(key, f"{side}/{PROTOCOL}/".encode() + nonces, "sha256")


class RawPeer:
    def __init__(self, target: str | socket.socket) -> None:
        if isinstance(target, str):
            host, port = target.split(":")
            target = socket.create_connection((host, int(port)))
        self.socket = target
        self.socket.settimeout(PATIENCE)
        self.send = self.socket.sendall

    def __enter__(self) -> "RawPeer":
        return self

    def __exit__(self, *_: object) -> None:
        self.socket.close()

    def receive(self, count: int = 1 << 20) -> bytes:
        """Fewer bytes only if the connection closes."""
        received = bytearray()
        try:
            while len(received) < count and (more := self.socket.recv(count - len(received))):
                received += more
        except ConnectionError:
            pass
        return bytes(received)

    def hear_hello(self) -> dict:
        magic, protocol, length = struct.unpack("<4sHH", self.receive(8))
        assert (magic, protocol) == (b"RNGW", PROTOCOL)
        return fields(self.receive(length + 4)[:length])

    def challenge(self, token: str, nonce: bytes | None = None) -> tuple[bytes, bytes]:
        """Returns both nonces, and the server's proof."""
        nonce = nonce or os.urandom(16)
        self.send(greeting(field(1, nonce) + field(2, token.rpartition("/")[0])))
        hello = self.hear_hello()
        return nonce + hello[1], hello[3]

    def log_in(self, token: str) -> "RawPeer":
        nonces, servers_proof = self.challenge(token)
        assert servers_proof == proof(token, "server", nonces)
        self.send(proof(token, "dialer", nonces))
        return self

    def call(self, number: int, body: bytes = b"") -> dict:
        self.send(frame(field(1, 1) + field(number, body)))
        return self.hear()

    def hear(self) -> dict:
        """The fields of the next frame."""
        return fields(self.receive(struct.unpack_from("<I", self.receive(FRAME_HEADER_BYTES))[0]))

    def hear_read_header(self) -> tuple[int, int]:
        """Its answer and its flags."""
        answer, flags, *_ = self.receive(READ_HEADER_BYTES)
        return answer, flags

    def response(self, number: int, body: bytes = b"") -> int:
        """OK also if the answer is something other than a response."""
        answer = self.call(number, body)
        return fields(answer[3]).get(1, 0) if 3 in answer else OK

    def read(self, version: str) -> int:
        """Asks for the first byte, and returns the node's answer."""
        body = field(1, version_id(version)) + field(2, bytes([0, 1, 0, 1])) + field(3, 10**7)
        self.send(frame(field(4, body)))
        return self.receive(1)[0]
