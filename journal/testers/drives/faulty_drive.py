"""A stand-in for an SSD: a FUSE file system with one file, whose transfers can fail, hang or be slow.

Usage: faulty_drive.py FOLDER IMAGE. Each line on stdin is a JSON object that replaces the faults, and is answered on stdout.
Its keys are "read", "write" (with flushes) and "open". A value is "stall", an errno's name, or seconds of delay.
"""

import ctypes, errno, json, os, select, struct, sys, time

folder, image = sys.argv[1:]
store = os.open(image, os.O_RDWR | os.O_CREAT, 0o600)
fuse = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0,max_read=1048576".encode()
if ctypes.CDLL(None, use_errno=True).mount(b"drive", folder.encode(), b"fuse", 0, options):
    sys.exit(os.strerror(ctypes.get_errno()))
LOOKUP, GETATTR, SETATTR, OPEN, READ, WRITE, STATFS, FSYNC, INIT, CREATE, FALLOCATE = 1, 3, 4, 14, 15, 16, 17, 20, 26, 35, 43
KINDS = {READ: "read", WRITE: "write", FSYNC: "write", OPEN: "open"}
UNANSWERED, TRIVIAL = {2, 36, 42}, {18, 25, 29, 34}
OPENED = struct.pack("QII", 0, 1 | 64, 0)  # Direct, with parallel writes.
faults, waiting, exists = {}, [], os.fstat(store).st_size > 0


def attributes(node):
    size = os.fstat(store).st_size if node == 2 else 0
    return struct.pack("6Q10I", node, size, (size + 511) // 512, *[0] * 6, 0o100600 if node == 2 else 0o40700, 1, 0, 0, 0, 4096, 0)


def perform(code, node, body):
    global exists
    entry = lambda: struct.pack("4Q2I", 2, 0, 0, 0, 0, 0) + attributes(2)
    if code == INIT:  # Asynchronous reads and direct I/O, of up to 1 MiB.
        return struct.pack("4I2H2I2H8I", 7, 38, 0, 1 | 32 | 1 << 15 | 1 << 22, 1024, 1000, 1 << 20, 1, 256, 0, *[0] * 8)
    if code == LOOKUP:
        return entry() if exists and bytes(body).startswith(b"rangewell.disk\0") else errno.ENOENT
    if code == CREATE:
        exists = True
        return entry() + OPENED
    if code == SETATTR and struct.unpack_from("I", body)[0] & 8:
        os.ftruncate(store, struct.unpack_from("Q", body, 16)[0])
    if code in (GETATTR, SETATTR):
        return struct.pack("QII", 0, 0, 0) + attributes(node)
    if code == FALLOCATE:
        os.ftruncate(store, max(os.fstat(store).st_size, sum(struct.unpack_from("QQ", body, 8))))
    if code in (READ, WRITE):
        offset, size = struct.unpack_from("QI", body, 8)
        return os.pread(store, size, offset) if code == READ else struct.pack("II", os.pwrite(store, body[40:], offset), 0)
    if code == STATFS:
        return struct.pack("5Q4I6I", *[1 << 24] * 5, 4096, 255, 4096, 0, *[0] * 6)
    return OPENED if code == OPEN else b"" if code in TRIVIAL | {FSYNC, FALLOCATE} else errno.ENOSYS


def is_held_up(since, code):
    fault = faults.get(KINDS.get(code))
    return fault == "stall" or (isinstance(fault, (int, float)) and time.monotonic() < since + fault)


def answer(code, unique, node, body):
    fault = faults.get(KINDS.get(code))
    result = getattr(errno, fault) if isinstance(fault, str) else perform(code, node, body)
    error, result = (-result, b"") if isinstance(result, int) else (0, result)
    try:
        os.writev(fuse, [struct.pack("IiQ", 16 + len(result), error, unique), result])
    except FileNotFoundError:
        pass


print(flush=True)
buffer = memoryview(bytearray(2 << 20))
while True:
    ready = select.select([fuse, 0], [], [], 0.005 if waiting else None)[0]
    if 0 in ready:
        faults = json.loads(sys.stdin.readline() or sys.exit())
        print(flush=True)
    if fuse in ready:
        try:
            length = os.readv(fuse, [buffer])
            code, unique, node = struct.unpack_from("=IQQ", buffer, 4)
            if is_held_up(time.monotonic(), code):
                waiting.append((time.monotonic(), code, unique, node, bytes(buffer[40:length])))
            elif code not in UNANSWERED:
                answer(code, unique, node, buffer[40:length])
        except BlockingIOError:
            pass
    before, waiting = waiting, []
    for request in before:
        waiting.append(request) if is_held_up(*request[:2]) else answer(*request[1:])
