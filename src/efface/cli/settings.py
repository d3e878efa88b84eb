"""`efface settings`."""

import json

import click

from efface.base.errors import Refused
from efface.cli.cluster import split_settings
from efface.cli.exits import Exit, Stop, reading_input
from efface.cli.options import json_option, with_client
from efface.cli.output import print_json, table
from efface.client import Client


@click.command()
@click.argument("pairs", metavar="[KEY=VALUE]...", nargs=-1)
@json_option
@with_client
def settings(client: Client, pairs: tuple[str, ...], as_json: bool) -> None:
    """Show the settings that all nodes share, after changing those that are given. No node needs a restart."""
    with reading_input():
        changes = split_settings(pairs)
    try:
        now = client.put_settings({**changes}) if changes else client.settings()
    except Refused as refusal:
        if refusal.code == "bad_setting":
            raise Stop(Exit.BAD_INPUT, f"{refusal.message} ({refusal.status} {refusal.code})") from refusal
        raise
    if as_json:
        print_json(now)
    else:
        click.echo(table(["SETTING", "VALUE"], [(name, json.dumps(value)) for name, value in now.items()]))
