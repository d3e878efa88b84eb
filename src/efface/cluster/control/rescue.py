"""What a log takes over from another that has forked from it."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.cluster.control import commands as c

_Pair = tuple[bytes, bytes]  # a record and a subject


def rescued(forked: Iterable[c.Entry]) -> Iterator[c.Entry]:
    """Of consecutive entries, the commands that nothing may take back.

    A retraction goes by positions, which mean nothing in the other log. So the subjects that it took from these entries
    are left out, and it is kept only for those that were logged before them.
    """
    kept, before = list[c.Entry](), None
    logged_at, retracted_at = dict[_Pair, int](), dict[_Pair, int]()
    for entry in forked:
        before = entry.position - 1 if before is None else before
        commands = list[c.Command]()
        for command in entry.commands:
            if isinstance(command, c.LogSubjects):
                logged_at |= dict.fromkeys(_pairs(command.subjects), entry.position)
            if isinstance(command, c.RetractSubjects):
                taken = [pair for pair in _pairs(command.subjects) if logged_at.get(pair, 0) <= command.seen]
                retracted_at |= dict.fromkeys(taken, entry.position)
                commands.append(replace(command, seen=min(command.seen, before)))
            elif isinstance(command, c.PlaceHold):
                erased_at = min(command.erased_at, before or command.erased_at)
                commands.append(replace(command, erased_at=erased_at, is_rescued=True))
            elif isinstance(command, c.LogSubjects | c.LogReached | c.OpenRequest | c.Guard):
                commands.append(replace(command, is_rescued=True))
            elif isinstance(command, c.SetVersion):  # files may have its formats, and later commands may need it
                commands.append(c.SetVersion(command.version))
            elif isinstance(command, c.Irrevocable):
                commands.append(command)
        if commands:
            kept.append(replace(entry, commands=commands))
    for entry in kept:
        yield replace(
            entry, commands=[_unretracted(command, entry.position, retracted_at) for command in entry.commands]
        )


def _pairs(subjects: dict[bytes, bytes]) -> list[_Pair]:
    return [(record, subject) for record, packed in subjects.items() for subject in unpack(packed)]


def _unretracted(command: c.Command, position: int, retracted_at: dict[_Pair, int]) -> c.Command:
    if not isinstance(command, c.LogSubjects):
        return command
    left = {
        record: b"".join(subject for subject in unpack(packed) if retracted_at.get((record, subject), 0) <= position)
        for record, packed in command.subjects.items()
    }
    return replace(command, subjects=left)
