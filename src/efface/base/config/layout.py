"""Writes a cluster's folder: one folder for each node, the operator's keys, and last of all client.toml."""

import hashlib
import itertools
import math
import os
import secrets
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.base import resources
from efface.base.config import audit_key, authority, pki, places, trust
from efface.base.config.files import write_file
from efface.base.config.settings import (
    MAX_SHARDS,
    NODE_FILE,
    NODE_PORTS,
    ConfigError,
    Member,
    NodeConfig,
    load,
    parse_member,
    parse_settings,
    save,
)
from efface.base.config.voters import TWO_NODES, across_zones, voter_count

CLIENT_FILE = "client.toml"
REMOVED_FILE = "removed.txt"
DEFAULT_SHARDS = 8
OWN_NAME = "{node}"  # in an address, the name that its node gets
_KEY_FILES = ("ca.key", "recovery.key", "audit.key", authority.KEY_FILE, trust.FILE)


class Credentials(msgspec.Struct, array_like=True, frozen=True):
    """What digests, sealed names and certificates depend on, and so what a restored cluster must inherit."""

    cluster_secret: bytes
    audit_key: bytes  # empty if the node that wrote them had only the sealed form
    signing_key: bytes = b""  # only of a cluster that an earlier release founded
    sealed_audit_key: bytes = b""

    @classmethod
    def of(cls, config: NodeConfig) -> "Credentials":
        return cls(config.cluster_secret, config.audit_key, config.cluster_signing_key, config.sealed.audit_key)

    def opened(self, recovery_key: X25519PrivateKey) -> "Credentials":
        key = self.audit_key or audit_key.unseal(self.sealed_audit_key, recovery_key)
        return Credentials(self.cluster_secret, key, self.signing_key)

    def __repr__(self) -> str:
        return "Credentials()"


class Ancestor(msgspec.Struct, frozen=True):
    """A lost cluster."""

    cluster_id: str
    credentials: Credentials
    recovery_public_key: bytes
    node_names: list[str]
    heritage: authority.Heritage
    first_number: int = 1  # of the new nodes' names, at least
    heads: Sequence[tuple[int, bytes]] | None = None  # of its log of completions. None in a drill
    endorsed: Sequence[int] = ()  # how many signatures each of its nodes' endorsements asks for


