"""Shows that `efface chaos` catches planted bugs, on real processes: `python -m tests.chaos.planted [SECONDS]`.

Called with a bug's name first, it is `efface` with that bug patched in, which the nodes' forked children inherit.
"""

import json
import os
import shlex
import subprocess
import sys
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from efface.cli.main import main as efface
from efface.cluster.control.commands import Configure
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.state import ClusterState
from efface.erasure.ledger import Ledger
from efface.placement import plan
from efface.placement.controller import Controller
from efface.shard.replica import Replica
from tests.simulation.planted import BUGS


async def _at_once(*_: object) -> None:
    pass


def _always_healthy() -> None:
    describe = Controller.describe
    mock.patch.object(Controller, "describe", lambda self: replace(describe(self), healthy=True)).start()


def _nobody_abandoned() -> None:
    listed = Ledger._listed
    mock.patch.object(
        Ledger, "_listed", lambda *given: [one for one in listed(*given) if one.outcome != "abandoned"]
    ).start()


def _no_failover() -> None:
    configure = ClusterState._configure

    def keep_the_primary(self: ClusterState, command: Configure) -> None:
        if command.primary == self.shards[command.shard].primary:
            configure(self, command)

    mock.patch.object(ClusterState, "_configure", keep_the_primary).start()
    mock.patch.object(plan, "revocations", lambda *_: []).start()  # an eviction would pass the shards on too


PLANTS = {name: bug.plant for name, bug in BUGS.items()} | {
    # The simulation's version spares the primary, whose copy hides the loss from any client.
    "an acknowledgement before fsync": mock.patch.object(Replica, "sync", _at_once).start,
    "no wait for the bundle": mock.patch.object(StateFollower, "bundled", _at_once).start,
    "a cluster that is always healthy": _always_healthy,
    "a restore that abandons nobody": _nobody_abandoned,
    "no failover": _no_failover,
}

# Each with the faults that can bring it out, and the checkers of which one must object.
HUNTS = {
    "a stale gate": (["partition", "pause", "cut_from_peers"], {"no_leak_after_blocked"}),
    "an ungated cache": (["pause_child"], {"no_leak_after_blocked"}),
    "a skipped door": (["pause_child"], {"no_resurrection", "no_leak_after_blocked"}),
    "a missed nested summary": (["pause_child"], {"no_leak_after_blocked"}),
    "an acknowledgement before fsync": (["power_loss_all"], {"no_lost_write", "searchable_within_60_s"}),
    "no fence for late writes": (["pause_child"], {"no_late_write_lands"}),
    "a revoked token that is remembered": (["pause_child"], {"revoked_tokens_stay_revoked"}),
    "a status that goes back": (["stutter"], {"status_is_monotonic"}),
    "no wait for the bundle": (["absent_bundle"], {"the_bundle_comes_first"}),
    "a cluster that is always healthy": (["absent_bundle"], {"healthy_is_truthful"}),
    "a restore that abandons nobody": (["restore_lost"], {"lost_nodes_are_abandoned"}),
    "no failover": (["kill_minority"], {"a_majority_serves"}),
}


def caught(bug: str, seconds: str) -> bool:
    faults, checkers = HUNTS[bug]
    command = [sys.executable, "-m", "efface", "chaos", "--seed", "1", "--seconds", seconds]
    command += ["--efface", shlex.join([sys.executable, "-m", "tests.chaos.planted", bug])]
    command += [word for fault in faults for word in ("--fault", fault)]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False).stdout
    violations = json.loads(output.splitlines()[-1])["violations"]
    print(f"{bug}: {'caught' if checkers & set(violations) else 'MISSED'}; {violations}", flush=True)
    return bool(checkers & set(violations))


if __name__ == "__main__":
    if sys.argv[1:] and sys.argv[1] in PLANTS:
        PLANTS[sys.argv.pop(1)]()
        efface()
    else:
        sys.exit(sum(not caught(bug, sys.argv[1] if sys.argv[1:] else "40") for bug in HUNTS))
