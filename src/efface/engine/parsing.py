"""Items on their way to a slice, a stride at a time. A record may hold half a second's parsing, so that is cut too."""

from collections.abc import AsyncIterator

from efface.base.environment import Environment
from efface.base.items import Item
from efface.engine.index.inputs import with_inputs
from efface.engine.index.terms import chunk_words
from efface.engine.steps import STEP_US, cut, effort_us, parsing_us
from efface.engine.traces import Traces


async def in_strides(
    env: Environment, tenant: bytes, items: list[Item], efforts: list[float] | None = None
) -> AsyncIterator[list[Item]]:
    """There is always one part. The caller may parse and store each before it next waits."""
    efforts = efforts or list(map(effort_us, items))
    for step in cut(efforts, STEP_US):
        some, effort = items[step], sum(efforts[step])
        if effort > STEP_US and not some[0].inputs and (body := some[0].body):
            texts, words = [chunk.text for chunk in body.chunks], []
            for part in cut(list(map(parsing_us, texts)), STEP_US):
                await env.strides.take()
                words.append(chunk_words(texts[part]))
            await env.strides.take()
            some = [with_words(Traces(env.digests, tenant), some[0], b"".join(words))]
        await env.strides.take(effort)
        yield some


async def parsed(env: Environment, tenant: bytes, items: list[Item], efforts: list[float] | None = None) -> list[Item]:
    """With what the index takes of each, so that no replica has to make that."""
    tags = Traces(env.digests, tenant).tags
    return [item async for some in in_strides(env, tenant, items, efforts) for item in with_inputs(some, tags)]


def with_words(traces: Traces, item: Item, words: bytes) -> Item:
    """Parses all of an item but its text, whose words are known."""
    return with_inputs([item], traces.tags, lambda _: words)[0]
