"""The one place where a node is found slow. Every role, every router and `/readyz` act on this verdict.

A node judges only itself, and only against peers that take the same test at the same time. So what slows them all
blames nobody, and a slow node accuses no sound one. Without its load a slow node looks well, so only tests clear it.
"""

import asyncio
import logging
from collections.abc import Callable
from typing import NoReturn

from msgspec import Struct

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.notices import Notice
from efface.base.probation import Probation
from efface.base.tasks import Signal, attempt, attempt_all, every, now_s, together
from efface.placement.slowness.cores import Cores
from efface.placement.slowness.disk import Disk
from efface.placement.slowness.link import LEAST_PEERS, WORST_S, Link
from efface.placement.slowness.resource import Resource
from efface.placement.slowness.stalls import Stalls

log = logging.getLogger(__name__)

NOTICES = Disk.notice, Cores.notice, Link.notice
LOOK_S = 0.25
TIMES_THE_PEERS = 4
STILL_TIMES_THE_PEERS = 2  # for a node that is slow already. It has shed its load, and its peers have taken that on
LASTING_S = 0.8  # from the start of the first test that fails to the start of the last
RETEST_S = 0.1
# The rest after a doubt that has come to nothing doubles, up to one limit if the node passed its test, and up to
# another if its peers were no better. Otherwise the tests would add to an overload.
LEAST_REST_S, PASSED_REST_S, SHARED_REST_S = 0.25, 2.0, 8.0
WELL_S = 4.0  # for so long, and for its probation, a slow node must pass every test
WELL_RETEST_S = 1.0
JUST_STALLED_S = 1.0
PEERS_TEST_S = 5.0
PEERS_RETEST_S = 1.0  # on the link, which holds up their answers if it is lossy
PEERS_BELIEVED_S = 10.0  # by a node that is slow already, so that it does not keep its peers busy


class Result(Struct, array_like=True):
    value: float
    load: float  # what the node asked of the resource meanwhile, in a second


class TakeTest(Call[Result]):
    name: str  # of the resource's notice


