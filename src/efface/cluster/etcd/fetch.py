"""Run as a program: fetches a package's etcd from conda-forge to a path. The file appears whole or not at all."""

import asyncio
import os
import sys
import tempfile
from pathlib import Path

import rattler


async def fetch(target: Path, package: str, command: str = "etcd") -> None:
    with tempfile.TemporaryDirectory(dir=target.parent) as name:
        scratch = Path(name)
        packages = await rattler.solve(
            ["conda-forge"],
            [package],
            gateway=rattler.Gateway(cache_dir=scratch / "index"),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(packages, scratch / "prefix", cache_dir=scratch / "packages", show_progress=False)
        program = scratch / "prefix" / "bin" / command  # statically linked, so it needs nothing else from the prefix
        with program.open("rb") as written:
            os.fsync(written.fileno())
        program.rename(target)


if __name__ == "__main__":
    asyncio.run(fetch(Path(sys.argv[1]), sys.argv[2]))
