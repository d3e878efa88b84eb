"""The control store on etcd.

An append is one compare-and-swap through Raft, so it can be sent to several members and takes effect at most once.
Entries never change, so any member's copy is right, and reads need no leader.
"""

import asyncio
import ssl
from collections.abc import Callable, Container
from typing import Any, NamedTuple, TypeVar

from msgspec import Struct, field

from efface.base.config import pki
from efface.base.config.settings import ConfigError, Member, NodeConfig, Settings
from efface.base.errors import Unavailable
from efface.cluster.control.store import ControlStore, Tip
from efface.cluster.etcd.filler import Filler
from efface.cluster.etcd.gateway import Answer, Gateway, Hedging, abandon
from efface.cluster.etcd.keys import Keys, Range, Ranged, pack, read_page, unpack
from efface.cluster.etcd.notes import read_notes
from efface.cluster.etcd.roster import client_url
from efface.cluster.etcd.watch import Watch

T = TypeVar("T")

ENTRY_BYTES_MAX = 1 << 20
TIMEOUT_S = 3.0
READ_HEDGE_S = 0.03
WRITE_HEDGE_S = 0.1
WRITE_HEDGE_BYTES_PER_S = 4e6  # a large entry is given longer before it is sent again
WRITE_ROUNDS = 8
POLL_S = 1.0  # how long a silent watch is believed
PREFER_OWN_AFTER_S = 30.0
PAGE_BYTES = 3 << 20
PAGE_ENTRIES_MAX = 128


class _Response(Struct):
    response_range: Range | None = None


class _Transacted(Answer):
    succeeded: bool = False
    responses: list[_Response] = field(default_factory=list)


class _Page(NamedTuple):
    url: str
    revision: int
    entries: list[tuple[int, bytes]]