def init_cluster(
    root: Path,
    addresses: Sequence[str],
    shards: int | None = None,
    settings: Mapping[str, Any] | None = None,
    ancestor: Ancestor | None = None,
) -> list[NodeConfig]:
    """Founds a cluster of the nodes at `addresses` (HOST:PORT[@ZONE]). Writes nothing unless all input is good."""
    root = Path(os.path.abspath(root))
    used, first = (ancestor.node_names, ancestor.first_number) if ancestor else ([], 1)
    names = (name for number in itertools.count(first) if (name := f"n{number}") not in used)
    members = [parse_member(name, at.replace(OWN_NAME, name)) for name, at in zip(names, addresses, strict=False)]
    _check_ports(members)
    check_count(len(members))
    shards = DEFAULT_SHARDS if shards is None else shards
    if not 1 <= shards <= MAX_SHARDS:
        raise ConfigError(f"a cluster has 1 to {MAX_SHARDS} shards")
    chosen = parse_settings(_defaults(members, shards) | dict(settings or {}))
    in_root = (os.path.normpath(root / members[0].name / at) for at in (chosen.snapshot_dir, chosen.bundle_path))
    if "://" not in chosen.snapshot_dir + chosen.bundle_path and (refusal := places.nesting(*in_root)):
        raise ConfigError(refusal)
    for name in (CLIENT_FILE, *_KEY_FILES, *(one.name for one in members)):
        if (root / name).exists():
            raise ConfigError(
                f"{root} already holds {name}, and init never overwrites a cluster: choose another folder"
            )

    token = "efface_" + secrets.token_urlsafe(32)
    recovery_key = X25519PrivateKey.generate()
    credentials = ancestor.credentials if ancestor else Credentials(*(secrets.token_bytes(32) for _ in range(2)))
    signing_key, earlier_keys, was_shared = ancestor.heritage if ancestor else (Ed25519PrivateKey.generate(), (), False)
    cluster_id = ancestor.cluster_id if ancestor else secrets.token_hex(8)
    recovery_public_key = ancestor.recovery_public_key if ancestor else recovery_key.public_key().public_bytes_raw()
    described = authority.describe(signing_key, recovery_public_key, earlier_keys)
    seeds = {member.name: secrets.token_bytes(32) for member in members}
    template = NodeConfig(
        cluster_id=cluster_id,
        me=members[0],
        founders=members,
        control=[member.name for member in across_zones(members, voter_count(len(members)))],
        shards=shards,
        settings=chosen,
        folder=root,
        data=root,
        cluster_secret=credentials.cluster_secret,
        audit_key=credentials.audit_key,
        admin_token_hash=hashlib.sha256(token.encode()).digest(),
        cluster_signing_key=b"",
        node_signing_key=b"",
        recovery_public_key=recovery_public_key,
        authority=msgspec.structs.replace(described, was_shared=was_shared),
        admissions=authority.endorse(signing_key, cluster_id, seeds, len(members), has_keepers=chosen.encrypt),
        certificate_secret=authority.certificate_secret(signing_key) if chosen.encrypt else b"",
    )
    root.mkdir(parents=True, exist_ok=True)
    pki.create_authority(root, template.cluster_id)
    if not ancestor:
        pki.write_private_key(root / "recovery.key", recovery_key)
    write_file(root / "audit.key", template.audit_key.hex().encode() + b"\n", secret=True)
    pki.write_private_key(root / authority.KEY_FILE, signing_key)
    charter = trust.Charter(earlier_keys=earlier_keys)
    if ancestor and ancestor.heads is not None:
        signatures = trust.raised_signatures(template.admissions[members[0].name].signatures, ancestor.endorsed)
        charter = trust.Charter.of(signatures, earlier_keys, ancestor.heads, ancestor.node_names)
    write_file(root / trust.FILE, trust.encode(signing_key, charter))
    configs = [_write_node(root, template, member, seeds[member.name]) for member in members]
    client = {"urls": [member.url(chosen.tls) for member in members], "token": token}
    write_file(root / CLIENT_FILE, msgspec.toml.encode(client | ({"ca": "ca.pem"} if chosen.tls else {})), secret=True)
    return configs


def add_node(
    root: Path, address: str, control: Sequence[Member] = (), staying: int | None = None, *, has_secret: bool = False
) -> NodeConfig:
    """Writes the folder of one more node, with the next name. The running cluster still has to be told of it.

    The node finds the cluster through its present `control` nodes, or else through those that founded it.
    `staying` counts the members that will be there beside it, if the folders in `root` may not show that.
    Unless the cluster `has_secret` for certificates, as one from before 0.4.0 may not, the folder brings it.
    """
    nodes = load_nodes(root)
    template = next((node for node in nodes if not node.is_removed), nodes[0])  # a removed node keeps no audit key
    if control:
        template = msgspec.structs.replace(template, founders=list(control), control=[one.name for one in control])
    known = [*template.founders, *(node.me for node in nodes)]
    member = parse_member(next_name(root, known), address)
    _check_ports([*(node.me for node in nodes), member])
    if not template.settings.tls and not member.is_loopback and all(one.is_loopback for one in known):
        raise ConfigError(f"this cluster runs on loopback without TLS, so a node at {member.host} cannot join it")
    seed, encrypt = secrets.token_bytes(32), template.settings.encrypt
    if template.authority or (root / authority.KEY_FILE).exists():
        key, size = authority.read_key(root / authority.KEY_FILE), 1 + (len(nodes) if staying is None else staying)
        template = msgspec.structs.replace(
            template,
            cluster_signing_key=b"",
            authority=authority.describe(key, template.recovery_public_key),
            admissions=authority.endorse(key, template.cluster_id, {member.name: seed}, size, has_keepers=encrypt),
            certificate_secret=authority.certificate_secret(key) if encrypt and not has_secret else b"",
        )
    return _write_node(template.folder.parent, for_newcomer(template), member, seed)


