import re

from local_pool import ROOT

PROTOCOL_OF_RELEASE = {"0.1": 7}


def test_a_new_protocol_gets_a_new_version_number() -> None:
    (release,) = re.findall(r"Rangewell VERSION (\d+\.\d+)", (ROOT / "CMakeLists.txt").read_text())
    headers = "".join(file.read_text() for file in ROOT.glob("src/wire/*.h"))
    (protocol,) = map(int, re.findall(r"kProtocolVersion = (\d+)", headers))
    assert PROTOCOL_OF_RELEASE.get(release, protocol) == protocol, "raise the minor version in CMakeLists.txt"
