"""The ticket of models/redactions.py. Revision 2 drops a card number and the person "wrong", and adds "right"."""

from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.clients import vector_of
from tests.simulation.scripted import Tenant, reach
from tests.simulation.words import make_word

CARD = make_word("t", 1)


def ticket(name: str, text: str, revision: int, *people: str) -> s.Record:
    return s.Record(name, list(people), [s.Chunk(text, vector_of(text))], [text], {"note": text}, revision=revision)


def first_version(name: str) -> s.Record:
    return ticket(name, CARD, 1, "ann", "wrong")


def redacted(name: str, text: str = "clean") -> s.Record:
    return replace(ticket(name, text, 2, "ann", "right"), redact=True)


async def open_shop(shop: Tenant, is_remote: bool) -> str:
    """Puts the tenant on two shards. Returns an id that belongs to the first of them, or to the other."""
    await shop.ask("put_tenant", s.TenantSettings(2))
    return shop.named_in(shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[is_remote])


async def result_of(shop: Tenant, item: s.Record | s.Artifact) -> s.WriteResult:
    async def send() -> s.WriteResult | None:
        [result] = (await shop.put(item)).results
        return None if result.status == "unavailable" else result

    return await reach("a write to be answered", send)


async def redact(shop: Tenant, name: str, text: str = "clean", revision: int = 2) -> str:
    result = await result_of(shop, replace(redacted(name, text), revision=revision))
    assert result.status == "stored"
    return result.erasure
