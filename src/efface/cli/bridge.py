"""`efface bridge`."""

import asyncio
import logging
import os
import ssl
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import click

from efface.base.config.settings import ConfigError
from efface.bridge.cases import claimed, opened
from efface.bridge.fides import Fides
from efface.bridge.opendsr import OpenDsr, Signer
from efface.bridge.relay import CONFIRMABLE, Relay
from efface.bridge.serving import Served, is_loopback, serve
from efface.cli.exits import Exit, Stop, reading_input
from efface.cli.options import ID, RETRY_S, TOKEN_VARIABLE, config_option, confirm, json_option, yes_option
from efface.cli.output import print_json, say, table
from efface.client import AsyncClient

LEAST_SECRET = 32
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

state_option = click.option(
    "--state", type=click.Path(file_okay=False, path_type=Path), required=True, help="The bridge's own folder."
)
_SERVER_OPTIONS = (
    state_option,
    click.option("--secret-file", type=FILE, required=True, help="Holds the bearer token that the tool must send."),
    click.option("--host", default="127.0.0.1", show_default=True, help="Any but loopback needs --tls-cert."),
    click.option("--port", type=click.IntRange(0, 65535), default=7380, show_default=True),
    click.option("--tls-cert", type=FILE, help="The server's certificates, in PEM."),
    click.option("--tls-key", type=FILE, help="Their key, unless it is in that file."),
    click.option("--tenant", "tenants", type=ID, multiple=True, help="Look only in this tenant. May be repeated."),
    config_option,
)


def with_server(command: Callable[..., None]) -> Callable[..., None]:
    for option in reversed(_SERVER_OPTIONS):
        command = option(command)
    return command


@click.group()
def bridge() -> None:
    """Let a privacy tool send requests for erasure and access."""


@bridge.command()
@click.option("--fides-url", required=True, help="Fides' API server, the only address that is called back.")
@with_server
def fides(fides_url: str, **options: Any) -> None:
    """Serve the connector in examples/fides, until stopped."""
    _run("fides", lambda relay: Fides(relay, fides_url), **options)


@bridge.command()
@click.option("--url", required=True, help="Where the controller reaches this bridge.")
@click.option("--controller-id", type=ID, required=True, help="Your name for the controller.")
@click.option("--allow-callback", "allowed", multiple=True, help="A URL that may be called back. May be repeated.")
@click.option("--signing-cert", type=FILE, required=True, help="A CA's certificate for the domain of --url, in PEM.")
@click.option("--signing-key", type=FILE, required=True, help="Its key, which signs replies and callbacks.")
@with_server
def opendsr(
    url: str, controller_id: str, allowed: tuple[str, ...], signing_cert: Path, signing_key: Path, **options: Any
) -> None:
    """Be an OpenDSR processor for one controller, until stopped."""
    with reading_input():
        signer = Signer(signing_cert, signing_key)
    _run("opendsr", lambda relay: OpenDsr(relay, url, controller_id, list(allowed), signer), **options)


@bridge.command("list")
@state_option
@json_option
def list_cases(state: Path, as_json: bool) -> None:
    """Show the requests that the tool does not yet know to be finished, and why."""
    with reading_input(), opened(state) as cases:
        rows = [(each.id, each.type, each.status, each.problem, len(each.callbacks)) for each in cases.unfinished()]
    columns = "id", "type", "status", "problem", "callbacks"
    if as_json:
        print_json([dict(zip(columns, row, strict=True)) for row in rows])
    else:
        click.echo(table([column.upper() for column in columns], rows) if rows else "Nothing is unfinished.")


@bridge.command("confirm")
@click.argument("case_id", metavar="ID", type=ID)
@state_option
@yes_option
def confirm_case(case_id: str, state: Path, yes: bool) -> None:
    """Vouch that a request which is unmatched, or has near subjects or unknown tenants, leaves nothing of hers out."""
    with reading_input(), opened(state) as cases:
        if (case := cases.get(case_id)) is None:
            raise Stop(Exit.FAILED, "the bridge has no such request")
        if case.problem not in CONFIRMABLE:
            raise Stop(Exit.FAILED, f"it is {case.problem or case.status}, which no confirmation changes")
        if not yes:
            confirm(f"Its problem is `{case.problem}`. Let the tool take it for complete?")
        cases.confirm(case)
    say(f"{case.id}: confirmed")


def _run(
    name: str,
    make_tool: Callable[[Relay], Served],
    *,
    state: Path,
    secret_file: Path,
    host: str,
    port: int,
    tls_cert: Path | None,
    tls_key: Path | None,
    tenants: tuple[str, ...],
    config: Path,
) -> None:
    async def run() -> None:
        secret, tls = _secret_in(secret_file), _tls(host, tls_cert, tls_key)
        try:
            client = AsyncClient(config, token=os.environ.get(TOKEN_VARIABLE), retry_s=RETRY_S)
        except ValueError as error:
            raise ConfigError(str(error)) from error
        async with client:
            with claimed(state, name) as cases:
                relay = Relay(client, cases, tenants)
                await serve(relay, make_tool(relay), secret, host, port, tls)

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    with reading_input(), suppress(KeyboardInterrupt):
        asyncio.run(run())


def _secret_in(file: Path) -> str:
    secret = file.read_bytes().strip().decode("latin-1")
    if len(secret) < LEAST_SECRET or not (secret.isascii() and secret.isprintable()):
        raise ConfigError(f"{file} must hold one line of at least {LEAST_SECRET} ASCII characters")
    return secret


def _tls(host: str, certificate: Path | None, key: Path | None) -> ssl.SSLContext | None:
    if certificate is None:
        if key or not is_loopback(host):
            raise ConfigError("give --tls-cert, since the secret and people's data would travel as plain text")
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate, key)
    except ssl.SSLError as error:
        raise ConfigError("--tls-cert and --tls-key must be a certificate and its key, in PEM") from error
    return context
