"""Subjects on their way into the lineage of a tenant that has several shards.

A record gains a subject on its own shard, and what was derived from it lies on the tenant's first shard. The log holds
a *link* from before the record changes until the first shard knows the outcome. An erasure of the subject in between
*strikes* the record: from then on every shard treats the record itself as erased, whatever became of the write.
A redaction links its new item key in the same way, in any tenant, to the record's id and the subjects that it drops.

A subject that is erased already must not be linked, or a repeat of its erasure would strike. So a link that was planned
before the tenant's latest erasure only *watches* its subjects. The writer plans again, and links those that are left.
"""

from msgspec import Struct

from efface.base.digests import united, unpack
from efface.cluster.control import commands as c

NO_SHARD, ANY_POSITION = -1, 1 << 62


class PendingSubject(Struct, array_like=True, frozen=True):
    at: int  # the position at which it last grew
    subjects: bytes
    watched: bytes = b""  # none of them has been erased after `at`


class Links(Struct):
    """Those of one tenant."""

    pending: dict[bytes, PendingSubject] = {}  # by record
    linked_at: dict[int, int] = {}  # by shard: the position of its latest link
    struck: dict[bytes, None] = {}  # records, for ever
    struck_by: dict[bytes, bytes] = {}  # the same, by the subject whose erasure did it

    def link(self, command: c.LinkSubjects, position: int, erased_at: int) -> None:
        if self.linked_at.get(command.shard, 0) <= command.seen:
            self.linked_at[command.shard] = position
            for record, subjects in command.links.items():
                old = self.pending.get(record, PendingSubject(0, b""))
                known = old.subjects + old.watched
                if erased_at <= command.seen or (
                    old.at <= command.seen and set(unpack(subjects)) <= set(unpack(known))
                ):
                    self.pending[record] = PendingSubject(position, united(old.subjects, subjects))
                else:
                    self.pending[record] = PendingSubject(position, old.subjects, subjects)

    def unlink(self, command: c.UnlinkSubjects) -> None:
        for record in command.records:
            if record in self.pending and self.pending[record].at <= command.seen:
                del self.pending[record]

    def strike(self, tombstones: bytes) -> None:
        erased = set(unpack(tombstones)) if self.pending else set()
        for record, link in list(self.pending.items()):
            if causes := [subject for subject in unpack(link.subjects) if subject in erased]:
                del self.pending[record]
                self.struck[record] = None
                for subject in causes:
                    self.struck_by[subject] = united(self.struck_by.get(subject, b""), record)
            elif not erased.isdisjoint(unpack(link.watched)):
                self.pending[record] = PendingSubject(link.at, link.subjects)

    def causes(self, record: bytes, subjects: bytes) -> list[bytes]:
        """Those of the subjects whose erasure struck the record."""
        return [subject for subject in unpack(subjects) if record in unpack(self.struck_by.get(subject, b""))]

    # For a log that has lost them

    def striking_again(self, tenant: bytes) -> list[c.LinkSubjects]:
        """To be followed by the erasures."""
        struck = ((record, subject) for subject, records in self.struck_by.items() for record in unpack(records))
        return [unconditional(tenant, {record: subject}) for record, subject in struck]

    def pending_again(self, tenant: bytes) -> list[c.LinkSubjects]:
        return [unconditional(tenant, {record: link.subjects}) for record, link in self.pending.items()]


def unconditional(tenant: bytes, links: dict[bytes, bytes]) -> c.LinkSubjects:
    return c.LinkSubjects(tenant, NO_SHARD, ANY_POSITION, links)
