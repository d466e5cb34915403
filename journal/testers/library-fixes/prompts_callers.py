"""Whom the prompts service admits in a pool without a secret: its own user by every kind of socket, and no other.

It needs root, to become another user. The control gives the service --insecure, and expects both to be admitted.
"""

import os
import socket
import ssl
import subprocess
import sys

import lab

if os.geteuid() != 0:
    lab.not_reached("only root can become another user")


def ask(family, host, port, tls, user, header):
    if (child := os.fork()) == 0:
        try:
            os.setuid(user)
            connection = socket.socket(family)
            connection.settimeout(10)
            connection.connect((host, port))
            if tls:
                connection = tls.wrap_socket(connection)
            connection.sendall(b"GET /v1/models HTTP/1.1\r\nHost: x\r\n" + header + b"\r\n")
            os._exit(int(connection.recv(100).split()[1]) - 200 & 255)
        finally:
            os._exit(255)
    return 200 + os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


"".encode("idna")
BLANKS = [b"", b'""', b"''", b'" "', b"\t", b"\x1f", b"\x7f", b"\xef\xbb\xbf", b"\xc2\xa0", b"None"]
wrong, asked = [], 0
with lab.pool() as local:
    pem = local.scratch / "service.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=x", "-keyout", pem,
                    "-out", pem], check=True, capture_output=True)
    four = [(socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::ffff:127.0.0.1")]
    for listen, ways, secure in [("127.0.0.1", four, False), ("127.0.0.1", four, True),
                                 ("127.0.0.2", [(socket.AF_INET, "127.0.0.2")], False),
                                 ("[::1]", [(socket.AF_INET6, "::1")], False)]:
        flags = ["--tls-cert", pem, "--tls-key", pem] * secure + ["--insecure"] * lab.CONTROL
        service = subprocess.Popen([sys.executable, "-m", "rangewell.prompts", "--pool", local.address, "--listen",
                                    f"{listen}:0", *flags], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            if not (line := service.stdout.readline()):
                print(f"cannot listen at {listen}")
                continue
            port, tls = int(line.rpartition(b":")[2]), secure and ssl._create_unverified_context()
            for way in ways:
                cases = [(0, b"", True), (65534, b"", lab.CONTROL)]
                cases += [(65534, b"Authorization: Bearer " + each + b"\r\n", False)
                          for each in BLANKS if not lab.CONTROL]
                for user, header, admitted in cases:
                    status, asked = ask(*way, port, tls, user, header), asked + 1
                    if status not in ((200,) if admitted else (400, 401)):
                        wrong.append((listen, way[1], secure, user, header, status))
        finally:
            service.terminate(), service.wait()
lab.verdict(wrong, f"{len(wrong)} of {asked} calls got the wrong status {wrong[:6]}")
