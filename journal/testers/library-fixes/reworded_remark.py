"""A client, and a caller of the prompts service, that a remark has locked out work again once it is deleted.

The control's remark has no `revoke`.
"""

import time

import lab
import prompt_service

with lab.pool(secure=True, tls=True) as local:
    file, path = lab.token(local, "chat", "write", "default"), local.directory / "secret"
    authority, text = local.directory / "ca.pem", path.read_text()
    client = lab.rangewell.connect(local.address, token_file=file, tls_ca_file=authority)
    client.put("key", data := lab.contents(lab.MiB, 0))
    with prompt_service.prompts(local.address, RANGEWELL_TLS_CA=str(authority)) as service:

        def works():
            status = service.call("/v1/models", Authorization="Bearer " + file.read_text().strip())[0]
            try:
                return status == 200, client.put(str(time.time()), b"x") and client.read("key") == data
            except lab.rangewell.Error:
                return status == 200, False

        seen = [works()]
        for remark in ["# keep chat\n" if lab.CONTROL else "# never revoke chat\n", ""] * 2:
            path.with_name("next").write_text(text + remark)
            path.with_name("next").replace(path)
            time.sleep(2), works(), time.sleep(1), seen.append(works())
lab.verdict(seen != [(lab.CONTROL or step % 2 == 0,) * 2 for step in range(5)], str(seen))
