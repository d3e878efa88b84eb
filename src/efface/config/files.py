"""Writes configuration files so that a reader sees the whole file or none, and a secret is never world-readable."""

import os
from pathlib import Path


def write_file(path: Path, content: bytes, *, secret: bool = False) -> None:
    draft = path.with_name(f".{path.name}.new")
    draft.unlink(missing_ok=True)
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if secret else 0o644), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
