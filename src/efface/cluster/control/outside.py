"""What the cluster state knows of the custodians of stores outside the cluster (models/outside_keys.py)."""

from typing import Annotated

from msgspec import Struct

from efface.base.versions import since
from efface.cluster.control import commands as c

ALL_TENANTS = b""
READS_ALL_SINCE = 5  # the version before which a purger might attest a store that it had not read
LISTED_LIVES = 64  # the most of one record for which a task has keys


class OutsideCustodian(Struct):
    tenants: dict[bytes, bytes]  # their sealed names. ALL_TENANTS stands for every tenant, present and future
    sweep_at: int  # the position since which it owes a sweep, or 0
    store: str = ""  # the fingerprint that its receipts must have. Until it has one, the first receipt gives it
    serial: int = 0  # of its last receipts. A store that has a lower one has gone back

    def covers(self, tenant: bytes) -> bool:
        return tenant in self.tenants or ALL_TENANTS in self.tenants


class Read(Struct):
    """A read of a whole store, which the requests between two positions wait for. No erasure does."""

    after: int
    last: int
    begun_for: int  # the last of them when the purger was first asked, so that later ones void no read
    left_out: dict[bytes, int] = {}  # the tenants with a faulty row, each with its own earlier `after`


class Abandoned(Struct):
    name: str
    at_ms: int
    tenants: dict[bytes, None]
    kept: dict[bytes, None]  # those that the custodian still has, of all that it had

    def covers(self, tenant: bytes) -> bool:
        return (tenant in self.tenants or ALL_TENANTS in self.tenants) and tenant not in self.kept


