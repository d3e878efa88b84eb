"""Founds a cluster that continues a lost one, from its snapshots, its recovery bundle and the operator's key.

The new nodes start with the lost cluster's whole log and one entry more, which replaces the nodes. So every tombstone
is in force before the first item is loaded, and completed erasures replay to the same certificates.
"""

import asyncio
import os
import shutil
import tempfile
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.base.config import layout
from efface.base.config.authority import inherit
from efface.base.config.files import write_file
from efface.base.config.settings import ConfigError, NodeConfig, parse_settings
from efface.bundle import succession
from efface.bundle.stores.places import open_store
from efface.bundle.tail import Bundle, Tail
from efface.cluster.control import commands as c
from efface.cluster.control.admissions import entrusting
from efface.cluster.control.state import ClusterState
from efface.snapshots import seed
from efface.snapshots.archive import Site, for_each
from efface.snapshots.bundle import (
    HEAD,
    Catalog,
    Head,
    SliceName,
    content_folder,
    read_key_file,
    read_log_part,
    read_manifest,
)
from efface.snapshots.election import leave_marker


@dataclass(frozen=True)
class Restoration:
    nodes: list[NodeConfig]
    snapshot: str
    snapshot_ms: int  # when it was begun
    log_ms: int  # of the last entry that the bundle holds


async def restore(
    root: Path,
    addresses: Sequence[str],
    settings: Mapping[str, Any],
    operator_key: X25519PrivateKey,
    snapshot: str | None,
) -> Restoration:
    """Writes the new cluster's folder. `settings` names the snapshots and the bundle, which it will take over."""
    places = parse_settings(settings)
    content, bundle = open_store(places.snapshot_dir), open_store(places.bundle_path)
    if (stored := await bundle.get(HEAD)) is None:
        raise ConfigError(f"{bundle.place} holds no recovery bundle")
    head = Head.decode(stored.data, bundle.place)
    secret = head.secret(operator_key)
    catalog = head.catalog(secret)
    public_key = operator_key.public_key().public_bytes_raw()
    site = Site(content, bundle, head.cluster, catalog.credentials, public_key, False, asyncio.to_thread)

    with tempfile.TemporaryFile() as log_file:  # the log holds no personal data
        log = Bundle(bundle, head.cluster, catalog.credentials, public_key)
        if await log.read() is None:
            await succession.begin(log, _earlier_pages(site, catalog))
        tail = await succession.claim(log)
        state, last = await _replay(log, tail, log_file)
        whole = await _whole_snapshots(site, catalog, state)
        chosen = _choose(whole, snapshot, content.place)
        heritage = inherit(state.admissions.authority, catalog.credentials.signing_key, operator_key, drill=False)
        lineage = layout.Ancestor(head.cluster, catalog.credentials, public_key, list(state.nodes), heritage)
        nodes = layout.init_cluster(root, addresses, len(state.shards), settings, lineage)
        try:
            first, marker = nodes[0], await leave_marker(site)
            restored = c.Restored(first.founders, first.control, first.admin_token_hash, chosen, whole, marker)
            commands: list[c.Command] = [restored, c.ClaimBundle(tail.origin, tail.generation)]
            commands += [*entrusting(first, state.admissions), *map(c.Withdraw, state.nodes)]
            entry = c.Entry(c.FORMAT, state.position + 1, c.link_of(last), time.time_ns() // 1_000_000, 0, commands)
            seed.write_page(log_file, [c.encode(entry)])
            for node in nodes:
                _plant(node.folder, log_file, secret)
        except BaseException:
            for node in nodes:  # started without its seed, a node would found an empty cluster under the old name
                shutil.rmtree(node.folder)
            raise
    return Restoration(nodes, chosen, state.snapshots.by_id[chosen].at_ms, c.decode(last).at_ms)


async def _earlier_pages(site: Site, catalog: Catalog) -> AsyncIterator[list[bytes]]:
    """Formats 1 and 2 have no tail, and list the log's parts in the head."""
    for part in catalog.log:
        yield await read_log_part(site.bundle, part)


async def _replay(log: Bundle, tail: Tail, log_file: BinaryIO) -> tuple[ClusterState, bytes]:
    """Copies the log to the file. Returns the state that it leads to, and its last entry."""
    state, last = ClusterState(), b""
    seed.begin_log(log_file)
    async for page in log.pages(tail):
        seed.write_page(log_file, page)
        for last in page:
            entry = c.decode(last)
            state.position = entry.position
            for command in entry.commands:
                state.apply(command)
    return state, last


async def _whole_snapshots(site: Site, catalog: Catalog, state: ClusterState) -> list[str]:
    """Those of which every file is there, oldest first. An old copy of the folder lacks the later ones."""
    present = set(await site.content.names(catalog.archive))
    numbers = {name: known.number for name, known in state.snapshots.by_id.items() if known.number in catalog.ready}
    broken: set[str] = set()

    slices = dict(catalog.slices)
    for shard, ref in catalog.manifests.items():
        manifest = await read_manifest(site.bundle, ref)
        slices |= {SliceName(shard, tenant): keys for tenant, keys in manifest.items()}

    async def check(name: SliceName) -> None:
        folder, content = content_folder(catalog.archive, name), slices[name].content
        if content and present.issuperset(f"{folder}/{file}" for file in content):
            return
        keys = await read_key_file(site.bundle, slices[name])
        for snapshot, number in numbers.items():
            if not present.issuperset(keys.rows_in(number)):
                broken.add(snapshot)

    await for_each([name for name in slices if not _gone(state, name)], check)
    return [name for name in numbers if name not in broken]


def _gone(state: ClusterState, name: SliceName) -> bool:
    return name.tenant not in state.tenants or state.tenants[name.tenant].gone


def _choose(whole: list[str], wanted: str | None, place: str) -> str:
    if not whole:
        raise ConfigError(f"{place} holds no whole snapshot that this bundle has the keys to")
    if wanted is not None and wanted not in whole:
        raise ConfigError(f"{wanted} cannot be restored from {place}; these can: {', '.join(whole)}")
    return wanted or whole[-1]


def _plant(folder: Path, log_file: BinaryIO, secret: bytes) -> None:
    log_file.seek(0)
    with open(folder / seed.LOG_FILE, "wb") as planted:
        shutil.copyfileobj(log_file, planted)
        planted.flush()
        os.fsync(planted.fileno())
    write_file(folder / seed.SECRET_FILE, secret.hex().encode(), secret=True)
