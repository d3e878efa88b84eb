"""`efface token`. A new token is in the user's hands before the one that it replaces is revoked."""

import os
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import cast, get_args

import click
import msgspec

from efface.api.schemas import IssuedToken, Role
from efface.base.config import layout
from efface.base.config.files import write_file
from efface.base.errors import Unavailable
from efface.cli.exits import Exit, Stop, reading_input
from efface.cli.options import ID, RETRY_S, TOKEN_VARIABLE, confirm, connected, json_option, with_client, yes_option
from efface.cli.output import print_json, printable, remark, say, table
from efface.client import Client
from efface.client.access import config_file, read_config

expiry_option = click.option("--expires-at", metavar="TIME", help="A date in UTC, or a time: 2027-01-31T09:00:00Z.")


@click.group()
def token() -> None:
    """Create, list, revoke, rotate and recover tokens."""


@token.command()
@click.argument("roles", nargs=-1, required=True, type=click.Choice(get_args(Role)))
@click.option("--tenant", type=ID, help="Limit the token to this tenant.")
@click.option("--name", help="Whose it is, as the audit trail will show it.")
@expiry_option
@json_option
@with_client
def create(
    client: Client, roles: tuple[Role, ...], tenant: str | None, name: str | None, expires_at: str | None, as_json: bool
) -> None:
    """Create a token with one role or several, and print it. It is never shown again."""
    _hand_over(_issue(client, roles, tenant, name, expires_at), as_json)


def _issue(
    client: Client, roles: Sequence[Role], tenant: str | None, name: str | None, expires_at: str | None
) -> IssuedToken:
    try:
        return client.create_token(tenant=tenant, roles=roles, name=name, expires_at=expires_at)
    except ValueError as error:
        raise Stop(Exit.BAD_INPUT, str(error)) from error


@token.command("list")
@json_option
@with_client
def list_tokens(client: Client, as_json: bool) -> None:
    """List the tokens that have not been revoked, the expired ones too."""
    grants = client.tokens()
    if as_json:
        print_json(grants)
        return
    own = client.whoami().id
    rows = [
        (one.id, ",".join(one.roles), one.tenant, one.name, one.expires_at, "in use here" if one.id == own else "")
        for one in grants
    ]
    click.echo(table(["TOKEN", "ROLE", "TENANT", "NAME", "EXPIRES", ""], rows))


@token.command()
@click.argument("token_id", type=ID, metavar="ID")
@yes_option
@with_client
def revoke(client: Client, token_id: str, yes: bool) -> None:
    """Revoke a token, on every node at once."""
    if token_id == client.whoami().id:
        raise Stop(Exit.BAD_INPUT, "that is the token in use here; replace it with `efface token rotate`")
    if not yes:
        confirm(f"Revoke the token {printable(token_id)}?")
    client.revoke_token(token_id)
    say(f"Revoked the token {token_id}.")


