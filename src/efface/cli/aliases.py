"""`efface aliases`."""

from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import BinaryIO, get_args

import click
import msgspec

from efface.api import ids
from efface.api.requests import Aliases, AliasStatus
from efface.base.errors import Refused
from efface.base.spellings import SubjectMatch, fold, names_several
from efface.base.strict_json import repeated_key
from efface.cli.exits import Exit, Stop
from efface.cli.options import json_option, tenant_argument, with_client
from efface.cli.output import counted, print_json, remark, say
from efface.client import Client

CALLS_AT_ONCE = 32
_UNCHANGED = "Nothing was changed."

_Line = tuple[int, Aliases]  # with its number


@click.command()
@tenant_argument
@click.argument("file", type=click.File("rb"))
@click.option("--literal-ids", is_flag=True, help="Take ids such as NULL or 8052.0 as meant, not as damaged.")
@json_option
@with_client
def aliases(client: Client, tenant: str, file: BinaryIO, literal_ids: bool, as_json: bool) -> None:
    """Set the other ids by which requests find subjects. Safe to run again.

    FILE, or - for stdin, has lines like {"subject": "user-17", "aliases": ["ada@example.org"], "revision": 1}.
    """
    if not (lines := list(_lines(file))):
        raise Stop(Exit.BAD_INPUT, "the file has no lines", _UNCHANGED)
    known = client.get_tenant(tenant)
    _require_one_last_list(lines, known.subject_match if known else "email")
    tally, refused = Counter(dict.fromkeys(get_args(AliasStatus), 0)), dict[int, str]()
    in_flight = deque[tuple[int, Future[AliasStatus]]]()

    def settle() -> None:
        number, call = in_flight.popleft()
        try:
            tally[call.result()] += 1
        except Refused as refusal:
            if refusal.status != 400:
                raise
            refused[number] = refusal.message

    with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
        for number, one in lines:
            if not literal_ids and (damage := next(filter(None, map(ids.damage, [one.subject, *one.aliases])), None)):
                refused[number] = f"{damage}, or pass --literal-ids"
                continue
            call = pool.submit(client.put_aliases, tenant, one.subject, one.aliases, revision=one.revision)
            in_flight.append((number, call))
            if len(in_flight) > 2 * CALLS_AT_ONCE:
                settle()
        while in_flight:
            settle()
    if as_json:
        print_json(dict(tally))
    else:
        say(", ".join(f"{count:,} {status}" for status, count in tally.items()))
    if tally["stored"] and not known:
        remark(f"The tenant {tenant} is new, and has no records yet. Check its spelling.")
    if refused:
        problems = [f"line {number}: {problem}" for number, problem in sorted(refused.items())[:20]]
        raise Stop(Exit.BAD_ROWS, f"{counted(len(refused), 'line')} could not be stored", *problems)


def _lines(file: BinaryIO) -> Iterator[_Line]:
    for number, line in enumerate(file, 1):
        try:
            if not (text := line.decode("utf-8-sig").strip()):
                continue
            decoded = msgspec.json.decode(text, type=Aliases)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Stop(Exit.BAD_INPUT, f"line {number}: {error}", _UNCHANGED) from error
        if (key := repeated_key(text)) is not None:
            raise Stop(Exit.BAD_INPUT, f"line {number} gives the key {key!r} twice", _UNCHANGED)
        yield number, decoded


def _require_one_last_list(lines: list[_Line], match: SubjectMatch) -> None:
    """Lines go side by side, and only revisions order them. Two at one revision may be a change, or parts of a list."""
    last, storable = dict[str, _Line](), (line for line in lines if not any(map(names_several, line[1].aliases)))
    for number, one in sorted(storable, key=lambda line: -line[1].revision):
        first_number, first = last.setdefault(fold(one.subject, match), (number, one))
        if first.revision == one.revision and set(first.aliases) != set(one.aliases):
            problem = f"lines {first_number} and {number} give one subject different aliases at one revision"
            advice = "Put all of her aliases on one line, or give the later list a higher revision."
            raise Stop(Exit.BAD_INPUT, problem, advice, _UNCHANGED)
