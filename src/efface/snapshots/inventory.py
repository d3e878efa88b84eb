"""Finds out from listings whether every object that a snapshot needs is there. It reads no content."""

from efface.cluster.control.commands import Loss
from efface.snapshots import slices
from efface.snapshots.section import Section
from efface.snapshots.sites import Site, for_each


class Inventory:
    def __init__(self, names: set[str]) -> None:
        self._names = names

    @classmethod
    async def take(cls, site: Site, archive: str) -> "Inventory":
        return cls({*await site.content.names(archive), *await site.bundle.names("keys")})

    async def missing(self, section: Section) -> list[Loss]:
        """A key file may be newer than the listing, but content may not."""

        async def check(tenant: bytes) -> None:
            ref, folder = section.slices[tenant], section.folder_of(tenant)
            if not ref.content or not self._names.issuperset([ref.name, *(f"{folder}/{name}" for name in ref.content)]):
                keys = await section.key_file(tenant)
                for file in keys.files:
                    if file.name not in self._names:
                        slices.note_losses(section, tenant, keys, file)

        await for_each(list(section.slices), check)
        return section.losses