def next_name(root: Path, known: Sequence[Member]) -> str:
    names = [*(member.name for member in known), *_removed(root)]
    return f"n{max(int(name[1:]) for name in names if name[1:].isdecimal()) + 1}"


def for_newcomer(config: NodeConfig) -> NodeConfig:
    """A node that is added gets the audit key from the keepers, if the cluster has any."""
    return audit_key.sealed_in(config) if config.settings.encrypt else config


def mark_removed(root: Path, is_removed: Mapping[str, bool]) -> set[str]:
    """Returns the nodes that were marked and stay after all.

    A removed node's folder stays, since it may still be running from it. Its name is never used again.
    """
    before = set(_removed(root))
    if (after := {name for name in (*before, *is_removed) if is_removed.get(name, True)}) != before:
        write_file(root / REMOVED_FILE, "".join(f"{one}\n" for one in sorted(after)).encode())
    return before - after


def set_urls(root: Path, urls: Sequence[str]) -> None:
    client = msgspec.toml.decode((root / CLIENT_FILE).read_text("utf-8-sig"))
    write_file(root / CLIENT_FILE, msgspec.toml.encode(client | {"urls": list(dict.fromkeys(urls))}), secret=True)


def load_nodes(root: Path, *, with_leaving: bool = False) -> list[NodeConfig]:
    """Every node that has a folder under `root` and has not been removed, in order.

    `with_leaving` adds the removed ones whose folders still have their keys.
    """
    removed = [] if with_leaving else _removed(root)
    folders = [path.parent for path in root.glob(f"n*/{NODE_FILE}") if path.parent.name[1:].isdecimal()]
    folders = [folder for folder in folders if folder.name not in removed]
    if not folders:
        raise ConfigError(f"{root} holds no node folders: give the folder that `efface init` wrote")
    configs = map(load, sorted(folders, key=lambda folder: int(folder.name[1:])))
    return [config for config in configs if not (with_leaving and config.is_removed)]


def _removed(root: Path) -> list[str]:
    return (root / REMOVED_FILE).read_text().split() if (root / REMOVED_FILE).exists() else []


def loopback_addresses(first_port: int, count: int) -> list[str]:
    return [f"127.0.0.1:{first_port + NODE_PORTS * index}" for index in range(count)]


def _write_node(root: Path, template: NodeConfig, member: Member, seed: bytes) -> NodeConfig:
    folder = root / member.name
    folder.mkdir(mode=0o700, exist_ok=True)
    pki.issue(root, member)
    save(msgspec.structs.replace(template, me=member, folder=folder, node_signing_key=seed))
    return load(folder)


def _defaults(members: Sequence[Member], shards: int) -> dict[str, Any]:
    """The settings whose defaults depend on the nodes. Their machines are taken to be like this one."""
    cores = resources.cores() / max(Counter(member.machine for member in members).values())
    return {"tls": not all(member.is_loopback for member in members)} | processes_for(cores, shards)


def processes_for(cores: float, shards: int) -> dict[str, Any]:
    return {
        # Few and busy: a search costs about half as much in a process that is seldom woken for it alone.
        "workers": min(8, math.ceil(cores / 3)),
        "stores": max(1, min(8, shards, int(cores * 0.8))),
    }


def check_count(founders: int) -> None:
    if not founders:
        raise ConfigError("a cluster needs at least one node")
    if founders == 2:
        raise ConfigError(f"{TWO_NODES}: give three nodes, or one")


def _check_ports(members: Sequence[Member]) -> None:
    ordered = sorted(members, key=lambda member: (member.host, member.port))
    for low, high in itertools.pairwise(ordered):
        if low.host == high.host and high.port - low.port < NODE_PORTS:
            raise ConfigError(
                f"ports {low.port} and {high.port} on {low.host} are too close: a node uses {NODE_PORTS} ports in a row"
            )
