"""The commands' exit codes. docs/cli.md promises them to scripts."""

from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum

import click

from efface.base.config.settings import ConfigError
from efface.cli.output import printable


class Exit(IntEnum):
    FAILED = 1
    BAD_INPUT = 2
    UNAVAILABLE = 3
    NOT_CONFIRMED = 4
    NOT_YET = 5
    BAD_ROWS = 6


class Stop(click.ClickException):
    """Ends a command. Each argument is one line of the message, and may quote users' text."""

    def __init__(self, code: Exit, *lines: str) -> None:
        super().__init__("\n".join(map(printable, lines)))
        self.exit_code = code  # type: ignore[misc]


@contextmanager
def reading_input() -> Iterator[None]:
    """Around work whose `ConfigError` means that the options or a file are wrong."""
    try:
        yield
    except ConfigError as error:
        raise Stop(Exit.BAD_INPUT, str(error)) from error
