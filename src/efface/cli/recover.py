"""`efface cluster recover`."""

import contextlib
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from efface.api import schemas as s
from efface.base.config import layout
from efface.base.config.voters import voter_count
from efface.base.errors import Refused, Unavailable
from efface.cli.cluster import folder_argument
from efface.cli.exits import Stop
from efface.cli.options import confirm, connected, yes_option
from efface.cli.output import remark, say
from efface.client import Client
from efface.client.access import read_config
from efface.cluster.bundling.leasing import UNACKNOWLEDGED
from efface.cluster.recovery import FAILED, MAKING, WAITING

POLL_S = 0.5
PATIENCE_S = 600.0
NOTICES_S = 4.0  # longer than a node's notices take to show

Ask = Callable[[Client], s.Recovering]


@click.command()
@folder_argument
@click.option("--key", type=click.Path(path_type=Path), help="recovery.key, if it is asked for and is not in DIR.")
@yes_option
def recover(folder: Path, key: Path | None, yes: bool) -> None:
    """Make the control store anew, when a majority of the voters is gone and a majority of all nodes is running.

    It keeps every erasure and certificate, and revokes no node. If it is interrupted, run it again.
    """
    if not yes:
        confirm("Leave the present voters for good, and make a new control store from the nodes that are up?")
    ask = partial(_ask, folder, key or folder / "recovery.key")
    url, begun = _begin(folder, ask)
    say(f"Recovering from {', '.join(begun.present)}.")
    with connected(folder, retry_s=0, urls=[url]) as client:
        voters = _await_voters(client, voter_count(len(begun.present)), ask)
    say(f"The control store is back, with the voters {', '.join(voters)}.")
    if begun.missing:
        say(
            f"Missing: {', '.join(begun.missing)}. Each rejoins by itself when it is started, on its own disk or an"
            " empty one. Erasures wait for them until they have been away for evict_after_s. Remove those that are"
            " gone for good with `efface cluster remove`."
        )


def _ask(folder: Path, key: Path, client: Client) -> s.Recovering:
    try:
        return client.recover()
    except Refused as refusal:
        if refusal.code != "needs_recovery_key":
            raise
        if not key.exists():
            raise Refused(409, refusal.code, f"{refusal.message} with --key, since {key} is missing") from None
    return client.recover(key, [node.me.name for node in layout.load_nodes(folder)])


def _begin(folder: Path, ask: Ask) -> tuple[str, s.Recovering]:
    """Asks one node after another, since a node that answers may be on the smaller side of a partition."""
    stops: list[Stop] = []
    for url in read_config(folder / layout.CLIENT_FILE).urls:
        try:
            with connected(folder, retry_s=0, urls=[url]) as client:
                client.cluster()  # a node that is frozen fails this much sooner
                return url, ask(client)
        except Stop as stop:
            if isinstance(stop.__cause__, Refused) and stop.__cause__.code != "too_few_nodes":
                raise
            stops.append(stop)
    raise max(stops, key=lambda stop: (isinstance(stop.__cause__, Refused), "bundle" in str(stop.__cause__)))


def _await_voters(client: Client, count: int, ask: Ask) -> list[str]:
    """A new store has one voter at first, and is left only once it could lose some."""
    deadline, told, stalled = time.monotonic() + PATIENCE_S, "", 0
    time.sleep(NOTICES_S)
    while time.monotonic() < deadline:
        time.sleep(POLL_S)
        try:
            now = client.cluster()
        except Unavailable:  # the node starts again
            continue
        if failed := [problem for problem in now.problems if FAILED in problem]:
            raise Unavailable(failed[0])
        problems = " ".join(now.problems)
        stalled = stalled + 1 if WAITING in problems and MAKING not in problems else 0
        if stalled * POLL_S >= NOTICES_S:  # the node has restarted, and forgotten what it was asked
            stalled = 0
            with contextlib.suppress(Refused, Unavailable):
                ask(client)
        voters = [node.name for node in now.nodes if node.control]
        if MAKING in problems or WAITING in problems or not _serves(client):
            line = "Waiting until the former voters have stopped serving."
        elif len(voters) < count or "etcd" in problems:
            line = "The nodes serve again. Waiting until more of them vote."
        else:
            if awaited := [problem for problem in now.problems if UNACKNOWLEDGED in problem]:
                remark(f"Erasures hide their people at once, but {awaited[0].partition(': ')[2]}.")
            return voters
        if line != told:
            remark(told := line)
    raise Unavailable(f"the control store is not back after {PATIENCE_S:g} s: {told}")


def _serves(client: Client) -> bool:
    try:
        client.settings()
    except Unavailable:
        return False
    return True