@token.command()
@click.argument("token_id", type=ID, metavar="[ID]", required=False)
@click.option("--keep-old", is_flag=True, help="Leave the old token in force, to revoke once its users have moved.")
@expiry_option
@yes_option
@json_option
@with_client
def rotate(
    client: Client, token_id: str | None, keep_old: bool, expires_at: str | None, yes: bool, as_json: bool
) -> None:
    """Replace a token with a new one of the same roles, tenant and name, and the same expiry unless one is given.

    With no ID, replaces the token in use here, in client.toml too.
    """
    own = client.whoami()
    old = own if token_id is None else next((grant for grant in client.tokens() if grant.id == token_id), None)
    if old is None:
        raise Stop(Exit.FAILED, f"no token has the id {token_id}; see `efface token list`")
    if old.role == "custodian":
        raise Stop(Exit.BAD_INPUT, "that is a custodian's token; revoke it, and run `efface custodian add` again")
    if expires_at and old.id == own.id and not old.expires_at:
        raise Stop(Exit.BAD_INPUT, "the token in use here never expires; make one that does with `efface token create`")
    if own.expires_at and not (expires_at or old.expires_at):
        raise Stop(Exit.BAD_INPUT, f"the new token would expire by {own.expires_at}, as yours does; give --expires-at")
    if not yes and not keep_old:
        confirm(f"Whatever uses the token {old.id} stops working until it gets the new one. Rotate?")
    issued = _issue(client, cast(list[Role], old.roles), old.tenant, old.name, expires_at or old.expires_at)
    _hand_over(issued, as_json)
    options = click.get_current_context().params
    if old.id == own.id and TOKEN_VARIABLE not in os.environ:
        _replace_token(config_file(options["config"]).resolve(), issued.token)
    if not keep_old:
        # A revocation may have to be sent again, which the token that it revokes cannot do.
        with connected(options["config"], options["retry_s"], token=issued.token if old.id == own.id else None) as new:
            try:
                new.revoke_token(old.id)
            except Unavailable as error:
                advice = f"The new token is in force. Finish with `efface token revoke {old.id}`."
                raise Stop(Exit.UNAVAILABLE, str(error), advice) from error
        remark(f"Revoked the token {old.id}.")


@token.command()
@click.argument("folder", metavar="DIR", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--key", required=True, type=click.Path(path_type=Path), help="The cluster's recovery.key.")
@click.option("--url", "urls", multiple=True, help="A node's URL. Repeatable.  [default: those of the nodes in DIR]")
@click.option("--node", "names", multiple=True, help="A node's name. Repeatable.  [default: those of the nodes in DIR]")
def recover(folder: Path, key: Path, urls: tuple[str, ...], names: tuple[str, ...]) -> None:
    """Write a new DIR/client.toml with a new admin token, when the old one is lost.

    The nodes must be running. No other token is revoked.
    """
    with reading_input():
        if urls and not names and not any(folder.glob("*/node.toml")):
            advice = (
                "Name the nodes at those URLs with --node, so that a drill cannot pass on another cluster's challenge."
            )
            raise Stop(Exit.BAD_INPUT, f"{folder} holds no node's folder", advice)
        nodes = [] if urls and names else layout.load_nodes(folder)
        urls = urls or tuple(node.me.url(node.settings.tls) for node in nodes)
        tls = {"ca": "ca.pem"} if any(url.startswith("https:") for url in urls) and (folder / "ca.pem").exists() else {}
        with connected(None, RETRY_S, list(urls), "lost", folder / "ca.pem" if tls else None) as client:
            issued = client.recover_token(key, names or [node.me.name for node in nodes])
    path = folder / layout.CLIENT_FILE
    try:
        write_file(path, msgspec.toml.encode({"urls": urls, "token": issued.token, **tls}), secret=True)
    except OSError as error:
        _hand_over(issued, as_json=False)
        raise Stop(Exit.FAILED, f"cannot write {path}: {error.strerror}. The token above is in force.") from error
    say(f"Wrote {path}, with the new admin token {issued.id}.")
    remark("The lost token is still in force. Find it with `efface token list`, and end it with `efface token revoke`.")


def _hand_over(issued: IssuedToken, as_json: bool) -> None:
    remark(f"Created the token {issued.id}. It is shown only this once.")
    if as_json:
        print_json(issued)
    else:
        say(issued.token)
    sys.stdout.flush()


def _replace_token(path: Path, new: str) -> None:
    try:
        text = path.read_text("utf-8").replace(read_config(path).token or "", new)
        with tempfile.NamedTemporaryFile("w", encoding="utf-8", dir=path.parent, delete=False) as file:
            file.write(text)
            file.flush()
            os.fsync(file.fileno())
        os.replace(file.name, path)
    except OSError as error:
        raise Stop(Exit.FAILED, f"cannot update {path}: {error.strerror}. Both tokens are in force.") from error
    remark(f"Updated {path}.")
