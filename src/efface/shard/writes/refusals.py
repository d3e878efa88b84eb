"""A write that is refused because of an erasure shows that erasure, so its reply waits for the recovery bundle too."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from efface.base.errors import Unavailable
from efface.shard import calls
from efface.shard.replication.primary import Primary

Write = TypeVar("Write", calls.WriteRecords, calls.WriteArtifacts)
Handler = Callable[[Primary, Write], Awaitable[calls.Written]]

_SHOWING = ("erased", "has_erased_subject")


def once_bundled(write: Handler[Write]) -> Handler[Write]:
    async def handle(primary: Primary, call: Write) -> calls.Written:
        written = await write(primary, call)
        if refused := [at for at, outcome in enumerate(written.outcomes) if outcome and outcome[0] in _SHOWING]:
            try:
                await primary.mirror.bundled(primary.state.tenants[call.tenant].erased_at)
            except Unavailable:
                for at in refused:
                    written.outcomes[at] = "unavailable", None
        return written

    return handle
