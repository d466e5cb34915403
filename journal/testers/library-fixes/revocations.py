"""Revocations that are appended to every kind of open last line, or typed oddly, hold on the meta server and the node.

With `--seen`, the servers have read the last line before anything is appended.
A bystander's token must keep working. The control appends nothing, and expects every token to work.
"""

import os
import sys
import time

import lab

# The last line, and what is appended to it. S is the secret, P the pool's id, N the name and T the token.
FORMS = [("S", "revoke N\n"), ("S\n# note", "revoke N\n"), ("S # note", "revoke N"), ("S\npool P", "revoke N\n"),
         ("S\nrevoke other", "revoke N\n"), ("S\nrevoke N", "revoke other\n"), ("S\nrevoke other # why", "revoke N\n"),
         ("S\n#", "revoke T\n"), ("S\r\n# note\r", "revoke N\r\n"), ("S\n# note", '"revoke N"\n'),
         ("S\n# note", "REVOKE: other, N # why\n"), ("S\n# revoke", "revoke N\n"), ("S\nrevoke", "revoke N\n"),
         ("S\nrevoke N", "# a remark\n"), ("S\nrevoke N", "pool P\n"), ("S\nrevoke N", "S\n"),
         ("S\nrevoke T", "revoke other\n"), ("S\nrevoke 'N'", "revoke other\n"), ("S\nrevoke N", "Z\n"),
         ('S\n"revoke other"', '"revoke N"\n'), ('S\n"revoke N"', '"revoke other"\n')]


def works(local, file):
    try:
        with lab.rangewell.connect(local.address, token_file=file) as client:
            return client.read("key") == b"x"
    except lab.rangewell.Denied:
        return False


wrong = []
with lab.pool(secure=True, nodes=1, metas=1, replicas=1) as local:
    local.connect().put("key", b"x")
    path = local.directory / "secret"
    secret = next(line for line in path.read_text().splitlines() if line[:1] != "#" and line[:5] != "pool ")
    files = [lab.token(local, f"name{number}", "read", "default") for number in range(len(FORMS))]
    bystander = lab.token(local, "bystander", "read", "default")
    for number, ((last, added), file) in enumerate(zip(FORMS, files)):
        words = {"S": secret, "P": local.id, "N": f"name{number}", "T": file.read_text().strip(), "Z": "7c" * 32}
        for form in [last] * ("--seen" in sys.argv) + [last + added]:
            text = "".join(words.get(letter, letter) for letter in form)
            path.with_name("next").write_text(secret + "\n" if lab.CONTROL else text)
            os.replace(path.with_name("next"), path)
            time.sleep(1.6)
        if works(local, file) != lab.CONTROL or not works(local, bystander):
            wrong.append((last, added))
lab.verdict(wrong, f"{len(wrong)} of {len(FORMS)} forms went wrong: {wrong}")
