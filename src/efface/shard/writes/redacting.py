"""A redaction gives a record a new item key, and an erasure takes the old one (models/redactions.py).

    link the new key -> commit the new item, staged -> one entry: the redaction, the subjects and the unlink

The link is to the record's id and the subjects that it drops, so that their erasure meanwhile takes both items. Each
replica hides the old item and shows the new one in the step in which it applies the entry. Any primary that finds a
staged item logs it (pending.py), unless its link has gone: the item was then never committed, and may have missed an
erasure. A restore from folders reads no control store, and so may lack the entry though the old item has been purged.
The link is therefore made to outlast the control store first.

The subjects that are dropped and those that stay may each fill most of an entry, so a long list of the latter goes
ahead. They are logged under the new key, which stands for no record until the redaction names it.
"""

import asyncio
import os
from collections.abc import Container, Iterable, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from efface.base.digests import DIGEST_BYTES, PREFIX_BYTES, redaction_name, unpack
from efface.base.items import Item, record_detail
from efface.base.parts import in_parts
from efface.cluster.control import commands as c
from efface.engine.door import record_stub
from efface.engine.slice import Slice
from efface.gate.witness import Announcer
from efface.proof.custody import PurgeTask
from efface.shard.replication.primary import Primary
from efface.shard.writes.drafts import Draft, redacted_at
from efface.shard.writes.subjects import COMMAND_BYTES, log_subjects
from efface.shard.writes.updates import body_of

_KIND = bytes([c.TARGET_KINDS.index("redaction")])
_A_REDACTION_BYTES = 128


@contextmanager
def new_keys(primary: Primary, drafts: Iterable[Draft]) -> Iterator[dict[bytes, bytes]]:
    """One for each redaction, by the digest of its id. Each try has its own, since an abandoned key stays dead.

    Until the block ends they count as being finished, so that no link of theirs is settled before its item is stored.
    """
    records = (item.head.key for item, terms in drafts if terms.redact)
    keys = {record: record[:PREFIX_BYTES] + os.urandom(DIGEST_BYTES - PREFIX_BYTES) for record in records}
    primary.finishing |= dict.fromkeys(keys.values(), done := asyncio.Event())
    try:
        yield keys
    finally:
        for key in keys.values():
            del primary.finishing[key]
        done.set()


async def log_redactions(primary: Primary, tenant: bytes, keys: Iterable[bytes]) -> None:
    """Of those of the committed items that are staged."""
    slice_ = primary.slice(tenant)
    staged, heads, linked_by = slice_.catalog.staged, slice_.catalog.heads, primary.state.position
    sizes = {
        key: len(heads[key].subjects) + len(_linked(primary, tenant, key)) + _A_REDACTION_BYTES
        for key in keys
        if key in staged
    }
    if sizes:  # the entry erases the versions that the snapshots and the write backups have
        await primary.recovery_records.save_write_backups()
    for some in in_parts(sizes, COMMAND_BYTES, sizes.__getitem__):
        wide = {key: heads[key].subjects for key in some if key in staged and sizes[key] > COMMAND_BYTES}
        await log_subjects(primary, tenant, wide)
        await primary.control.kept_outside_store(linked_by)
        abandon_unlinked(primary, slice_)
        if items := [staged[key][0][0] for key in some if key in staged]:
            await primary.propose(*_commands(primary, tenant, items, wide))


def _linked(primary: Primary, tenant: bytes, key: bytes) -> bytes:
    """The digests of the record's id and of the subjects that it drops, unless the link has gone."""
    links = primary.state.links.get(tenant)
    return links.pending[key].subjects if links and key in links.pending else b""


def abandon_unlinked(primary: Primary, slice_: Slice) -> None:
    if heads := [
        slice_.catalog.heads[key] for key in slice_.catalog.staged if not _linked(primary, slice_.tenant, key)
    ]:
        numbered = enumerate(heads, primary.last_seqno(slice_) + 1)
        primary.put(slice_, [record_stub(replace(head, seqno=seqno), set()) for seqno, head in numbered])


def _commands(primary: Primary, tenant: bytes, items: list[Item], logged: Container[bytes]) -> list[c.Command]:
    known, by_token = primary.state.tenants[tenant], dict[str, c.Redact]()
    digest = primary.env.digests.of
    for item in items:
        body = body_of(item)
        revision, by = redacted_at(body), record_detail(body.detail).redactor
        empty = c.Redact(tenant, known.sealed_name, b"", b"", None, by, known.subject_match, {})
        command = by_token.setdefault(by, empty)
        command.digests += digest(tenant, "redaction", redaction_name(body.id, revision))
        command.kinds += _KIND
        record = digest(tenant, "record", body.id)
        dropped = b"".join(each for each in unpack(_linked(primary, tenant, item.head.key)) if each != record)
        command.new_keys.append(
            c.NewKey(record, revision, item.head.key, item.head.deleted, dropped, body.revision or 0)
        )
    subjects = {item.head.key: item.head.subjects for item in items if item.head.key not in logged}
    unlink = c.UnlinkSubjects(tenant, primary.state.position, [item.head.key for item in items])
    return [*by_token.values(), c.LogSubjects(tenant, subjects), unlink]


def show_new_versions(slice_: Slice, command: c.Redact, purge_task: PurgeTask) -> None:
    """On each replica, just before it erases the old ones. Other processes search the index meanwhile."""
    pairs = zip(unpack(command.digests), command.new_keys, strict=True)
    retired = {new.key: purge_task.struck.get(erasure, b"") for erasure, new in pairs}
    slice_.show_staged({key: old for key, old in retired.items() if key not in unpack(old)})


async def acknowledged(primary: Primary, erasures: list[bytes]) -> list[bytes]:
    """Those of these redactions that are in the log, once they are blocked just as any other erasure must be."""
    logged = primary.replica.context.door.logged
    if found := sorted(logged.among(erasures, primary.state.position)):
        position = logged.newest(found)
        await asyncio.gather(
            Announcer(primary.env, primary.state).announce(position), primary.control.bundled(position)
        )
        await primary.control.unrivalled(position)
    return found
