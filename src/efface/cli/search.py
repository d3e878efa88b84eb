"""`efface search`."""

import math
import re
import sys
from collections.abc import Iterator
from typing import Any

import click
import msgspec

from efface.api import limits
from efface.api.conditions import LOWER, UPPER, is_operation
from efface.api.schemas import Hit, WordMatch
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, decode_json, json_option, tenant_argument, with_client
from efface.cli.output import print_json, remark, table
from efface.client import Client

TEXT_SHOWN = 100
_NUMBER = re.compile(r"-?(0|[1-9][0-9]{0,17})(\.[0-9]+)?")


def _parse_vector(_ctx: click.Context, _param: click.Parameter, text: str | None) -> list[float] | None:
    try:
        return None if text is None else msgspec.json.decode(text, type=list[float])
    except msgspec.DecodeError as error:
        raise click.BadParameter(f"it is not a JSON list of numbers: {error}") from error


def _parse_meta(_ctx: click.Context, _param: click.Parameter, pairs: tuple[str, ...]) -> dict[str, Any]:
    meta: dict[str, Any] = {}
    for pair in pairs:
        key, equals, value = pair.partition("=")
        name = key.removesuffix(":")
        if not equals or name in meta:
            raise click.BadParameter(f"{pair!r} is not KEY=TEXT or KEY:=JSON, with each key once")
        try:
            meta[name] = _as_typed(value) if name == key else decode_json(value, object)
        except msgspec.DecodeError as error:
            raise click.BadParameter(f"{value!r} is not JSON; for text, write {name}={value}") from error
    return meta


def _as_typed(text: str) -> Any:
    """Whoever types `3` or `true` does not care whether it is stored as text, and an import may not have."""
    if text.lower() in ("true", "false"):
        return {"$in": [text, text.lower() == "true"]}
    return {"$in": [text, msgspec.json.decode(text)]} if _NUMBER.fullmatch(text) else text


@click.command()
@tenant_argument
@click.argument("words", nargs=-1)
@click.option("--vector", callback=_parse_vector, metavar="JSON", help="Search by this vector, as in [0.1,0.9].")
@click.option("--model", type=ID, help="The model that made the vector, if the tenant's has a name.")
@click.option("-k", "k", type=click.IntRange(1, limits.HITS), default=10, show_default=True, help="How many hits.")
@click.option("--offset", type=click.IntRange(0, limits.HITS - 1), help="Skip so many hits. Give 0 for a first page.")
@click.option("--paged", is_flag=True, help="Also give the cursor of the next page.")
@click.option("--cursor", help="Go on after the page that gave this.")
@click.option("--collapse", is_flag=True, help="Show only the best hit of each record.")
@click.option(
    "--match", type=click.Choice(["any", "all", "phrase"]), default="any", show_default=True, help="Of the words."
)
@click.option(
    "--weights", type=(float, float), metavar="VECTOR TEXT", help="What each rank of a hybrid search counts for."
)
@click.option("--kind", "kinds", multiple=True, help="Only this kind: chunk, summary, ... Repeatable.")
@click.option("--subject", type=ID, help="Only this person's records.")
@click.option(
    "--meta",
    multiple=True,
    callback=_parse_meta,
    metavar="KEY=TEXT",
    help="""Or KEY:=JSON, as in n:='{"$gte":3}'. Repeatable.""",
)
@click.option("--with-meta", is_flag=True, help="Show each record's meta.")
@json_option
@with_client
def search(
    client: Client,
    tenant: str,
    words: tuple[str, ...],
    vector: list[float] | None,
    model: str | None,
    k: int,
    offset: int | None,
    paged: bool,
    cursor: str | None,
    collapse: bool,
    match: WordMatch,
    weights: tuple[float, float] | None,
    kinds: tuple[str, ...],
    subject: str | None,
    meta: dict[str, Any],
    with_meta: bool,
    as_json: bool,
) -> None:
    """Search a tenant by words, by a vector or by both."""
    if not words and vector is None:
        raise click.UsageError("give words to search for, a --vector or both")
    if weights and not all(map(math.isfinite, weights)):
        raise click.UsageError(f"each of --weights is a number from 0 to {limits.WEIGHT}")
    text = " ".join(words) if words else None
    found = client.search(
        tenant,
        text,
        vector=vector,
        model=model,
        k=k,
        offset=offset,
        paged=paged,
        cursor=cursor,
        collapse=collapse,
        match=match,
        weights={"vector": weights[0], "text": weights[1]} if weights else None,
        kinds=kinds or None,
        subject=subject,
        meta=meta or None,
        with_meta=with_meta,
    )
    if not found.hits and client.get_tenant(tenant) is None:
        remark(f"The tenant {tenant} is unknown or erased.")
    elif not (found.hits or cursor):
        for name, has_numbers in _ranges(meta):
            any_other = {"$gte": "\0" if has_numbers else -sys.float_info.max}
            if client.search(tenant, text, vector=vector, k=1, meta={name: any_other}).hits:
                stored, asked = ("text", "numbers") if has_numbers else ("numbers", "text")
                remark(f"Some records hold {stored} in {name!r}, which a range of {asked} does not match.")
    if as_json:
        print_json(found)
    elif found.hits:
        click.echo(
            table(["SCORE", "KIND", "ID", "TEXT"] + ["META"] * with_meta, [_row(hit, with_meta) for hit in found.hits])
        )
    else:
        remark("No more hits." if cursor else "No hits.")
    if found.next and not as_json:
        remark(f"For the next page, add --cursor={found.next}")
    if found.reembedding:
        raise Stop(Exit.UNAVAILABLE, "some hits may be missing until `reembed` has ended; see `efface jobs list`")
    if found.too_common:
        raise Stop(Exit.UNAVAILABLE, "some hits may be missing, since too many have all these words; add a filter")
    if found.partial:
        raise Stop(Exit.UNAVAILABLE, "some hits may be missing, because part of the cluster could not answer")


def _ranges(meta: dict[str, Any]) -> Iterator[tuple[str, bool]]:
    """The fields that have a range, each with whether it is one of numbers."""
    for name, condition in meta.items():
        if is_operation(condition) and (bounds := condition.keys() & {*LOWER, *UPPER}):
            yield name, not isinstance(condition[bounds.pop()], str)


def _row(hit: Hit, with_meta: bool) -> list[str | None]:
    text = " ".join(hit.text.split())
    shown = text if len(text) <= TEXT_SHOWN else text[: TEXT_SHOWN - 3] + "..."
    meta = None if hit.meta is None else msgspec.json.encode(hit.meta).decode()
    return [f"{hit.score:.3f}", hit.kind, hit.record or hit.artifact, shown] + [meta] * with_meta
