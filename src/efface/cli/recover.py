"""`efface cluster recover`."""

import time
from pathlib import Path

import click

from efface.api import schemas as s
from efface.base.config.voters import voter_count
from efface.base.errors import Unavailable
from efface.cli.cluster import folder_argument
from efface.cli.options import confirm, connected, yes_option
from efface.cli.output import remark, say
from efface.client import Client

POLL_S = 0.5
PATIENCE_S = 600.0
NO_BUNDLE = (
    "The nodes share no recovery bundle. Erasures that only the missing nodes had are lost: send those of the last"
    " minutes before the failure again. Nothing shuts the missing nodes out either, so make sure that they are off."
)


@click.command()
@folder_argument
@yes_option
def recover(folder: Path, yes: bool) -> None:
    """Make the control store anew, when a majority of the voters is gone and a majority of all nodes is running.

    It keeps every erasure and certificate, and revokes no node. If it is interrupted, run it again.
    """
    with connected(folder) as client:
        if not yes:
            confirm("Leave the present voters for good, and make a new control store from the nodes that are up?")
        begun = client.recover()
        say(f"Recovering from {', '.join(begun.present)}.")
        if not begun.has_bundle:
            remark(NO_BUNDLE)
        voters = _await_voters(client, begun)
    say(f"The control store is back, with the voters {', '.join(voters)}.")
    if begun.missing:
        say(
            f"Missing: {', '.join(begun.missing)}. Each rejoins by itself when it is started, on its own disk or an"
            " empty one. Remove those that are gone for good with `efface cluster remove`, since erasures wait for"
            " them until they are revoked."
        )


def _await_voters(client: Client, begun: s.Recovering) -> list[str]:
    """A new store has one voter at first, and is left only once it could lose some."""
    deadline, told = time.monotonic() + PATIENCE_S, ""
    while time.monotonic() < deadline:
        time.sleep(POLL_S)
        try:
            now = client.cluster()
        except Unavailable:
            continue
        if failed := [problem for problem in now.problems if "recovery failed" in problem]:
            raise Unavailable(failed[0])
        voters = [node.name for node in now.nodes if node.control]
        unsettled = [problem for problem in now.problems if "control" in problem or "etcd" in problem]
        if len(voters) >= voter_count(len(begun.present)) and not unsettled:
            return voters
        if (line := unsettled[0] if unsettled else f"{len(voters)} nodes vote") != told:
            remark(told := line)
    raise Unavailable(f"the control store is not back after {PATIENCE_S:g} s: {told}")
