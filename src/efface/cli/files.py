"""Opens the files that commands read."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

from efface.cli.exits import Exit, Stop
from efface.importing.sheet import BadFile


@contextmanager
def open_text(path: Path, encoding: str) -> Iterator[TextIO]:
    """Whatever is wrong with the file while it is open ends the command, with a message that names the file."""
    try:
        file = path.open(encoding=encoding, newline="")
    except OSError as error:
        raise Stop(Exit.BAD_INPUT, f"cannot read {path}: {error.strerror}") from error
    try:
        with file:
            yield file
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
