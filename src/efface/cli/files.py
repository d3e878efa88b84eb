"""Opens the files that commands read."""

import io
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

from efface.cli.exits import Exit, Stop
from efface.importing.sheet import BadFile


@contextmanager
def open_text(path: Path, encoding: str) -> Iterator[TextIO]:
    """Whatever is wrong with the file while it is open ends the command, with a message that names the file.

    It can be read again. So a pipe is held in memory, since no erasure would reach a temporary file.
    """
    try:
        file = path.open("rb")
    except OSError as error:
        raise Stop(Exit.BAD_INPUT, f"cannot read {path}: {error.strerror}") from error
    try:
        with file, io.TextIOWrapper(file if file.seekable() else io.BytesIO(file.read()), encoding, newline="") as text:
            yield text
    except BadFile as error:
        raise Stop(Exit.BAD_INPUT, f"{path}: {error.args[0]}", *error.args[1:]) from error
    except UnicodeEncodeError:
        raise  # about the output, not the file
    except UnicodeError as error:
        raise Stop(
            Exit.BAD_INPUT,
            f"{path} is not {encoding.removesuffix('-sig')} text.",
            'Save it as "CSV UTF-8", or name its encoding, as in --encoding cp1252 or --encoding utf-16.',
        ) from error
