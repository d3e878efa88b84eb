"""Which nightly jobs are owed. Each shard does its night by itself, so a range that moves takes its debt along."""

from efface.cluster.control import commands as c
from efface.cluster.control.fields import Arrival, StateFields

SINCE = 4  # the cluster's version


def finish(state: StateFields, command: c.NightsDone) -> None:
    state.nights[command.shard] = command.nightly_at, command.at_ms
    arrivals = state.arrivals.pop(command.shard, {})
    if later := {tenant: arrival for tenant, arrival in arrivals.items() if arrival.position > command.seen}:
        state.arrivals[command.shard] = later


def pass_on(state: StateFields, command: c.FlipMove) -> None:
    source, target, tenant = command.move.source, command.move.target, command.tenant
    nightly_at, done_ms = state.nights.get(source, ("", 0))
    if nightly_at and state.version >= SINCE:
        earlier = filter(None, (state.arrivals.get(shard, {}).get(tenant) for shard in (source, target)))
        oldest_ms = min([done_ms, *(arrival.done_ms for arrival in earlier)])
        state.arrivals.setdefault(target, {})[tenant] = Arrival(oldest_ms, state.position)
