"""`efface settings`."""

import json

import click

from efface.base.config.settings import ConfigError
from efface.cli.cluster import split_settings
from efface.cli.exits import Exit, Stop
from efface.cli.options import json_option, with_client
from efface.cli.output import print_json, table
from efface.client import Client


@click.command()
@click.argument("pairs", metavar="[KEY=VALUE]...", nargs=-1)
@json_option
@with_client
def settings(client: Client, pairs: tuple[str, ...], as_json: bool) -> None:
    """Show the settings that all nodes share, after changing those that are given. No node needs a restart."""
    try:
        changes = split_settings(pairs)
    except ConfigError as error:
        raise Stop(Exit.BAD_INPUT, str(error)) from error
    now = client.put_settings({**changes}) if changes else client.settings()
    if as_json:
        print_json(now)
    else:
        click.echo(table(["SETTING", "VALUE"], [(name, json.dumps(value)) for name, value in now.items()]))
