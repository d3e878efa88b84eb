"""The posts that have replaced an artifact, as the bundle's facts have them. Old folders may lack such a post."""

from efface.base.tasks import paced, together
from efface.bundle.entries import unfolded
from efface.bundle.facts import PARALLEL, Binder, Did, Facts, read_binder, sheet_of
from efface.bundle.recovery_log.reading import shard_entries
from efface.bundle.sheets import facts_in, open_sheet
from efface.bundle.tail import Bundle


async def last_posts(places: list[Bundle], shard: int) -> dict[bytes, int]:
    """Their seqnos, by the artifacts' keys. The restore has already said if any facts are lost."""
    bundle, entries = places[0], await shard_entries(places, shard)
    binder = (await read_binder(bundle, shard, bundle.store.get))[0] or Binder()
    posts = dict[bytes, int]()

    def note(facts: Facts) -> None:
        for fact in (fact for some in facts.values() for fact in some if fact.did is Did.REPLACE_ARTIFACT):
            posts[fact.key] = max(fact.order[0], posts.get(fact.key, 0))

    async def read(key: bytes) -> None:
        if (rows := open_sheet(key, binder.checked(key, await bundle.store.get(sheet_of(shard, key))))) is not None:
            note(facts_in(rows[rows["did"] == Did.REPLACE_ARTIFACT]))

    for facts in binder.recent, *(each.facts for each in (await unfolded(entries, binder)).changes):
        note(facts)
    async for some in paced(binder.sheets, PARALLEL):
        await together(*map(read, some))
    return posts
