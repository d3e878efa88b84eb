"""Opens, on the operator's machine, the keys that a cluster has too few shares of."""

from pathlib import Path

from efface.base.config import audit_key, authority, recovery_key


def open_keys(path: Path, snapshots: str | None, audit: str | None, signing: str | None) -> list[bytes]:
    """The sealed keys are in hex. The recovery key is read only if there is one."""
    keys = []
    if audit:
        keys.append(audit_key.unseal(bytes.fromhex(audit), recovery_key.read(path)))
    if signing:
        keys.append(authority.certificate_secret(authority.unseal(bytes.fromhex(signing), recovery_key.read(path))))
    if snapshots:
        keys.append(recovery_key.unseal(recovery_key.read(path), bytes.fromhex(snapshots), recovery_key.SNAPSHOTS_KEY))
    return keys
