"""Gives a drill places of its own: one snapshot's files, with their keys under a new secret."""

from collections import defaultdict
from dataclasses import replace

from efface.base.config.settings import ConfigError
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.tail import Bundle
from efface.bundle.uses import use_of
from efface.snapshots import slices
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import Catalog, KeyFile, Manifest, write_manifest
from efface.snapshots.move.copying import copy
from efface.snapshots.restore.remains import Remains
from efface.snapshots.section import Section, Ticket


async def require_vacant(*places: Bundle) -> None:
    for place in places:
        if use := await use_of(place):
            raise ConfigError(f"a drill needs places of its own, and {place.store.place} is in use: it holds {use}")


async def export(remains: Remains, snapshot: str, content: ObjectStore, bundle: ObjectStore) -> bytes:
    """Returns the secret that opens the copy."""
    number, site = remains.state.snapshots.by_id[snapshot].number, replace(remains.site, content=content, bundle=bundle)
    turn = max(remains.catalog.turn, remains.state.snapshots.version[0], remains.state.position) + 1
    archive = Archive(site, new_key(), Catalog(remains.catalog.archive, site.credentials, turn, ready=[number]), None)
    manifests = defaultdict[int, Manifest](dict)
    for store in site.stores:
        await store.claim()
    await site.leave_marker(site.new_marker())

    async def copy_slice(section: Section, tenant: bytes) -> None:
        keys = await section.key_file(tenant)
        files = [file for file, _ in slices.files_in(keys, number)]
        copied = await copy(section.site.content, content, [file.name for file in files])
        for file in (file for file in files if file.name not in copied):
            slices.note_losses(section, tenant, keys, file)
        own = Section(site, Ticket(archive.catalog.archive, section.shard, None, archive.next_turn()), {})
        await own.stage(tenant, KeyFile([], []), KeyFile(files, [keys.view_of(number)]))
        manifests[section.shard] |= own.slices

    await remains.each_slice(copy_slice)
    await remains.refresh()
    if number not in remains.catalog.ready:
        raise ConfigError(f"{snapshot} was deleted while it was being copied")
    for shard, manifest in manifests.items():
        archive.catalog.manifests[shard] = await write_manifest(bundle, archive.next_turn(), manifest)
    await archive.commit()
    return archive.secret
