"""What a restore cannot check. All later certificates say so, and most doubts need the operator's word too."""

from collections.abc import Iterable

from efface.base.config import abandonments
from efface.base.config.abandonments import Abandonment
from efface.bundle.originals import is_original
from efface.cluster.control import commands as c
from efface.snapshots.restore import unlogged
from efface.snapshots.restore.remains import Remains

WORD = "--trust-backup"
ASK = (
    f"Only if the old nodes are stopped for good, and you will place any legal hold that is missing again and then"
    f" repeat any such erasure, add {WORD}. Later certificates then say that they rest on your word"
)
_FORGETS = "so the last erasures and deletions may be forgotten"


def overlooked(remains: Remains, known: Iterable[Abandonment]) -> list[Abandonment]:
    return [one for one in known if one.cluster == remains.site.cluster and one.move not in remains.moves]


def of_abandonment(remains: Remains, known: Iterable[Abandonment]) -> str:
    if not (missed := overlooked(remains, known)):
        return ""
    return (
        f"{abandonments.FILE} shows that the cluster went on without {remains.site.bundle.place}, and erasures since"
        f" would be forgotten. Give its last bundle, which was {missed[-1].successor}. Delete the line with"
        f" {missed[-1].move} only if that move failed, or if the nodes of that restore never start"
    )


async def of_bundle(remains: Remains, is_destroyed: bool) -> str:
    """Only the original has every erasure, and only a claim of that shuts the old nodes out."""
    harm = "so later erasures may be forgotten, and nothing shuts the old nodes out"
    if is_destroyed:
        return f"there is no bundle, {harm}"
    tail, place = remains.tail, remains.site.bundle.place
    if tail and tail.is_on_trust:
        return f"{place} is from a restore that rested on your word, {harm}"
    setting = str(remains.state.settings.values.get("bundle_path", ""))
    if await is_original(remains.log, setting, c.decode(remains.last_entry).at_ms):
        return ""
    original = tail.home.place if tail and tail.home else setting
    is_in_place = original == place.rstrip("/")
    cure = "Its tail, times or inodes are not the original's" if is_in_place else f"Give the original, at {original}"
    return f"{place} may be a copy of the bundle, {harm}. {cure}"


def of_recovery_log(remains: Remains) -> str:
    return of_mirrors(remains) or of_damaged_log(remains)


def of_mirrors(remains: Remains) -> str:
    """A mirror at another path may be a copy, and a claim of that shuts nobody out."""
    known, places = remains.state.bundle.mirrors, {mirror.store.place: gate for mirror, gate in remains.mirrors.items()}
    given = [gate.mirror for place, gate in places.items() if known.read.get(gate.mirror) == place]
    if known.suffice(given):
        return ""
    lacking = {place for mark, place in known.read.items() if mark not in given}
    absent, emptied = (" and ".join(sorted(some)) for some in (lacking - places.keys(), lacking & places.keys()))
    cure = f"Give {absent} with --mirror" if absent else f"{emptied} was emptied or replaced shortly before the loss"
    return (
        f"the cluster also wrote to a mirror, which is not given as it left it, {_FORGETS}, and the old nodes may go on"
        f" there. {cure}"
    )


def of_damaged_log(remains: Remains) -> str:
    if remains.missed_links:
        return f"{remains.site.content.place} shows that the bundle or its mirror has gone back, {_FORGETS}"
    has_notes = remains.state.snapshots.marker and not remains.state.bundle.mirrors.read  # which have every entry too
    return "" if remains.recorded.is_whole or has_notes else f"a part of the recovery log is damaged, {_FORGETS}"


def of_release(remains: Remains) -> str:
    """Only nodes of a later release write a tail."""
    if not remains.is_of_first_releases or (remains.tail and (remains.tail.writer or remains.tail.home)):
        return ""
    return (
        "the cluster ran a release before 1d888f0. Its nodes serve again if they are started, and an erasure may miss"
        " a record that gained its person after the backup"
    )


def unavoidable(remains: Remains, snapshot: str) -> str:
    """Those that the original places leave too, so that they need no word. `snapshot` is empty if folders outdo it."""
    if snapshot and unlogged.may_be_lost(remains, snapshot):
        return (
            f"a release before 1d888f0 took {snapshot}, and the pass at the upgrade had not ended, so an erasure may"
            " miss a record that gained its person after that snapshot"
        )
    if remains.tail and (remains.tail.had_no_home or not remains.tail.home):
        return (
            f"release 0.2.0 or earlier last wrote {remains.site.bundle.place}, so it cannot be told from a copy, which"
            " may lack erasures and shuts no old node out"
        )
    return ""
