"""What some of a call's records would do to a slice as it is now. Nothing here waits, or changes anything."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from efface.api.limits import SUBJECTS_IN_ALL
from efface.base.digests import united, unpack
from efface.base.items import Head, Item, Kind
from efface.cluster.control.links import Links
from efface.engine.coverage import covers
from efface.engine.slice import Slice
from efface.engine.steps import STEP_US, effort_us
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.writes.fence import Fence
from efface.shard.writes.updates import Revision

Draft = tuple[Item, calls.Terms]


@dataclass
class Learnt:
    """What one step of a write has found out from the bundle and from the tenant's first shard."""

    outlived: set[bytes]
    bundled: dict[bytes, bytes] = field(default_factory=dict)  # subjects, by record
    withheld: set[bytes] = field(default_factory=set)  # records whose subjects the bundle could not be given


class Plan:
    """It has outcomes for the first drafts only, if the records that they replace are a step's work already."""

    def __init__(self, primary: Primary, tenant: bytes, drafts: Sequence[Draft], fence: Fence, learnt: Learnt) -> None:
        self._primary, self._tenant, self._fence = primary, primary.state.tenants[tenant], fence
        self.slice: Slice = primary.slice(tenant)
        self.changed: dict[bytes, Item] = {}
        self.gained: dict[bytes, bytes] = {}  # the new subjects of records that were there before
        self.outcomes: list[calls.Outcome | None] = []
        self._learnt, self._read_us = learnt, 0.0
        self._revisions: dict[bytes, Revision] = {}
        self._relisted: dict[bytes, None] = {}  # records that are written with another list than all their subjects
        self._seqno, self._number = primary.last_seqno(self.slice), primary.last_number(self.slice)
        self._first_version = primary.next_version(tenant, 0)
        self._owns_all = self._tenant.shards == (self.slice.shard,) and not self._tenant.move
        door, heads = self.slice.context.door, [draft.head for draft, _ in drafts]
        self._erased = door.tombstones(tenant, heads) | door.lost_with_a_subject(self.slice, heads)
        self._forgotten = door.forgotten_subjects(heads)
        table, known = self.slice.catalog.heads, None
        for (draft, terms), is_known in zip(drafts, table.has_each([head.key for head in heads]), strict=True):
            if self._read_us > STEP_US and draft.head.key not in self._revisions:
                break
            if not (known and known.key == draft.head.key):  # a head may have most of a megabyte of subjects
                known = table[draft.head.key] if is_known else None
            self.outcomes.append(self._decide(draft, terms, known))
        self.changed |= {
            key: each.item(self.slice.traces) for key, each in self._revisions.items() if key in self.changed
        }
        self.unbundled = self._unbundled() if self._relisted and primary.state.needs_bundle else {}
        self.unstored = {  # those of them that are not stored yet
            key: self.gained.get(key, b"") if key in self.slice.catalog.heads else subjects
            for key, subjects in self.unbundled.items()
        }

    def unlinked(self, since: int) -> dict[bytes, bytes]:
        """The new subjects that the log must link to their records first. An older link may be on its way out."""
        if not self.gained or self._tenant.shards[0] == self.slice.shard:
            return {}
        pending = self._primary.state.links.get(self.slice.tenant, Links()).pending
        return {
            key: subjects
            for key, subjects in self.gained.items()
            if not (link := pending.get(key)) or link.at <= since or united(link.subjects, subjects) != link.subjects
        }

    def _unbundled(self) -> dict[bytes, bytes]:
        """All the subjects of those records, unless the bundle has them."""
        every, bundled = {key: self.changed[key].head.subjects for key in self._relisted}, self._learnt.bundled
        return {
            key: subjects
            for key, subjects in every.items()
            if key not in bundled or (subjects != bundled[key] and united(bundled[key], subjects) != bundled[key])
        }

    def _decide(self, draft: Item, terms: calls.Terms, known: Head | None) -> calls.Outcome | None:
        key = draft.head.key
        if not self._owns_all and self._tenant.writer_of(key) != self.slice.shard:
            return None
        is_covered = self._erased and covers(self._erased, draft.head)
        if key in self._erased or (known and self.slice.catalog.is_dead(known)):
            return "merged" if terms.merge and is_covered else "erased", None
        if key in self._learnt.withheld:
            return "unavailable", None
        if known and self._fence.refuses(known):
            return calls.FENCED
        if is_covered:
            return "merged" if terms.merge else "has_erased_subject" if known or key in self.changed else "erased", None
        revision = self._revision(key) if known or key in self.changed else None
        version = revision.head.version if revision else 0
        if terms.if_version is not None and terms.if_version != version:
            return "conflict", version or None
        listed = draft.head.subjects
        if forgotten := self._forgotten.get(key):
            draft = replace(draft, head=replace(draft.head, subjects=united(listed, forgotten)))
        return self._revise(revision, draft, listed) if revision else self._create(draft, listed)

    def _revision(self, key: bytes) -> Revision:
        if key not in self._revisions:
            self._revisions[key] = Revision(old := self.changed.get(key) or self.slice.stored(key))
            self._read_us += effort_us(old)
        return self._revisions[key]

    def _create(self, draft: Item, listed: bytes) -> calls.Outcome:
        self._seqno += 1
        self._number += 1
        key, subjects, version = draft.head.key, draft.head.subjects, self._first_version
        if key in self._learnt.outlived:
            self.gained[key] = subjects
        if subjects != listed:
            self._relisted[key] = None
        head = Head(
            key, Kind.RECORD, self._seqno, version, self._number, subjects, b"", draft.head.chunks, draft.head.job
        )
        self.changed[key] = Item(head, draft.body, draft.inputs)
        return "stored", version

    def _revise(self, revision: Revision, draft: Item, listed: bytes) -> calls.Outcome:
        key, gained = draft.head.key, revision.lacks(draft.head.subjects)
        if len(revision.subjects) + len(gained) > SUBJECTS_IN_ALL:
            return "too_many_subjects", None
        if gained:
            self.gained[key] = self.gained.get(key, b"") + b"".join(gained)
        if gained or len(set(unpack(listed))) != len(revision.subjects):
            self._relisted[key] = None
        self._seqno += 1  # for a repeat too, or an earlier write that was held up could still land over it
        may_have_descendants = bool(self.slice.catalog.recipes) or self._tenant.shards[0] != self.slice.shard
        version = self._primary.next_version(self.slice.tenant, revision.head.version)
        revision.take(draft, self._seqno, version, may_have_descendants)
        self.changed[key] = draft  # until the revision has taken the last of them
        return "stored", revision.head.version
