"""The commit that this release is rolled out over. previous.json names it, and describes its schemas.

`python -m tests.upgrade.previous COMMIT` moves both to another commit.
"""

import io
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).parent
DESCRIPTION = HERE / "previous.json"


def description() -> dict:
    return json.loads(DESCRIPTION.read_text())


def _git(*arguments: str) -> bytes:
    done = subprocess.run(["git", *arguments], cwd=HERE.parents[1], capture_output=True, check=False)
    if done.returncode:
        raise OSError(f"git {' '.join(arguments)} needs a full clone: {done.stderr.decode().strip()}")
    return done.stdout


def install(commit: str, folder: Path) -> Path:
    """Returns what to put on PYTHONPATH to run that commit, with a kernel that is built from its own source."""
    with tarfile.open(fileobj=io.BytesIO(_git("archive", commit, "src", "pyproject.toml"))) as archive:
        archive.extractall(folder, filter="data")
    source, release = folder / "src", tomllib.loads((folder / "pyproject.toml").read_text())["project"]["version"]
    (about := source / f"efface-{release}.dist-info").mkdir()
    (about / "METADATA").write_text(f"Metadata-Version: 2.1\nName: efface\nVersion: {release}\n")
    subprocess.run([sys.executable, source / "efface/engine/native/build.py"], check=True)
    return source


def take(commit: str) -> None:
    commit = _git("rev-parse", "--verify", f"{commit}^{{commit}}").decode().strip()
    with tempfile.TemporaryDirectory() as folder:
        environment = os.environ | {"PYTHONPATH": str(install(commit, Path(folder)))}
        described = json.loads(subprocess.check_output([sys.executable, "-P", HERE / "describe.py"], env=environment))
    parts = [f'"commit": "{commit}"', f'"version": {described.pop("version")}']
    for section, entries in described.items():  # a line for each, so that a change is easy to read
        lines = (f"{json.dumps(name)}: {json.dumps(entry)}" for name, entry in sorted(entries.items()))
        parts.append(f'"{section}": {{\n' + ",\n".join(lines) + "\n}")
    DESCRIPTION.write_text("{\n" + ",\n".join(parts) + "\n}\n")


if __name__ == "__main__":
    take(*sys.argv[1:])
