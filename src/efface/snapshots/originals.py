"""A restore that is given a copy of the snapshots also claims the originals, if it finds them where the log says."""

import asyncio
import contextlib
import os
import threading

from efface.base.config.settings import ConfigError
from efface.bundle import succession
from efface.bundle.stores.objects import ArchiveError, ObjectStore
from efface.bundle.tail import Tail
from efface.snapshots.remains import OpenStore, Remains

ANSWER_S = 5.0


async def claim(remains: Remains, claimed: Tail, open_store: OpenStore) -> None:
    """Returns once a cluster that had only the originals in sight has stopped serving.

    If its own place holds another tail than the one that was `claimed`, the bundle is a copy too, and it is left alone.
    """
    marker, is_new = remains.state.snapshots.marker, False

    def own(setting: str, given: ObjectStore) -> ObjectStore | None:
        place = str(remains.state.settings.values.get(setting, ""))
        return open_store(place) if place != given.place and _answers(place) else None

    with contextlib.suppress(ArchiveError, ConfigError, TimeoutError):
        if not marker or not (originals := own("snapshot_dir", remains.site.content)):
            return
        with contextlib.suppress(ArchiveError, ConfigError, TimeoutError):
            if bundle := own("bundle_path", remains.site.bundle):
                tail = await asyncio.wait_for(remains.log.at(bundle).read(), ANSWER_S)
                if tail and tail.generation < claimed.generation:
                    return
        async with asyncio.timeout(ANSWER_S):
            is_new = bool(await originals.get(marker)) and await succession.claim_snapshots(originals, marker)
    if is_new:
        await asyncio.sleep(succession.LOOK_LASTS_S)


def _answers(place: str) -> bool:
    """A store's threads would keep the command from ending if the mount hangs. A relative place is a node's own."""
    if not os.path.isabs(place):
        return "://" in place
    (look := threading.Thread(target=os.path.exists, args=[place], daemon=True)).start()
    look.join(ANSWER_S)
    return not look.is_alive()
