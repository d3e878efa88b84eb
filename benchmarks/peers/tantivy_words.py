"""Keyword search of one large tenant, in efface's index and in Tantivy: CPU a search, with rare and common words.

Both run in this process on one core, and take turns. The text is made up: about 30 words a chunk, Zipf over 100,000
words with no stop list, and a quarter of them from the chunk's topic. efface writes its hits, and Tantivy only ranks.
"""

import asyncio
import hashlib
import json
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator

import click
import numpy as np
import tantivy

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap, SliceIndex

WORDS, TOPICS, BLOCK, K = 100_000, 2000, 1000, 10
NAMES = np.array([f"w{word}" for word in range(WORDS)], object)
SLICES = [(0, bytes(16))]
DETAIL = encode_detail(RecordDetail([], [], b"{}"))


def draw(rng: np.random.Generator, lengths: np.ndarray) -> list[str]:
    owners = np.repeat(np.arange(len(lengths)), lengths)
    general, topical = np.exp(rng.random((2, len(owners))) * np.log([[WORDS], [200]])).astype(int)
    topics = (rng.random(len(lengths)) ** 2 * TOPICS).astype(int)[owners]
    words = np.where(rng.random(len(owners)) < 0.25, 300 + (topics * 7919 + topical * 101) % 30_000, general)
    return [" ".join(some) for some in np.split(NAMES[words], lengths.cumsum()[:-1])]


def blocks(chunks: int) -> Iterator[list[tuple[int, str]]]:
    rng = np.random.default_rng(1)
    for first in range(0, chunks, BLOCK):
        yield list(enumerate(draw(rng, rng.lognormal(3.15, 0.7, BLOCK).clip(2, 500).astype(int)), first))


def key(row: int) -> bytes:
    return hashlib.blake2b(b"%d" % row, digest_size=16).digest()


async def at_once(work: Callable[[], object]) -> object:
    return work()


async def load(chunks: int, ours: SliceIndex, theirs: tantivy.Index) -> None:
    writer = theirs.writer(2_000_000_000, 1)
    for block in blocks(chunks):
        bodies = [(row, Body(str(row), "chunk", [Chunk(text, None)], DETAIL)) for row, text in block]
        ours.add([(Item(Head(key(row), Kind.RECORD), body), [1]) for row, body in bodies])
        while await ours.maintain():
            pass
        for row, text in block:
            writer.add_document(tantivy.Document(text=text, row=str(row)))
    writer.commit()
    writer.wait_merging_threads()
    theirs.reload()


def queries() -> dict[str, list[str]]:
    rng = np.random.default_rng(2)
    kinds = {f"{n} words": draw(rng, np.full(count, n)) for n, count in ((1, 300), (3, 300), (10, 100), (200, 20))}
    common = np.exp(rng.random((50, 3)) * np.log(100)).astype(int)
    return kinds | {"3 of the 100 commonest": [" ".join(NAMES[words]) for words in common]}


def ms_each(search: Callable[[str], object], texts: list[str]) -> float:
    began_s = time.process_time()
    for text in texts:
        search(text)
    return (time.process_time() - began_s) * 1e3 / len(texts)


def longest_step_ms(reader: IndexReader, texts: list[str]) -> float:
    marks = [time.process_time()]
    for text in texts:
        marks += [time.process_time() for _ in reader.search_in_steps(SLICES, Query(text=text))]
        marks.append(time.process_time())
    return float(np.diff(marks).max() * 1e3)


def compare(ours: SliceIndex, reader: IndexReader, theirs: tantivy.Index) -> None:
    searcher, schema = theirs.searcher(), theirs.schema

    def by_efface(text: str) -> bytes:
        return reader.search(SLICES, Query(text=text, k=K))[0]

    def by_tantivy(text: str, k: int = K) -> list:
        terms = [tantivy.Query.term_query(schema, "text", word, "freq") for word in dict.fromkeys(text.split())]
        query = tantivy.Query.boolean_query([(tantivy.Occur.Should, term) for term in terms])
        return searcher.search(query, k, count=False).hits

    def agreement(text: str) -> float:
        """The share of our hits that Tantivy scores within 3% of its own last. It rounds lengths more."""
        hits, own = by_tantivy(text, 100 * K), json.loads(by_efface(text))
        scores = {searcher.doc(address)["row"][0]: score for score, address in hits}
        least = 0.97 * hits[:K][-1][0] if hits else 0
        unlisted = hits[-1][0] if len(hits) == 100 * K else 0  # it may tie with the last that is listed
        return sum(scores.get(hit["record"], unlisted) >= least for hit in own) / len(hits[:K]) if hits else not own

    print("ms a search: efface, Tantivy; efface's longest step; hits that agree")
    for kind, texts in queries().items():
        runs = [(ms_each(by_efface, texts), ms_each(by_tantivy, texts)) for _ in range(3)]
        times = ", ".join(f"{statistics.median(own):.3f}" for own in zip(*runs, strict=True))
        agreed = statistics.mean(map(agreement, texts[:20]))
        print(f"{kind}: {times}; {longest_step_ms(reader, texts):.1f}; {agreed:.3f}", flush=True)
    ours.note_erasure()
    print("While an erasure waits, so that efface counts only live rows")
    for kind, texts in queries().items():
        spent_ms = statistics.median(ms_each(by_efface, texts) for _ in range(3))
        print(f"{kind}: {spent_ms:.3f}; {longest_step_ms(reader, texts):.1f}", flush=True)


@click.command(help=__doc__)
@click.option("--chunks", default=1_000_000, show_default=True)
def main(chunks: int) -> None:
    builder, arena = tantivy.SchemaBuilder(), create_arena(1, 1, 0)
    builder.add_text_field("text", index_option="freq")
    builder.add_text_field("row", stored=True, tokenizer_name="raw", index_option="basic")
    with tempfile.TemporaryDirectory(prefix="efface-peer-") as folder:
        ours, theirs = IndexHeap(arena, 0, at_once).open(*SLICES[0], ""), tantivy.Index(builder.build(), folder)
        asyncio.run(load(chunks, ours, theirs))
        compare(ours, IndexReader(arena, 0, None), theirs)


if __name__ == "__main__":
    main()
