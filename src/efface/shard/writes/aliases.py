"""Sets a subject's aliases (base/aliases.py).

Each recovery record of her hidden record has them all, so no loss undoes that.
"""

from typing import ClassVar, Literal

from efface.api.requests import AliasStatus
from efface.base.aliases import AliasDigests
from efface.base.digests import unpack
from efface.base.hidden_records import hidden_key
from efface.base.items import Kind, record_detail
from efface.cluster.control import commands as c
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.jobs import changes
from efface.shard.recovery.items import recovery_records_of
from efface.shard.replication.primary import Primary
from efface.shard.writes import hidden
from efface.shard.writes.updates import body_of, with_detail

Outcome = Literal[AliasStatus, "moving", "held"]  # the last is stored, and a hold has her as a target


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
    is_stale, holds = call.revision < _revision_of(slice_, key), dict[bytes, bytes]()
    if not is_stale:
        holds = _holds_of(primary, call)
        if due := [c.Guard(call.tenant, hold, more, are_targets=True) for hold, more in holds.items() if more]:
            await primary.propose(*due)
            return await set_aliases(primary, call)
        [marker] = hidden.made(primary, slice_, {call.subject: call.name}, {})
        marker = with_detail(marker, aliases=call.aliases, aliases_revision=call.revision)
        changes.store(primary, slice_, [marker])
        primary.recovery_records.note(call.tenant, recovery_records_of(marker, slice_.catalog))
    await primary.durable(call.tenant, [key])
    return "stale" if is_stale else "held" if holds else "stored"


def _holds_of(primary: Primary, call: SetAliases) -> dict[bytes, bytes]:
    """Those on her or on one of the aliases, each with the targets that it lacks (server/held_aliases.py)."""
    state, door = primary.state, primary.replica.context.door
    if state.version < 8 or not (active := state.holds.active.get(call.tenant)):
        return {}
    aliases, guards = AliasDigests.decode(call.aliases), door.logged.guards
    ids, exact = list(dict.fromkeys(unpack(call.subject + aliases.as_subjects))), list(unpack(aliases.exact))
    holds_by_target = guards.of(ids + exact, state.position, only_targets=True)

    def holds_on(targets: list[bytes]) -> set[bytes]:
        return {hold for target in targets for hold in holds_by_target.get(target, ()) if hold in active}

    holds = holds_on([call.subject, *exact])
    # A hold of version 7 has no digests of aliases. An id that only a held person's alias has added does not count.
    holds.update([hold for hold in holds_on(ids) - holds if set(unpack(guards.placed(hold).targets)).intersection(ids)])
    living = sorted(set(ids) - door.erased_people(ids))
    return {hold: b"".join(id_ for id_ in living if hold not in holds_by_target.get(id_, ())) for hold in sorted(holds)}


def _revision_of(slice_: Slice, key: bytes) -> int:
    head = slice_.catalog.alive(key)
    is_stored = head and head.kind is Kind.RECORD
    return record_detail(body_of(slice_.stored(key)).detail).aliases_revision if is_stored else 0
