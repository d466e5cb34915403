"""Makes a wheel self-contained, and keeps its shared libraries apart from all others in a process."""

import subprocess
import sys
from pathlib import Path
from typing import cast

from elftools.elf.elffile import ELFFile
from elftools.elf.sections import SymbolTableSection

PLATFORM = "manylinux_2_28_x86_64"


def run_module(*arguments: object) -> None:
    subprocess.run([sys.executable, "-m", *map(str, arguments)], check=True)


def exported(library: Path) -> set[str]:
    with ELFFile.load_from_path(str(library)) as elf:
        symbols = cast(SymbolTableSection, elf.get_section_by_name(".dynsym")).iter_symbols()
        return {symbol.name for symbol in symbols if symbol.name and symbol["st_shndx"] != "SHN_UNDEF"}


def bundle(wheel: Path, scratch: Path) -> None:
    """Rewrites `wheel`. Fails if that needs more of a system than PLATFORM promises."""
    run_module("auditwheel", "repair", "--plat", PLATFORM, "--only-plat", "--wheel-dir", scratch, wheel)
    run_module("wheel", "unpack", "--dest", scratch / "unpacked", scratch / wheel.name)
    (tree,) = (scratch / "unpacked").iterdir()

    # auditwheel renames only the files. Another protobuf that was loaded globally would still take our calls.
    libraries = list(tree.glob("rangewell.libs/*"))
    symbols = sorted({symbol for library in libraries for symbol in exported(library)})
    (scratch / "names").write_text("".join(f"{symbol} rangewell_{symbol}\n" for symbol in symbols))
    for binary in *libraries, *tree.glob("rangewell/*.so"), tree / "rangewell_program/rangewell":
        subprocess.run(["patchelf", "--rename-dynamic-symbols", scratch / "names", binary], check=True)
    run_module("wheel", "pack", "--dest-dir", wheel.parent, tree)
