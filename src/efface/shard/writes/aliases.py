"""Sets a subject's aliases (base/aliases.py).

Each recovery record of her hidden record has them all, so no loss undoes that.
"""

from typing import ClassVar, Literal

from efface.api.requests import AliasStatus
from efface.base.hidden_records import hidden_key
from efface.base.items import Kind, record_detail
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.jobs import changes
from efface.shard.recovery.items import recovery_records_of
from efface.shard.replication.primary import Primary
from efface.shard.writes import hidden
from efface.shard.writes.updates import body_of, with_detail

Outcome = Literal[AliasStatus, "moving"]


class SetAliases(calls.ToPrimary[Outcome]):
    """To the owner of her hidden record."""

    since: ClassVar[int] = 7
    subject: bytes
    name: str
    aliases: bytes
    revision: int


async def set_aliases(primary: Primary, call: SetAliases) -> Outcome:
    """A repeat is stored again, since the first try's primary may have ended before it saved the recovery record."""
    await primary.writable()
    await primary.recovery_records.admit(call.tenant)
    primary.require_room()
    tenant, key = primary.state.tenants[call.tenant], hidden_key(call.subject)
    if tenant.gone or primary.replica.context.door.erased_people([call.subject]):
        await primary.control.bundled(tenant.erased_at)
        return "erased"
    if tenant.writer_of(key) != call.shard:
        return "moving"
    slice_ = primary.slice(call.tenant)
    is_stale = call.revision < _revision_of(slice_, key)
    if not is_stale:
        [marker] = hidden.made(primary, slice_, {call.subject: call.name}, {})
        marker = with_detail(marker, aliases=call.aliases, aliases_revision=call.revision)
        changes.store(primary, slice_, [marker])
        primary.recovery_records.note(call.tenant, recovery_records_of(marker, slice_.catalog))
    await primary.durable(call.tenant, [key])
    return "stale" if is_stale else "stored"


def _revision_of(slice_: Slice, key: bytes) -> int:
    head = slice_.catalog.alive(key)
    is_stored = head and head.kind is Kind.RECORD
    return record_detail(body_of(slice_.stored(key)).detail).aliases_revision if is_stored else 0
