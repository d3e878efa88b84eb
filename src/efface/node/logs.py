"""One JSON object a line on stderr. An exception is logged as its type and frames, and its message only if `Explained`.

Messages of exceptions, and asyncio's descriptions of tasks, can quote the ids and text that were being handled.
"""

import asyncio
import datetime
import errno
import json
import logging
import sys
import threading
import traceback
from typing import Any

from efface.base.errors import Explained

_STANDARD_FIELDS = vars(logging.makeLogRecord({})).keys() | {"message", "asctime"}

logger = logging.getLogger("efface")


class JsonFormatter(logging.Formatter):
    def __init__(self, node: str, process: str) -> None:
        super().__init__()
        self._origin = {"node": node, "process": process}

    def format(self, record: logging.LogRecord) -> str:
        at = datetime.datetime.fromtimestamp(record.created, datetime.UTC).isoformat(timespec="milliseconds")
        line: dict[str, Any] = {"at": at, "level": record.levelname.lower(), **self._origin, "logger": record.name}
        line["message"] = record.getMessage()
        line |= {key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS}
        if record.exc_info and record.exc_info[1]:
            line["errors"] = _describe(record.exc_info[1])
        return json.dumps(line, default=str)


def configure(node: str, process: str) -> None:
    """Sends this process's logs, warnings and uncaught exceptions through JsonFormatter."""
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(JsonFormatter(node, process))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logger.setLevel(logging.INFO)
    logging.captureWarnings(True)
    logging.raiseExceptions = False  # its report of a failed log call prints the arguments
    sys.excepthook = lambda _kind, error, _frames: logger.error("uncaught exception", exc_info=error)
    threading.excepthook = lambda event: logger.error("a thread failed", exc_info=event.exc_value)
    sys.unraisablehook = lambda event: logger.error("a finalizer failed", exc_info=event.exc_value)


def log_loop_error(_loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """An event loop's exception handler."""
    error = context.get("exception")
    if _is_of_abandoned_handshake(context.get("message", ""), error):
        return
    logger.error("the event loop met an unhandled error" if error else "a task was dropped unfinished", exc_info=error)


def _is_of_abandoned_handshake(message: str, error: object) -> bool:
    """uvloop may go on with the TLS handshake of a dial that was cancelled, and then reports how it ends."""
    if isinstance(error, RuntimeError):
        return message == "Fatal error on SSL protocol" and str(error).endswith("the handler is closed")
    if message != "Future exception was never retrieved" or not isinstance(error, ConnectionResetError):
        return False
    return all(frame.f_code.co_filename.startswith("uvloop/") for frame, _ in traceback.walk_tb(error.__traceback__))


def _describe(first: BaseException) -> list[dict[str, Any]]:
    """The exception, its causes and the members of its groups."""
    errors, described = [first], []
    for error in errors:
        frames = traceback.walk_tb(error.__traceback__)
        entry = {
            "type": type(error).__name__,
            "frames": [f"{frame.f_code.co_filename}:{line} {frame.f_code.co_name}" for frame, line in frames],
        }
        if isinstance(error, OSError) and error.errno:
            entry["errno"] = errno.errorcode.get(error.errno, str(error.errno))
        if isinstance(error, Explained):
            entry["reason"] = str(error)
        described.append(entry)
        # Each member of a group is its own failure, and the group's context only repeats one of them.
        linked = error.exceptions if isinstance(error, BaseExceptionGroup) else [error.__cause__ or error.__context__]
        errors.extend(other for other in linked if other is not None and other not in errors)
    return described
