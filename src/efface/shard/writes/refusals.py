"""A write that is refused because of an erasure shows that erasure, so its reply waits for the recovery bundle too."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from efface.base.errors import Unavailable
from efface.shard import calls
from efface.shard.replication.primary import Primary

Write = TypeVar("Write", bound=calls.WriteRecords | calls.WriteArtifacts)
Handler = Callable[[Primary, Write], Awaitable[calls.Written]]

_SHOWING = ("erased", "has_erased_subject")


def once_bundled(write: Handler[Write]) -> Handler[Write]:
    async def handle(primary: Primary, call: Write) -> calls.Written:
        written = await write(primary, call)
        refused = [at for at, outcome in enumerate(written.outcomes) if outcome and outcome[0] in _SHOWING]
        if refused and not await may_show_erasures(primary, call.tenant):
            for at in refused:
                written.outcomes[at] = "unavailable", None
        return written

    return handle


async def may_show_erasures(primary: Primary, tenant: bytes) -> bool:
    try:
        await primary.control.bundled(primary.state.tenants[tenant].erased_at)
    except Unavailable:
        return False
    return True
