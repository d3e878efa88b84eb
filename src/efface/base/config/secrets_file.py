"""Overwrites keys in a node's secrets.toml where they lie, so that the file keeps its owner and its links.

The keys and the checksum all lie in the file's first sector, which a disk writes whole or not at all.
"""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from io import FileIO
from pathlib import Path

import msgspec
from msgspec.structs import replace

from efface.base.config import audit_key
from efface.base.config.settings import SECRETS_FILE, SECRETS_FORMAT, ConfigError, NodeConfig, checksum, load

SECTOR_BYTES = 512
STILL_HOLDS = "its folder still holds"  # begins a node's warning, once the keepers can give that key back
AUDIT_KEY_LABEL, CERTIFICATE_SECRET_LABEL = "the audit key", "the certificate secret"
_SEALED_TABLE = b"\n[sealed]"


class SecretsFile:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def destroy_keys(self) -> None:
        """For a removed node, whose folder must sign nothing and test no id. The rest still loads."""
        with self._locked() as (file, config):
            keyless = replace(config, node_signing_key=bytes(len(config.node_signing_key)))
            _write(file, 0, _changed(file.readall(), config, keyless, "node_signing_key"))
        self.drop_certificate_secret()
        self.seal_audit_key()

    def drop_certificate_secret(self) -> None:
        if not self._read().certificate_secret:
            return
        with self._locked() as (file, config):
            if config.certificate_secret:
                dropped = replace(config, certificate_secret=b"")
                _write(file, 0, _changed(file.readall(), config, dropped, "certificate_secret"))

    def seal_audit_key(self) -> None:
        """Leaves only the sealed form of the key. After a crash the file has the key, that form, or both."""
        if not self._read().audit_key:
            return
        with self._locked() as (file, config):
            if not config.audit_key:
                return
            after = audit_key.sealed_in(config)
            text = file.readall().partition(_SEALED_TABLE)[0]
            # An earlier release would take a missing key for an empty one, so it must refuse the file.
            changed = _changed(text, config, after, "audit_key")
            changed = changed.replace(b"format = 1", b"format = %d" % SECRETS_FORMAT, 1)
            # The table gets a sector of its own, so a write that is cut short adds only spaces.
            file.truncate(len(text))
            os.fsync(file.fileno())
            table = b"\n" + msgspec.toml.encode({"sealed": after.sealed})
            _write(file, len(text), b" " * (-len(text) % SECTOR_BYTES) + table)
            _write(file, 0, changed)

    def _read(self) -> NodeConfig:
        """The operator may have taken a key out of a file that the node cannot write, such as a Kubernetes Secret."""
        with self._locked("r") as (_, config):
            return config

    @contextlib.contextmanager
    def _locked(self, mode: str = "r+") -> Iterator[tuple[FileIO, NodeConfig]]:
        with FileIO(self._folder / SECRETS_FILE, mode) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield file, load(self._folder)


def _changed(text: bytes, before: NodeConfig, after: NodeConfig, field: str) -> bytes:
    """The result is as long as the text."""
    old, new = (msgspec.json.encode(getattr(config, field)) for config in (before, after))
    if old not in text:
        raise ConfigError(f"{field} in {before.folder / SECRETS_FILE} does not stand in double quotes")
    return text.replace(old, new.ljust(len(old))).replace(checksum(before).encode(), checksum(after).encode())


def _write(file: FileIO, offset: int, content: bytes) -> None:
    """A full disk may take only a part, and fails the next write."""
    while content:
        written = os.pwrite(file.fileno(), content, offset)
        offset, content = offset + written, content[written:]
    os.fsync(file.fileno())
