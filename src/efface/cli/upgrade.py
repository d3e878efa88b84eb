"""`efface cluster finish-upgrade`."""

from pathlib import Path

import click

from efface.base.versions import SPOKEN
from efface.cli.cluster import folder_argument
from efface.cli.options import confirm, connected, yes_option
from efface.cli.output import say


@click.command("finish-upgrade")
@folder_argument
@yes_option
def finish_upgrade(folder: Path, yes: bool) -> None:
    """Turn on what this release adds, once every node runs it. No node can be put back afterwards."""
    with connected(folder) as client:
        if not yes and client.cluster().version != SPOKEN.newest:
            confirm("Finish the upgrade? No node can run the earlier release afterwards.")
        client.finish_upgrade()
    say(f"The cluster has version {SPOKEN.newest}.")
