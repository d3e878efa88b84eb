"""Tells a fault of the machine from a bug of ours, wherever a request or a call ends with an exception."""

import logging
import traceback

import apsw

from efface.base.errors import Explained, Internal, Refused, Unavailable

log = logging.getLogger(__name__)

_OF_THE_MACHINE = (
    OSError,
    MemoryError,
    apsw.IOError,
    apsw.FullError,
    apsw.CantOpenError,
    apsw.ReadOnlyError,
    apsw.CorruptError,
    apsw.NotADBError,
    apsw.BusyError,
    apsw.NoMemError,
    apsw.ProtocolError,
)


class Fatal(Exception):
    """The process must end."""


def is_fatal(error: BaseException | None) -> bool:
    """After a failure of a database, its open transaction may have been rolled back under the state in memory."""
    return isinstance(error, Fatal | MemoryError | apsw.Error)


def failure_of(error: Exception, doing: str) -> Refused | Unavailable:
    """What the caller is told. The exception's text may quote an id or content, so it is never sent or logged."""
    if isinstance(error, Refused | Unavailable):
        return error
    if isinstance(error, ExceptionGroup):
        members = [failure_of(member, doing) for member in error.exceptions]
        return next((member for member in members if isinstance(member, Internal)), members[0])
    kind, is_bug = type(error).__name__, not isinstance(error, _OF_THE_MACHINE)
    frames = " < ".join(
        f"{f.filename}:{f.lineno} {f.name}" for f in reversed(traceback.extract_tb(error.__traceback__))
    )
    reason = {"reason": str(error)} if isinstance(error, Explained) else {}
    log.error("%s failed with %s at %s", doing, kind, frames, extra={"bug": is_bug, **reason})
    if is_bug:
        return Internal(f"{doing} failed with {kind}, which is a bug in efface; the node's log says where")
    return Unavailable(f"{doing} met a fault of its machine ({kind})")