class EtcdStore(ControlStore):
    """Make it inside the event loop. One task at a time may `wait`."""

    def __init__(self, config: NodeConfig, slow: Callable[[], Container[str]] = tuple) -> None:
        """The members on the nodes that `slow` names are asked last."""
        self._config, self._slow = config, slow
        self._nodes: dict[str, str] = {}  # by URL
        # A restored cluster has the id of the lost one, whose log the operator's etcd may still hold, but a new token.
        founding = f"-{config.founding}" if config.settings.etcd_endpoints else ""
        notes = read_notes(config)
        self._keys = Keys(config.cluster_id + founding + notes.control.era.suffix)
        self._loop = asyncio.get_running_loop()
        self._members = [url.rstrip("/") for url in config.settings.etcd_endpoints]
        tls = _operator_tls(config.settings) if self._members else pki.peer_context(config.folder, server=False)
        self._gateway = Gateway(tls)
        self._reads, self._writes = Hedging(), Hedging()
        self._filler = Filler(self._gateway, self._keys)
        self._former: list[str] = []
        self._detour: str | None = None  # the member that answered when the first choice did not
        self._detour_until = 0.0
        self._page_entries = 16
        self._watch: Watch | None = None
        self._poll_at = 0.0
        self.use(notes.former)
        self.use(notes.control.members)

    def use(self, control: list[Member]) -> None:
        """Names the control nodes. Earlier ones stay as a last resort, for a log being replayed names stale sets."""
        if self._config.settings.etcd_endpoints:
            return
        me = self._config.me
        nearest_first = sorted(control, key=lambda member: (member.name != me.name, member.zone != me.zone))
        known = dict.fromkeys(self._members + self._former)
        self._members = [client_url(member) for member in nearest_first]
        self._nodes |= {client_url(member): member.name for member in control}
        self._former = [url for url in known if url not in self._members]

    async def append(self, after: Tip, entry: bytes, link: bytes, *, is_first: bool = False) -> Tip:
        is_empty = is_first or not after.position
        before, tip = None if is_empty else after, Tip(after.position + 1, link)
        if len(entry) > ENTRY_BYTES_MAX:
            raise ValueError(f"an entry of {len(entry)} bytes is over the limit of {ENTRY_BYTES_MAX}")
        key = self._keys.entry(tip.position)
        unchanged = {"target": "VALUE", "value": pack(before)} if before else {"target": "VERSION", "version": 0}
        request = {
            "compare": [{"key": self._keys.tip, "result": "EQUAL", **unchanged}],
            "success": [
                {"request_put": {"key": key, "value": pack(tip, entry)}},
                {"request_put": {"key": self._keys.tip, "value": pack(tip)}},
            ],
            "failure": [{"request_range": {"key": self._keys.tip}}, {"request_range": {"key": key}}],
        }

        async def swap(url: str) -> Tip:
            answer = await self._gateway.post(url, "kv/txn", request, _Transacted, TIMEOUT_S)
            if answer.succeeded:
                return tip
            ranges = [response.response_range for response in answer.responses if response.response_range]
            found = [unpack(pair.value) for each in ranges for pair in each.kvs]
            if (tip, entry) in found[1:]:  # another copy of this request won
                return tip
            return found[0].tip if found else Tip(0, b"")

        # A proposal passed to a leader that has just died is lost without a word, so each member is asked again.
        hedge_s = WRITE_HEDGE_S + len(entry) / WRITE_HEDGE_BYTES_PER_S
        url, answer = await self._writes.first_answer(self._urls() * WRITE_ROUNDS, swap, hedge_s, TIMEOUT_S)
        self._prefer(url)
        self._filler.follow(url, len(entry))
        return answer

    async def read(self, after: int) -> list[tuple[int, bytes]]:
        return (await self._read(after)).entries

    async def wait(self, after: int, timeout_s: float) -> list[tuple[int, bytes]]:
        deadline = self._loop.time() + timeout_s
        if self._watch is not None and self._is_slow(self._watch.url) and not self._is_slow(self._urls()[0]):
            self._stop_watching()
        while True:
            if self._watch is not None:
                entries = await self._watch.wait(after, min(deadline, self._poll_at) - self._loop.time())
                if entries:
                    self._poll_at = self._loop.time() + POLL_S
                    return entries
                if entries is None:
                    self._stop_watching()
                elif deadline < self._poll_at:
                    return []
            page = await self._read(after)
            self._poll_at = self._loop.time() + POLL_S
            if page.entries or (self._watch is not None and self._watch.url != page.url):
                self._stop_watching()
            if self._watch is None and not page.entries:
                self._watch = Watch(self._gateway, self._keys, page.url, page.revision, after)
            if page.entries or self._loop.time() >= deadline:
                return page.entries

    async def trim(self, through: int) -> None:
        request = {"key": self._keys.entry(0), "range_end": self._keys.entry(through + 1)}
        await self._ask_any("kv/deleterange", request, Answer)

    async def leave_nonce(self, name: str, nonce: bytes) -> None:
        await self._ask_any("kv/put", {"key": self._keys.nonce(name), "value": nonce}, Answer)

    async def find_nonce(self, name: str) -> bytes:
        found = await self._ask_any("kv/range", {"key": self._keys.nonce(name)}, Ranged)
        return found.kvs[0].value if found.kvs else b""

    async def _ask_any(self, path: str, request: dict[str, Any], kind: type[T]) -> T:
        async def ask(url: str) -> T:
            return await self._gateway.post(url, path, request, kind, TIMEOUT_S)

        return (await self._writes.first_answer(self._urls() * WRITE_ROUNDS, ask, 4 * WRITE_HEDGE_S, TIMEOUT_S))[1]

    async def close(self) -> None:
        self._stop_watching()
        self._filler.close()
        await self._gateway.close()

    async def _read(self, after: int) -> _Page:
        started = self._loop.time()
        try:
            _, page = await self._reads.first_answer(
                self._urls(), lambda url: self._page(url, after), READ_HEDGE_S, TIMEOUT_S
            )
        except Unavailable:
            if self._loop.time() - started > TIMEOUT_S / 2:  # the page may have been too large to arrive in time
                self._page_entries = max(1, self._page_entries // 4)
            raise
        if not page.entries:
            page = await self._second_opinion(page.url, after) or page
        self._prefer(page.url)
        return page

    async def _second_opinion(self, asked: str, after: int) -> _Page | None:
        """The member that found nothing may be cut off or behind, so the others are asked too."""
        started = self._loop.time()
        deadline = started + TIMEOUT_S
        waiting = {asyncio.create_task(self._page(url, after)) for url in self._members if url != asked}
        found_nothing = 1
        try:
            while waiting and (left_s := deadline - self._loop.time()) > 0:
                done, _ = await asyncio.wait(waiting, timeout=left_s, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    waiting.remove(task)
                    try:
                        page = task.result()
                    except Unavailable:
                        continue
                    if page.entries:
                        return page
                    found_nothing += 1
                if 2 * found_nothing > len(self._members):
                    # A majority will soon have whatever the silent rest hold, so a frozen member costs little.
                    now = self._loop.time()
                    deadline = min(deadline, now + max(READ_HEDGE_S, now - started))
            return None
        finally:
            abandon(list(waiting))

    async def _page(self, url: str, after: int) -> _Page:
        limit = self._page_entries
        answer = await read_page(self._gateway, self._keys, url, after, limit, TIMEOUT_S)
        entries = [(tip.position, entry) for tip, entry in (unpack(pair.value) for pair in answer.kvs)]
        if entries:
            fitting = PAGE_BYTES // max(len(pair.value) for pair in answer.kvs)
            self._page_entries = min(fitting, 4 * limit, PAGE_ENTRIES_MAX)
        return _Page(url, answer.header.revision, entries)

    def _urls(self) -> list[str]:
        urls = self._members + self._former
        if self._loop.time() < self._detour_until:
            urls.sort(key=lambda url: url != self._detour)
        return sorted(urls, key=self._is_slow)

    def _is_slow(self, url: str) -> bool:
        return self._nodes.get(url, "") in self._slow()

    def _prefer(self, url: str) -> None:
        if url != self._urls()[0]:
            self._detour, self._detour_until = url, self._loop.time() + PREFER_OWN_AFTER_S

    def _stop_watching(self) -> None:
        if self._watch is not None:
            self._watch.close()
            self._watch = None


def _operator_tls(settings: Settings) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=settings.etcd_ca)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # from Python 3.13, it refuses a plain OpenSSL authority
        if settings.etcd_cert is not None:
            context.load_cert_chain(settings.etcd_cert, settings.etcd_key)
    except OSError as error:
        raise ConfigError(f"cannot load etcd_ca, etcd_cert and etcd_key: {error}") from error
    return context