class Slowness:
    def __init__(self, env: Environment, peers: Callable[[], list[str]], on_change: Callable[[], None]) -> None:
        """`peers` gives a few nodes that are neither unfit nor slow."""
        self._env, self._peers, self._on_change = env, peers, on_change
        self._stalls = stalls = Stalls()
        self._disk, self._cores = Disk(env.sensors, stalls), Cores(env.sensors, stalls, env.cores)
        self._link = Link(env, stalls, peers, lambda: self._cores.rates)
        resources: list[Resource] = [self._disk, self._cores, self._link]
        self._resources = {resource.notice.name: resource for resource in resources}
        self._doubts = {resource: Signal() for resource in resources}
        self._tests: dict[Resource, asyncio.Task[Result | None]] = {}
        self._usual: dict[Resource, tuple[float, Result]] = {}  # the worse of two peers' results, and when it was found
        self._found: set[Notice] = set()
        env.net.handle(TakeTest, self._test_for_peer)

    @property
    def notice(self) -> Notice | None:
        return next(filter(self._found.__contains__, NOTICES), None)

    def gauges(self) -> dict[str, float]:
        trips = {f'efface_round_trip_seconds{{peer="{peer}"}}': s for peer, s in self._link.trips_s().items()}
        return trips | {
            "efface_disk_probe_seconds": self._disk.probe_s,
            "efface_core_wait_ratio": self._cores.wait_ratio,
        }

    async def run(self) -> None:
        self._stalls.start()
        probing, judging = (resource.run() for resource in self._doubts), map(self._keep_judging, self._doubts)
        await together(*probing, *judging, every(LOOK_S, self._raise_doubts))

    async def _raise_doubts(self) -> None:
        for resource, doubt in self._doubts.items():
            if resource.is_doubtful() and len(self._peers()) >= LEAST_PEERS:
                doubt.notify()

    async def _keep_judging(self, resource: Resource) -> NoReturn:
        probation, rest_s = Probation(), LEAST_REST_S
        while True:
            rested_s = now_s()
            await self._doubts[resource].wait()
            first_s = now_s()
            rest_s = min(2 * rest_s, SHARED_REST_S) if first_s < rested_s + PASSED_REST_S else LEAST_REST_S
            if not await self._fails_alone(resource):  # which settles most doubts, and spares the peers
                await asyncio.sleep(rest_s := min(rest_s, PASSED_REST_S))
            elif not await self._keeps_standing_out(resource, first_s):
                await asyncio.sleep(rest_s)
            else:
                self._declare(self._found | {resource.notice})
                await self._until_well(resource, probation)
                self._declare(self._found - {resource.notice})
                rest_s = LEAST_REST_S

    async def _keeps_standing_out(self, resource: Resource, first_s: float) -> bool:
        last_s, usual = first_s, None
        lasting_s = 0.0 if resource is self._link and self._link.was_down else LASTING_S  # an outage has lasted already
        while last_s <= first_s + lasting_s:
            await asyncio.sleep(RETEST_S)
            last_s = now_s()
            own, usual = await attempt_all([self._test(resource), self._retest_peers(resource, usual)])
            if not (own and usual and _stands_out(resource, own, usual)):
                return False
        # A stopped node asks its peers late, so they may have taken their tests after the end of what stopped them all.
        # And if their answers came late, it has taken few tests. One stall can spoil any, but not two in a row.
        return resource is not self._cores or (await self._fails_alone(resource) and await self._fails_alone(resource))

    async def _retest_peers(self, resource: Resource, previous: Result | None) -> Result:
        """A link that has just stood out is held against the peers' previous result if it delays their next."""
        if previous is None or resource is not self._link:
            return await self._test_peers(resource)
        try:
            async with asyncio.timeout(PEERS_RETEST_S):
                return await self._test_peers(resource)
        except TimeoutError:
            return previous

    async def _fails_alone(self, resource: Resource) -> bool:
        own = await attempt(self._test(resource))
        return own is not None and own.value > resource.good_result

    async def _until_well(self, resource: Resource, probation: Probation) -> None:
        """With too few peers left, the cluster needs this node as it is."""
        failed_s = now_s()
        probation.lapse()
        while probation.is_running and len(self._peers()) >= LEAST_PEERS:
            await asyncio.sleep(WELL_RETEST_S)
            began_s = now_s()
            if not await attempt(self._passes_again(resource)):
                failed_s = now_s()
            probation.note(is_well=began_s >= failed_s + WELL_S)
        probation.end()

    async def _passes_again(self, resource: Resource) -> bool:
        if (own := await self._test(resource)).value <= resource.good_result:
            return True
        found_s, usual = self._usual[resource]
        if now_s() > found_s + PEERS_BELIEVED_S:
            usual = await self._test_peers(resource)
        return not _stands_out(resource, own, usual, STILL_TIMES_THE_PEERS)

    async def _test(self, resource: Resource) -> Result:
        """All who ask during a test share it."""
        if resource not in self._tests or self._tests[resource].done():
            self._tests[resource] = asyncio.create_task(attempt(self._measure(resource)))
        if (result := await asyncio.shield(self._tests[resource])) is None:
            raise Unavailable("the test has shown nothing")
        return result

    async def _test_for_peer(self, call: TakeTest) -> Result:
        """The asker may only be the first to be back from an outage of all, or may have waited for this process."""
        has_stalled = self._stalls.awake().roughly_s < JUST_STALLED_S
        if (resource := self._resources[call.name]) is self._link and (self._link.seems_down or has_stalled):
            return Result(WORST_S, 0.0)
        return await self._test(resource)

    async def _measure(self, resource: Resource) -> Result:
        self._env.metrics[f'efface_slowness_tests_total{{reason="{resource.notice.name}"}}'] += 1
        return Result(await resource.test(), resource.load(self._cores.rates))

    async def _test_peers(self, resource: Resource) -> Result:
        call = TakeTest(resource.notice.name)
        calls = [self._env.net.call(Address(peer, "coordinator"), call, PEERS_TEST_S) for peer in self._peers()]
        results: list[Result] = []
        for answer in asyncio.as_completed([asyncio.ensure_future(attempt(each)) for each in calls]):
            results += filter(None, [await answer])
            if len(results) == LEAST_PEERS:
                break
        if not results:
            raise Unavailable("no peer has taken the test")
        values, loads = [each.value for each in results], [each.load for each in results]
        self._usual[resource] = now_s(), Result(max(values), min(loads))
        return self._usual[resource][1]

    def _declare(self, found: set[Notice]) -> None:
        self._found = found
        log.warning("%s", self.notice.text if self.notice else "it is no longer slow")
        self._on_change()


def _stands_out(resource: Resource, own: Result, usual: Result, times: float = TIMES_THE_PEERS) -> bool:
    is_overloaded = own.load >= max(resource.heavy_load, resource.times_peers_load * usual.load)
    is_far_worse = own.value > max(resource.good_result, times * usual.value)
    is_bad_alone = own.value > resource.bad_result and usual.value <= resource.good_result
    return not is_overloaded and (is_far_worse or is_bad_alone)
