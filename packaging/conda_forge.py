"""conda_forge.py PREFIX LIST...: installs the packages in those lists from conda-forge, without conda."""

import asyncio
import os
import sys
from pathlib import Path

import rattler


def entries(path: Path) -> list[str]:
    return [line for line in path.read_text().splitlines() if line and not line.startswith("#")]


def install(prefix: Path, specs: list[str]) -> None:
    """Installs the newest packages that match. CONDA_CHANNEL_ALIAS names a mirror, as for conda."""
    channel = os.environ.get("CONDA_CHANNEL_ALIAS", "").rstrip("/") + "/conda-forge"

    async def solve_and_install() -> None:
        records = await rattler.solve(
            [channel.lstrip("/")], specs, virtual_packages=rattler.VirtualPackage.detect()
        )
        await rattler.install(records, prefix, show_progress=False)

    print(f"Installing from conda-forge into {prefix}: {', '.join(specs)}", flush=True)
    asyncio.run(solve_and_install())


def licences(prefix: Path, spec: str) -> tuple[str, Path]:
    """The name and version of the package that was installed for `spec`, and the folder of its licences."""
    records = map(rattler.PrefixRecord.from_path, (prefix / "conda-meta").glob("*.json"))
    (record,) = filter(rattler.MatchSpec(spec).matches, records)
    return f"{record.name.normalized}-{record.version}", Path(f"{record.extracted_package_dir}/info/licenses")


if __name__ == "__main__":
    install(Path(sys.argv[1]).resolve(), [spec for path in sys.argv[2:] for spec in entries(Path(path))])
    os._exit(0)  # A thread of rattler that asks for the interpreter while it shuts down aborts the process.
