"""Once the faults have ended, no summary may be left with text that an edit has replaced."""

import asyncio

from efface.api import schemas as s
from efface.base.errors import Unavailable
from tests.simulation.clients import Clients
from tests.simulation.loop import Violation
from tests.simulation.words import words_in

PATIENCE_S = 60.0


async def await_refresh(clients: Clients) -> None:
    """Only the simulated workers' summaries show which text they were made from."""
    world, outdated = clients.world, None
    deadline_s = world.loop.now_s + PATIENCE_S
    while world.shape.builtin_workers:
        try:
            if not (outdated := await _outdated(clients)):
                return
            await clients.read("condense", clients.history.tenants[outdated])
        except Unavailable:
            pass
        if world.loop.now_s > deadline_s:
            raise Violation(f"refresh: the summary {outdated} has text that one of its records no longer has")
        await asyncio.sleep(1)


async def _outdated(clients: Clients) -> str | None:
    history = clients.history
    for name in history.posts:
        found = await clients.get_artifact(name)
        if not found or not all(parent.record for parent in found.parents):
            continue
        if not found.parents:  # it has nothing to be rebuilt from, and must then be listed
            backlog = await clients.world.ask("list_jobs", history.tenants[name], s.JobsQuery(history.tenants[name]))
            if any(each.artifact == name for each in backlog.inputs):
                continue
        if taken := {word for word in words_in(found.text) if word.startswith("qzc")}:
            sources = [parent.record for parent in found.parents]
            if any(parent.artifact for post in history.attempts[name] for parent in post.artifact.parents):
                # A parent that is gone is not listed, and what came through it may stay while it is current.
                sources += sorted(history.records.keys() & history.origins_of(taken))
            records = [await clients.get_record(source) for source in sources]
            if not taken <= {record.chunks[0].text.split()[0] for record in records if record}:
                return name
    return None
