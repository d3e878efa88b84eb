"""What the commands that talk to a cluster share: finding it, confirming, and turning failures into exit codes."""

import functools
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import click
import msgspec

from efface.api import limits
from efface.api.periods import span_of
from efface.base.errors import Refused, Unavailable
from efface.base.strict_json import repeated_key
from efface.cli.exits import Exit, Stop
from efface.client import Client

TOKEN_VARIABLE = "EFFACE_TOKEN"
RETRY_S = 20.0

T = TypeVar("T")


class _Id(click.ParamType):  # type: ignore[type-arg]
    name = "id"

    def convert(self, value: str, param: click.Parameter | None, ctx: click.Context | None) -> str:
        try:
            size = len(value.encode())
        except UnicodeError:
            self.fail("it is not UTF-8", param, ctx)
        if not 0 < size <= limits.ID_BYTES:
            self.fail(f"it has {size} bytes, and must have 1 to {limits.ID_BYTES}", param, ctx)
        return value


ID = _Id()
tenant_argument = click.argument("tenant", type=ID)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON instead of a table.")
yes_option = click.option("--yes", "-y", is_flag=True, help="Do not ask for confirmation.")


def _known_encoding(_ctx: click.Context, _param: click.Parameter, name: str) -> str:
    try:
        "".encode(name)
    except LookupError:
        raise click.BadParameter(f"{name!r} is not a text encoding; try cp1252 or utf-16") from None
    return name


encoding_option = click.option(
    "--encoding", default="utf-8-sig", callback=_known_encoding, help="The file's encoding.  [default: UTF-8]"
)

quotes_option = click.option(
    "--quotes",
    type=click.Choice(["csv", "literal"]),
    help="Whether quotes enclose cells, or are text. Needed only for a file that can be read both ways.",
)


def decode_json(text: str, shape: type[T]) -> T:
    """An option's value. A decoder keeps only the last of a repeated key, which would drop a condition unseen."""
    value = msgspec.json.decode(text, type=shape)
    if (key := repeated_key(text)) is not None:
        raise click.BadParameter(f"it gives the key {key!r} twice; put all conditions on one key in one object")
    return value


def with_period(command: Callable[..., None]) -> Callable[..., None]:
    """Adds --since and --until."""

    @click.option("--since", metavar="TIME", help="From this date in UTC, or this time, as in 2027-01-31T09:00:00Z.")
    @click.option("--until", metavar="TIME", help="Before this date or time.")
    @functools.wraps(command)
    def run(since: str | None, until: str | None, **arguments: Any) -> None:
        try:
            span_of(since, until)
        except ValueError as error:
            raise click.UsageError(str(error)) from error
        command(since=since, until=until, **arguments)

    return run


@contextmanager
def connected(
    config: Path | None,
    retry_s: float = RETRY_S,
    urls: list[str] | None = None,
    token: str | None = None,
    ca: Path | None = None,
) -> Iterator[Client]:
    """A client, whose failures end the command with the right exit code."""
    try:
        client = Client(config, urls=urls, token=token or os.environ.get(TOKEN_VARIABLE), ca=ca, retry_s=retry_s)
    except ValueError as error:
        raise Stop(Exit.BAD_INPUT, str(error), "Name the cluster with --config or EFFACE_CONFIG.") from error
    try:
        with client:
            yield client
    except Refused as refusal:
        raise Stop(Exit.FAILED, f"{refusal.message} ({refusal.status} {refusal.code})") from refusal
    except Unavailable as error:
        raise Stop(Exit.UNAVAILABLE, str(error), "It is safe to run the command again.") from error
    except UnicodeEncodeError as error:
        raise Stop(Exit.BAD_INPUT, f"some text cannot be written as {error.encoding}: {error.reason}") from error


config_option = click.option(
    "--config",
    "-c",
    type=click.Path(path_type=Path),
    default="client.toml",
    envvar="EFFACE_CONFIG",
    show_default=True,
    show_envvar=True,
    help=f"The cluster's client.toml, or its folder. {TOKEN_VARIABLE} overrides the token in it.",
)


def with_client(command: Callable[..., None]) -> Callable[..., None]:
    """Adds --config and --retry, and calls the command with a client as its first argument."""

    @config_option
    @click.option(
        "--retry",
        "retry_s",
        type=click.FloatRange(0),
        default=RETRY_S,
        show_default=True,
        metavar="SECONDS",
        help="How long to keep trying while no node can answer.",
    )
    @functools.wraps(command)
    def run(config: Path, retry_s: float, **arguments: Any) -> None:
        with connected(config, retry_s) as client:
            command(client, **arguments)

    return run


def confirm(question: str, answer: str | None = None) -> None:
    """Asks on stderr, and stops unless the reply is yes or, if an `answer` is given, exactly that."""
    try:
        if answer is None:
            confirmed = click.confirm(question, err=True)
        else:
            confirmed = click.prompt(question, default="", show_default=False, err=True) == answer
    except click.Abort:
        click.echo(err=True)
        confirmed = False
    if not confirmed:
        raise Stop(Exit.NOT_CONFIRMED, "not confirmed, so nothing was changed")
