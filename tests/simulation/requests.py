"""Customers of several tenants in the random schedules, who change their addresses, send requests and return.

Each does one thing at a time, and repeats it until it is answered. So every match has exactly one right answer, also
after a restore or a give-up.
"""

import asyncio
import itertools
import random
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from efface.api import requests as r
from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import attempt_all, insist
from efface.outside import AsyncPurger
from tests.simulation.clients import Clients
from tests.simulation.loop import Violation

TENANTS = "desk-a", "desk-b", "desk-c"


@dataclass
class Customer:
    address: str
    former: list[str] = field(default_factory=list)
    accounts: dict[str, str] = field(default_factory=dict)  # her subject in each tenant
    tickets: dict[tuple[str, str], int] = field(default_factory=dict)  # when each was written, by tenant and id
    requests: list[tuple[r.NewRequest, r.RequestStatus]] = field(default_factory=list)


class Requests:
    def __init__(self, clients: Clients, purgers: Sequence[AsyncPurger] = ()) -> None:
        """A request waits for the `purgers` of the outside stores, so they must run until the end."""
        self._purgers = purgers
        self._clients, self._history, self._numbers = clients, clients.history, itertools.count(1000)
        self._random = random.Random(f"requests {clients.world.seed}")
        self._customers = [Customer(self._address()) for _ in range(3)]

    async def open(self) -> "Requests":
        for tenant in TENANTS:
            await self._ask("put_tenant", tenant, s.TenantSettings())
        return self

    async def run(self, duration_s: float) -> None:
        actions = {self._join: 4, self._move: 2, self._match: 3, self._access: 1, self._erase: 1, self._repeat: 1}
        actions[self._spread] = 0.3
        end_s = (clock := asyncio.get_running_loop().time)() + duration_s

        async def live(customer: Customer) -> None:
            while clock() < end_s:
                [action] = self._random.choices(list(actions), list(actions.values()))
                await action(customer)
                await asyncio.sleep(self._random.expovariate(1))

        await asyncio.gather(*map(live, self._customers))

    async def finish(self) -> None:
        for customer in self._customers:
            await self._match(customer)
            await self._erase(customer)
            await self._repeat(customer)
        for request, first in (each for customer in self._customers for each in customer.requests):
            while first.found and (await self._ask("get_request", id=request.id)).state != "complete":
                await attempt_all(purger.run_once() for purger in self._purgers)
                await asyncio.sleep(1)

    async def _ask(self, name: str, tenant: str = "", request: Any = None, id: str = "") -> Any:
        return await insist(lambda: self._clients.world.ask(name, tenant, request, id))

    def _address(self) -> str:
        return f"customer{next(self._numbers)}@example.org"

    async def _spread(self, _: Customer) -> None:
        await self._ask("put_tenant", self._random.choice(TENANTS), s.TenantSettings(self._clients.world.shape.shards))

    async def _set_aliases(self, tenant: str, subject: str, address: str) -> None:
        reply = await self._ask("put_aliases", tenant, r.Aliases(subject, [address], next(self._numbers)))
        if reply.status != "stored":
            raise Violation(f"bystander: the aliases of {subject} are {reply.status}")

    async def _join(self, customer: Customer) -> None:
        if (tenant := self._random.choice(TENANTS)) not in customer.accounts:
            customer.accounts[tenant] = f"account-{next(self._numbers)}"
            await self._set_aliases(tenant, customer.accounts[tenant], customer.address)
        ticket, began = s.Record(f"ticket-{next(self._numbers)}", [customer.accounts[tenant]]), self._history.tick()
        [result] = (await self._ask("write_records", tenant, s.WriteRecords([ticket]))).results
        if result.status == "erased":
            raise Violation(f"bystander: {customer.accounts[tenant]} is refused as erased")
        customer.tickets[tenant, ticket.id] = began if result.status == "stored" else -1

    async def _move(self, customer: Customer) -> None:
        customer.former.append(customer.address)
        customer.address = self._address()
        for tenant, subject in customer.accounts.items():
            await self._set_aliases(tenant, subject, customer.address)

    async def _match(self, customer: Customer) -> None:
        for addresses, due in ([customer.address], customer.accounts), (customer.former[-4:], {}):
            if addresses:
                found = await self._ask(
                    "create_request", "", r.NewRequest(subjects=addresses, tenants="*", dry_run=True)
                )
                shown = [(each.tenant, each.subject or due.get(each.tenant)) for each in found.matches]
                if shown != sorted(due.items()):
                    raise Violation(f"wrong match: {addresses} gives {found.matches}, and not {due}")

    async def _request(self, customer: Customer, kind: r.RequestType) -> r.RequestStatus:
        request = r.NewRequest(id=f"CASE-{len(customer.requests)}-{'xyz'[self._customers.index(customer)]}", type=kind,
                               subjects=[customer.address], tenants="*")  # fmt: skip
        status: r.RequestStatus = await self._ask("create_request", "", request)
        if status.tenants != len(customer.accounts) or (status.state == "unmatched") == bool(customer.accounts):
            raise Violation(f"wrong match: {status}, where she has {customer.accounts}")
        customer.requests.append((request, status))
        self._clients.counts["requests"] += 1
        return status

    async def _access(self, customer: Customer) -> None:
        status, shown, cursor = await self._request(customer, "access"), list[tuple[str, str]](), ""
        while cursor is not None:
            page = await self._ask("request_data", "", r.DataPage(cursor=cursor or None, limit=2), status.id)
            shown, cursor = shown + [(each.tenant, each.id) for each in page.records], page.next
        sure = {ticket for ticket, began in customer.tickets.items() if began > self._history.restored_at}
        if len(shown) > len(set(shown)) or not sure <= set(shown) <= customer.tickets.keys():
            raise Violation(f"wrong data: {status.id} gives {shown}, where she has {customer.tickets}")

    async def _erase(self, customer: Customer) -> None:
        await self._request(customer, "erasure")
        tickets, customer.tickets, customer.accounts = customer.tickets, {}, {}
        for tenant, ticket in tickets:
            try:
                await self._ask("get_record", tenant, id=ticket)
            except Refused:
                continue
            raise Violation(f"leak: {ticket} has outlived the request of {customer.address}")

    async def _repeat(self, customer: Customer) -> None:
        for request, first in self._random.sample(customer.requests, min(len(customer.requests), 2)):
            again = await self._ask("create_request", "", request)
            if (again.erasures, again.tenants, again.requested_at) != (
                first.erasures,
                first.tenants,
                first.requested_at,
            ):
                raise Violation(f"request: {first} has become {again}")
