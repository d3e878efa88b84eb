"""Follows erasures until they are complete. One counts as complete only when a node has said so of that very id."""

import logging
import re
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing
from typing import TYPE_CHECKING, Literal

from efface.api.schemas import Accepted, Erasure
from efface.base.errors import Refused, Unavailable
from efface.client.session import callers_deadline

if TYPE_CHECKING:
    from efface.client.calls import AsyncClient

log = logging.getLogger(__name__)

Progress = Callable[[int, int], object]
Near = Literal["raise", "include", "ignore"]

FIRST_PAUSE_S = 0.1
LONGEST_PAUSE_S = 1.0
# From this many open erasures up, a page of the list is cheaper than asking for each.
LIST_FROM = 20
_TAG = re.compile(r"(?<=\S)\+[^\s@]*+(?=@)")
NEAR_S, NEAR_A_TARGET_S = 1.0, 1e-3  # for which `erase` looks for near ids, before it leaves that to `wait`


class HasNearIds(Refused):
    """The targets are erased, and `ids` has their erasures. The stored ids in `near` look like them, and are not.

    The message names none of them, since it may end up in a log.
    """

    def __init__(self, ids: list[str], near: dict[str, list[str]]) -> None:
        self.ids, self.near = ids, near
        count = len({name for names in near.values() for name in names})
        super().__init__(
            409,
            "has_near_ids",
            f"the targets are erased, but {count} stored ids are spelled almost like them or have them as aliases, and"
            ' are still served. See `.near`, and repeat the call with near="include" to erase them too, or "ignore" if'
            " they are other people",
        )


def _stop_at(near: dict[str, list[str]], ids: list[str]) -> None:
    """A mailbox's owner may give each `+tag` to another person, so an address with another tag only gets a warning."""
    if any(_TAG.findall(name) == _TAG.findall(target) for target, names in near.items() for name in names):
        raise HasNearIds(ids, near)
    log.warning(
        "the targets are erased, but near ids that differ by a +tag are still served. `near` lists them, and"
        ' near="include" erases them too'
    )


class AsyncErasing:
    """Erasures that are blocked already. `ids` has one id for each target, in order.

    `accepted` has each one's state at the time, and whether its target was `found`. `included` has the erasure of
    each near id that went too, which `wait` also waits for.
    """

    def __init__(
        self,
        client: "AsyncClient",
        tenant: str,
        accepted: Sequence[Accepted],
        sleep: Callable[[float], Awaitable[None]],
    ) -> None:
        self.accepted, self.ids = list(accepted), [erasure.id for erasure in accepted]
        self._client, self._tenant, self._sleep = client, tenant, sleep
        self._open = dict.fromkeys(self.ids)
        self._complete: dict[str, Erasure] = {}
        self.included: dict[str, Accepted] = {}
        self._unsettled: Callable[[], Awaitable[None]] | None = None
        self._after_purgers: Callable[[], Awaitable[None]] | None = None

    async def settle_near(self, subjects: Sequence[str], near: Near, reference: str | None) -> None:
        """The targets are hidden already, so a shard that cannot answer now holds up only `wait`."""

        async def look() -> dict[str, list[str]]:
            found = await self._client.near(self._tenant, *subjects)
            return {subject: names for subject, names in zip(subjects, found, strict=True) if names}

        async def settle(found: dict[str, list[str]] | None = None) -> None:
            while found := await look() if found is None else found:
                if near != "include":
                    _stop_at(found, self.ids)
                    break
                names = list({name: None for names in found.values() for name in names})
                more = await self._client.erase(self._tenant, *names, reference=reference, near="ignore")
                self.included |= zip(names, more.accepted, strict=True)
                self._open |= dict.fromkeys(more.ids)
                found = None  # a list may have been cut short
            self._unsettled = None

        self._unsettled = self._after_purgers = settle
        limited = callers_deadline.set(time.monotonic() + NEAR_S + NEAR_A_TARGET_S * len(subjects))
        try:
            found = await look()
        except (Refused, Unavailable) as failure:  # a refusal would say that nothing was erased
            log.warning("the targets are erased, but near spellings are only looked for by `wait`: %s", failure)
            return
        finally:
            callers_deadline.reset(limited)
        await settle(found)

    async def wait(self, timeout_s: float | None = None, progress: Progress | None = None) -> list[Erasure]:
        """Returns the erasures once all are complete. `progress(complete, total)` is called after each look.

        Raises TimeoutError after `timeout_s`. The erasures go on, and `wait` can be called again.
        """
        deadline = float("inf") if timeout_s is None else time.monotonic() + timeout_s
        pause_s = FIRST_PAUSE_S
        while True:
            limited = callers_deadline.set(deadline)
            total = len(self._open) + len(self._complete)
            try:
                if self._unsettled:
                    await self._unsettled()
                    total = len(self._open) + len(self._complete)
                await self._look()
                if self._after_purgers and not self._open and any(each.outside for each in self._complete.values()):
                    await self._after_purgers()  # only they know the ids in rows that had no keys
                    self._after_purgers, total = None, len(self._open) + len(self._complete)
            except Unavailable as error:
                if time.monotonic() < deadline:
                    raise
                raise TimeoutError(f"{len(self._open)} of {total} erasures are blocked; {error}") from error
            finally:
                callers_deadline.reset(limited)
            if progress:
                progress(len(self._complete), total)
            if not self._open:
                return [self._complete[erasure_id] for erasure_id in self.ids]
            left_s = deadline - time.monotonic()
            if left_s <= 0:
                raise TimeoutError(f"{len(self._open)} of {total} erasures are blocked but not complete yet")
            await self._sleep(min(pause_s, left_s))
            pause_s = min(LONGEST_PAUSE_S, pause_s * 1.5)

    async def _look(self) -> None:
        # Erasures complete in about the order in which they were requested, so while the oldest is open, a look is
        # one call however many there are.
        listed = False
        while self._open:
            if not self._note(await self._client.erasure(next(iter(self._open)))):
                return
            if not listed and len(self._open) >= LIST_FROM:
                listed = True
                await self._read_list()

    async def _read_list(self) -> None:
        # The list is newest first. Other callers' erasures may fill it, so it is read only while that pays.
        budget = LIST_FROM * len(self._open)
        page_size = min(len(self._open) + 1, 5000)
        async with aclosing(self._client.erasures(tenant=self._tenant, state="complete", page_size=page_size)) as found:
            async for erasure in found:
                if erasure.id in self._open:
                    self._note(erasure)
                budget -= 1
                if not self._open or not budget:
                    return

    def _note(self, erasure: Erasure) -> bool:
        if erasure.state != "complete":
            return False
        del self._open[erasure.id]
        self._complete[erasure.id] = erasure
        return True
