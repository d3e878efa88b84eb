"""What a purger needs of a store. An adapter implements `Store`, and must pass conformance.py."""

import hashlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import msgspec

from efface.api.outside import OtherCopy
from efface.outside.rows import Fields, Row

UNREAD = ""  # as a version: it is costly, so only `reread` gives it
UNKNOWN_KEY = ""  # stands for a row of which nobody knows the records


class StoreError(Exception):
    """The store cannot be reached, or is not as it was described."""


class RowError(StoreError):
    """The store objects to the change of some of the rows, as a foreign key does. The purger finds out which."""


@contextmanager
def failing_as(store: str, *errors: type[Exception]) -> Iterator[None]:
    """Turns the errors of a store's client library into StoreError. It also serves as a decorator."""
    try:
        yield
    except errors as error:
        raise StoreError(f"{store}: {str(error).strip().partition(chr(10))[0]}") from error


def tenant_key(tenant: str) -> str:
    """Stands for all keys of an erased tenant among those that a store bars."""
    return hashlib.sha256(tenant.encode()).hexdigest()


def digest(*values: object) -> str:
    return hashlib.sha256(msgspec.json.encode(values)).hexdigest()[:16]


class Fingerprint(NamedTuple):
    """Digests of where a store is, of how its rows' tenant is known, and of its other fields."""

    address: str
    tenancy: str
    fields: str
    cache: str = ""  # of its `cache_kind`, if it has one

    @classmethod
    def parse(cls, text: str) -> "Fingerprint":
        """Another purger may name its store in any way."""
        return cls(*[*text.split(".", 3), "", ""][:4])


class Claim(NamedTuple):
    """What a custodian leaves in its store, so that another finds it under any name of the server."""

    address: str
    tenancy: str


class Wanted(NamedTuple):
    """The rows of the `tenants`, or of all if that is None. A row that names no tenant may be of any."""

    tenants: frozenset[str] | None = None
    only_marked: bool = False

    def covers(self, row: Row) -> bool:
        return self.tenants is None or not row.tenant or row.tenant in self.tenants


class Page(NamedTuple):
    rows: list[Row]
    next: str | None