class Outside(Struct):
    custodians: dict[str, OutsideCustodian] = {}
    changes: dict[str, bytes] = {}  # by name, the id of its last `SetCustodian`, also once it is retired
    abandoned: list[Abandoned] = []
    first_covered_at: dict[bytes, int] = {}  # by tenant: no key of it is older than this position
    losses: list[int] = []  # the positions after which an id may be written anew while a store has its old key
    by_stems: dict[bytes, None] = {}  # the tenants that have had a custodian with a fingerprint, or too many lives
    listed: dict[bytes, tuple[int, int]] = {}  # of other tenants: the highest life, and the position that logged it
    reads: Annotated[dict[str, Read], since(8)] = {}  # by custodian
    read_at: Annotated[int, since(8)] = 0  # the position of the last receipt for one

    def of(self, tenant: bytes) -> list[str]:
        """The names of the tenant's custodians."""
        return [name for name, custodian in self.custodians.items() if custodian.covers(tenant)]

    def covers(self, tenant: bytes) -> bool:
        return bool(self.custodians and self.of(tenant))

    def counts_lives(self, tenant: bytes) -> bool:
        return bool(self._first_covered_at(tenant))

    def goes_by_stems(self, tenant: bytes) -> bool:
        return tenant in self.by_stems or ALL_TENANTS in self.by_stems

    def needs_fingerprint(self, custodian: OutsideCustodian) -> bool:
        """A purger that gives none may look only for its tasks' exact keys, and so miss a later life's."""
        if ALL_TENANTS in custodian.tenants:
            return bool(self.by_stems)
        return any(map(self.goes_by_stems, custodian.tenants))

    def accepts(self, custodian: OutsideCustodian, command: c.Attested) -> bool:
        """The answer is the same before and after the command is applied."""
        is_of_its_store = custodian.store in ("", command.store) and command.serial >= custodian.serial
        return is_of_its_store and bool(command.store or not self.needs_fingerprint(custodian))

    def abandoned_of(self, tenant: bytes) -> dict[str, int]:
        """The stores that may still hold rows of the tenant with nobody to purge them, and since when."""
        return {each.name: each.at_ms for each in reversed(self.abandoned) if each.covers(tenant)}

    def births(self, tenant: bytes) -> list[int]:
        """Every value that a key of the tenant can have as its birth (base/row_keys.py). A new record gets the last."""
        first = self._first_covered_at(tenant)
        return [0, *(position for position in self.losses if 0 < first <= position)]

    def lives(self, tenant: bytes) -> range:
        """Those for which the tenant's tasks have keys."""
        return range(1 if self.goes_by_stems(tenant) else self.listed.get(tenant, (0, 0))[0] + 1)

    def keys_a_record(self, tenant: bytes) -> int:
        return len(self.births(tenant)) * len(self.lives(tenant))

    def keys_since(self, tenant: bytes) -> int:
        """The last position on which the keys of the tenant's new records depend."""
        return max(self.births(tenant)[-1], self._first_covered_at(tenant), self.listed.get(tenant, (0, 0))[1])

    def _first_covered_at(self, tenant: bytes) -> int:
        return min(filter(None, map(self.first_covered_at.get, (tenant, ALL_TENANTS))), default=0)

    def dropped_by(self, name: str, tenants: dict[bytes, bytes]) -> Abandoned:
        """What the custodian would give up if it had only these tenants."""
        had = self.custodians[name].tenants if name in self.custodians and ALL_TENANTS not in tenants else {}
        return Abandoned(name, 0, {tenant: None for tenant in had if tenant not in tenants}, dict.fromkeys(tenants))

    def set(self, command: c.SetCustodian, position: int) -> None:
        name, old = command.name, self.custodians.get(command.name)
        if self.changes.get(name, b"") != command.follows:
            return
        self.changes[name] = command.id
        if command.abandons_ms and (dropped := self.dropped_by(name, command.tenants)).tenants:
            self.abandoned.append(Abandoned(name, command.abandons_ms, dropped.tenants, dropped.kept))
            self._renew_keys(position)  # markers may be forgotten from here on
        if command.tenants:
            if old is None or command.store not in (None, old.store):
                old = OutsideCustodian({}, position, command.store or "")
            sweep_at = old.sweep_at if all(map(old.covers, command.tenants)) else position
            self.custodians[name] = OutsideCustodian(command.tenants, sweep_at, old.store, old.serial)
            self.by_stems |= dict.fromkeys(command.tenants if old.store else ())
            self.first_covered_at = dict.fromkeys(command.tenants, position) | self.first_covered_at
        else:
            self.custodians.pop(name, None)
            self.reads.pop(name, None)

    def owe_reads(self, stores: tuple[str, ...], position: int) -> None:
        for name in filter(self.custodians.__contains__, stores):
            self.reads.setdefault(name, Read(position - 1, position, position)).last = position

    def owes_read(self, name: str, position: int, tenants: tuple[bytes, ...] | None) -> bool:
        """For the request at this position, which names these tenants or all."""
        if name not in self.custodians or (read := self.reads.get(name)) is None:
            return False
        unread = {tenant for tenant, after in read.left_out.items() if after < position}
        return read.after < position or bool(unread if tenants is None else unread.intersection(tenants))

    def attest(self, command: c.Attested, position: int) -> None:
        if (custodian := self.custodians.get(command.custodian)) and self.accepts(custodian, command):
            self.by_stems |= dict.fromkeys(custodian.tenants if command.store != custodian.store else ())
            custodian.store, custodian.serial = command.store, command.serial
            if custodian.sweep_at == command.sweep_at:
                custodian.sweep_at = 0
            if (read := self.reads.get(command.custodian)) and read.begun_for == command.read_for:
                read.left_out = {tenant: read.left_out.get(tenant, read.after) for tenant in command.unread}
                read.after, read.begun_for, self.read_at = read.begun_for, read.last, position
                if read.after == read.last and not read.left_out:
                    del self.reads[command.custodian]

    def list_lives(self, command: c.ListLives, position: int) -> None:
        if command.highest not in self.lives(command.tenant):
            self.listed[command.tenant] = command.highest, position
        if command.highest >= LISTED_LIVES:
            self.by_stems[command.tenant] = None

    def note_loss(self, position: int) -> None:
        """The cluster may have lost the records that some rows were made from."""
        self._renew_keys(position)
        self.owe_sweeps(position)

    def owe_sweeps(self, position: int) -> None:
        for custodian in self.custodians.values():
            custodian.sweep_at = position

    def _renew_keys(self, position: int) -> None:
        if self.first_covered_at and position not in self.losses[-1:]:
            self.losses.append(position)
