"""A spreadsheet keeps 15 digits of a number and writes zeros for the rest. One such id may be true, but not many."""

from collections.abc import Iterable, Iterator

from efface.importing.ahead import Parsed
from efface.importing.sheet import BadFile

KEPT_DIGITS = 15
TELLING_ZEROS = 6  # true ids begin with as many by chance in one file of a million


def unrounded(rows: Iterable[Parsed]) -> Iterator[Parsed]:
    """Stops at a file whose people's long ids all end in zeros, as their erasures would miss these tickets."""
    rest, tails = iter(rows), dict[str, str]()
    for line, record in rest:
        people = () if isinstance(record, str) else record.subjects
        tails |= {name: name[KEPT_DIGITS:] for name in people if len(name) > KEPT_DIGITS and name.isdecimal()}
        digits = "".join(tails.values())
        if len(tails) > 1 and len(digits) >= TELLING_ZEROS and not digits.strip("0"):
            raise BadFile(
                f"line {line}: every long id so far ends in zeros, like {min(tails)!r}, as when a spreadsheet has"
                " rounded it; format the column as text and fill it in again, or pass --literal-ids"
            )
        yield line, record
        if digits.strip("0"):
            break
    yield from rest