class Store(ABC):
    """One table, index or range of keys. Every method raises StoreError unless it has done all of its work."""

    fields: Fields
    threads = 1  # how many may call it at once
    can_be_bypassed = False  # by a writer that does not ask which keys are barred
    marks_rows = False  # it hides those that gain a person or a record, until they are swept
    address = ""  # tells this store from every other, and holds no password
    cache_kind = ""  # if it may lose other custodians' claims: what any store that shares its rows has in common

    @property
    def fingerprint(self) -> str:
        """The cluster takes a custodian's receipts for only one."""
        fields = self.fields
        rules = fields.subject_separator, fields.literal_ids
        columns = fields.record, sorted(set(fields.subjects)), fields.revision, fields.sources, fields.keys
        named = digest(*columns) if rules == (None, False) else digest(*columns, *rules)
        cache = self.cache_kind and digest(self.cache_kind)[:8]
        return ".".join(filter(None, Fingerprint(digest(self.address), self.tenancy, named, cache)))

    @property
    def tenancy(self) -> str:
        """Custodians that share rows must have the same."""
        return digest(self.fields.tenant, self.fields.tenant_field)

    @property
    def claim(self) -> Claim:
        return Claim(self.address, self.tenancy)

    @abstractmethod
    def check(self) -> None:
        """Raises unless the store can be reached and has the fields that say where a row came from."""

    @abstractmethod
    def page(self, cursor: str | None) -> Page:
        """A row that is there throughout a pass comes at least once, with an id that no other row has.

        It raises if the store has become one whose rows it may miss, misread or damage.
        """

    @abstractmethod
    def reread(self, rows: Sequence[Row]) -> list[Row]:
        """Those of the rows that are still there, as they are now."""

    @abstractmethod
    def label(self, rows: Sequence[Row]) -> int:
        """Stores each row's `keys` and changes nothing else, unless the row's stamp has changed or the row has gone.

        Returns how many it did, or raises RowError.
        """

    @abstractmethod
    def delete(self, rows: Sequence[Row]) -> int:
        """Deletes each row and no other. It is like `label`, but a row that is given with a version must have it."""

    @abstractmethod
    def load_note(self) -> str | None:
        """What `save_note` was last given. It is kept in the store, so that a restore takes it back with the rows."""

    @abstractmethod
    def save_note(self, note: str) -> None: ...

    @abstractmethod
    def close(self) -> None: ...

    def marked_page(self, cursor: str | None) -> Page:
        """Like `page`, for a store that `marks_rows`."""
        return Page([], None)

    def cascaded_keys(self, rows: Sequence[Row]) -> dict[str, list[str]]:
        """By the id of each row whose deletion would take rows of other custodians with it: their keys."""
        return {}

    def overlapping(self) -> Iterable[str]:
        """The addresses under which another custodian may have some of these rows."""
        return ()

    def inner_note(self) -> str | None:
        """Where another purger has left its note in a part of this store. One of 0.2.0 leaves no other sign."""
        return None

    def doubtful_note(self) -> str | None:
        """Where a purger of 0.2.0 has left a note that this store would share with a part of it."""
        return None

    def neighbours(self) -> Iterable[str]:
        """In a cache, the addresses of the custodians that have left a sign on its server."""
        return ()

    def prepare(self) -> None:
        """Adds what the store needs to hold keys. It is safe to repeat."""
        self.check()

    def disown(self, part: str) -> None:
        """Its custodian had this other table, prefix or index until now, which `other_copies` may have to name."""
        return

    def bar(self, keys: frozenset[str]) -> bool:
        """Makes the store refuse every later row with one of these keys. Returns False if it cannot do that.

        A row counts as having the `stem_of` each of its keys, and the `tenant_key` of its tenant.
        """
        return False

    def lacks_bars(self) -> bool:
        """Whether the store may have forgotten a key that it barred."""
        return False

    def renew_bars(self) -> Callable[[], object]:
        """Every key that was ever erased is about to be barred again. The result is called once that is done."""
        return lambda: None

    def settle(self) -> None:
        """Returns once the deletions so far would outlast a crash, and every reader sees them.

        It also waits for any write that came before the last `bar` and has yet to show.
        """
        return

    def expunge(self) -> Iterable[OtherCopy]:
        """Ends whatever can still return a deleted row, or waits for its end. Returns what it has had to leave.

        It may be slow, so it is called after `settle` only for receipts that can complete an erasure.
        """
        return ()

    def rewriting_s(self) -> float:
        """How long the last `expunge` had the server rewrite files. A running purger rests for a multiple of that."""
        return 0.0

    def other_copies(self) -> Iterable[OtherCopy]:
        """What else, by the server's word, may still hold or return rows that were deleted here.

        It is asked after `settle` and before each batch of receipts, and the certificates list these as not checked.
        So it names only what the purger can neither purge nor wait for, and never by anything that is read from a row.
        """
        return ()

    def reconnect(self) -> None:
        """Ends its connections, which may lead to a server that no longer is the one at its address."""
        return

    def ignores_case(self) -> bool:
        """Whether the store's queries take two spellings of a tenant's name for one."""
        return False

    def epoch(self) -> str:
        """Changes whenever deleted rows may have come back, as with a restart, a failover or a restore."""
        return ""

    def reclaim(self) -> bool:
        """Rewrites the store's files. Returns True only after a check that no deleted row is in them."""
        return False

    def pages(self, wanted: Wanted | None = None) -> Iterator[list[Row]]:
        cursor, page = None, self.marked_page if wanted and wanted.only_marked else self.page
        while True:
            rows, cursor = page(cursor)
            yield list(filter(wanted.covers, rows)) if wanted else rows
            if cursor is None:
                return
