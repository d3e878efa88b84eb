"""Reads back all that one shard has in the archive, a step at a time, and mends what it can."""

from collections.abc import Callable

from efface.bundle.stores.objects import fetch
from efface.snapshots import slices
from efface.snapshots.bundle import ManifestRef, has_both_copies
from efface.snapshots.calls import Cursor
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile
from efface.snapshots.section import Section
from efface.snapshots.sites import Site

OBJECT_BYTES = 16 << 10  # what a request counts as, beside what it reads


async def scrub(
    section: Section,
    manifest: ManifestRef | None,
    start: Cursor,
    has_time: Callable[[], bool],
    only_zeroed: bool = False,
) -> tuple[Cursor | None, int]:
    """Returns where to go on, or None after the last file, and about how many bytes it read."""
    site, read = section.site, 0
    if manifest and not await has_both_copies(site.bundle, manifest):
        section.renews_manifest = True
    for tenant in sorted(tenant for tenant in section.slices if tenant >= start.tenant):
        first = start.file if tenant == start.tenant else 0
        keys = await section.key_file(tenant)
        if not first and (ref := section.slices.get(tenant)) and not await has_both_copies(site.bundle, ref):
            await section.stage(tenant, keys, keys)
        for at, file in enumerate(keys.files[first:], first):
            if only_zeroed and (not file.plain or file.tree.held().all()):
                continue
            if (found := await slices.inspect(section, tenant, keys, file)) and found.mended:
                await _mend(site, file)
            read += file.size + OBJECT_BYTES
            if not has_time():
                return Cursor(tenant, at + 1), read
    return None, read


async def _mend(site: Site, file: ContentFile) -> None:
    """Against the tag of what it read, so that a late one cannot put back frames that a purge has zeroed."""
    stored = await fetch(site.content, file.name)
    if mended := (await site.offload(lambda: content.inspect(file, stored.data))).mended:
        await site.content.replace(file.name, mended, stored.tag)
