"""Erases the people of open requests whom only unread rows of an outside store name (journal/aliases.md).

    the request logs its ids as digests -> each purger owes a read of its store -> it registers every row
    -> a registration that names one of the ids is a late match -> the read's receipt lets the request complete

No tenant that has never known her gets a tombstone.
"""

from typing import get_args

from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.spellings import SubjectMatch, fold
from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.cluster.control.requests import Logged
from efface.server.deferring import Asked
from efface.server.erasing import Erasing
from efface.server.previewing import TARGETS_A_STEP

_SUBJECT = bytes([c.TARGET_KINDS.index("subject")])


class UnreadRows(Erasing):
    def unread_for(self, subjects: list[str], keys: list[bytes] | None) -> c.Unread | None:
        """What a request for these ids, in these tenants or in all, has to wait for."""
        outside = self.state.outside
        if self.state.version < 8 or not outside.custodians:
            return None
        covered = None if keys is None else tuple(filter(outside.covers, keys))
        stores = [name for name, its in outside.custodians.items() if covered is None or any(map(its.covers, covered))]
        ids = {self._in_any_tenant(name, match) for name in subjects for match in get_args(SubjectMatch)}
        return c.Unread(tuple(sorted(stores)), b"".join(sorted(ids)), covered) if stores else None

    def _in_any_tenant(self, subject: str, match: SubjectMatch) -> bytes:
        return self.digests.of(b"", "subject", f"{match} {fold(subject, match)}")

    async def unread_stores(self, logged: Logged) -> list[str]:
        """Those that the request still waits for."""
        owed = self._owing(logged)
        if logged.request.unread and (position := self.state.outside.read_at):  # no other node or restore may show less
            await self._announcer.announce(position)
            await self.follower.bundled(position)
        return owed

    def _owing(self, logged: Logged) -> list[str]:
        if (unread := logged.request.unread) is None:
            return []
        return [name for name in unread.stores if self.state.outside.owes_read(name, logged.unread_at, unread.tenants)]

    async def erase_late_matches(self, key: bytes, records: list[s.Record]) -> None:
        """Before a purger's registrations are stored, so that these get `erased`."""
        if not (reads := self.state.outside.reads) or not self.state.outside.covers(key):
            return
        after = min(each for read in reads.values() for each in (read.after, *read.left_out.values()))
        match, requests = self.names.match(key), self.tombstones.requests
        names = {name for record in records if _is_swept(record) for name in record.subjects}
        async for some in paced(sorted(names), TARGETS_A_STEP):
            by_digest = {self._in_any_tenant(name, match): name for name in some}
            for digest, logged in requests.awaiting(list(by_digest), after, self.state.position):
                unread = logged.request.unread
                if unread and (unread.tenants is None or key in unread.tenants) and self._awaits_read(logged, key):
                    await self._erase_late(logged.request, key, by_digest[digest])

    def _awaits_read(self, logged: Logged, key: bytes) -> bool:
        return any(self.state.outside.custodians[name].covers(key) for name in self._owing(logged))

    async def _erase_late(self, request: c.OpenRequest, key: bytes, name: str) -> None:
        known, digest = self.state.tenants[key], self.names.digest(key, "subject", name)
        if known.gone or digest in request.subjects_in(key) or self.tombstones.among([digest], self.state.position):
            return
        sought = {0: b"" if address == digest else address} if (address := self.sought(key, name)) else {}
        erase = c.Erase(key, known.sealed_name, digest, _SUBJECT, request.id, request.by, known.subject_match, sought)
        late = replace(request, matches={key: digest}, awaits=(), is_rescued=False, unread=None, is_late=True)
        await self.log_erasures([Asked(erase, [self.names.spelling(key, name)])], late)


def _is_swept(record: s.Record) -> bool:
    """Only a sweep gives a `row_key`, and with `patch` it only asks."""
    return record.register and record.row_key is not None and not record.patch
