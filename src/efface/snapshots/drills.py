"""A drill is a copy that no erasure reaches. It leaves a note in the real bundle, so that certificates can list it.

Only a second note ends that, since the first may be lost in a move or with an old copy of the bundle.
"""

import re
import secrets

from efface.bundle.stores.objects import ObjectStore
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower

LOOK_S = 10.0

_FOLDER = "drills"
_NOTE = re.compile(rf"{_FOLDER}/([0-9a-f]{{8}})(\.destroyed)?")


async def announce(bundle: ObjectStore) -> str:
    """Returns the drill's id."""
    await bundle.swap(f"{_FOLDER}/{(name := secrets.token_hex(4))}", b"", None)
    return name


def how_to_end(name: str, place: str) -> str:
    return f"Once it is destroyed, create the empty file {place.rstrip('/')}/{_FOLDER}/{name}.destroyed"


async def log_notes(follower: StateFollower, bundle: ObjectStore) -> None:
    if follower.state.version < c.NoteDrill.since:
        return
    known = follower.state.snapshots.drills
    for note in filter(None, map(_NOTE.fullmatch, sorted(await bundle.names(_FOLDER)))):
        name, is_destroyed = note[1], bool(note[2])
        if name not in known or (is_destroyed and known[name]):
            await follower.propose(c.NoteDrill(name, 0 if is_destroyed else follower.env.wall_ms()))
