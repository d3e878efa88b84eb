"""Some things are decided for a whole file by its first rows, which are held back meanwhile."""

from collections.abc import Iterable, Iterator

from efface.api.schemas import Record
from efface.importing.sheet import BadFile

ROWS_AHEAD = 1000

Parsed = tuple[int, Record | str]  # a line's number, and its record or what is wrong with it


def read_ahead(rows: Iterable[Parsed]) -> tuple[list[Parsed], Iterator[Parsed]]:
    """The first rows, and then all rows. A fault in the file is raised only after the rows before it."""
    rest, ahead, failure = iter(rows), list[Parsed](), None
    try:
        while len(ahead) < ROWS_AHEAD and (row := next(rest, None)):
            ahead.append(row)
    except (BadFile, UnicodeError) as error:
        failure = error

    def every() -> Iterator[Parsed]:
        yield from ahead
        yield from rest
        if failure:
            raise failure

    return ahead, every()
