"""Writes configuration files durably. A reader sees the whole file or none, and a secret is never world-readable."""

import os
from pathlib import Path


def write_file(path: Path, content: bytes, *, secret: bool = False, draft_suffix: str = "new") -> None:
    """Two that may write one file at once need different drafts."""
    draft = path.with_name(f".{path.name}.{draft_suffix}")
    draft.unlink(missing_ok=True)
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if secret else 0o644), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_folder(path.parent)


def sync_folder(folder: Path) -> None:
    """A new name survives a power loss only once its folder has been synced."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
