"""Qdrant's engine and Tantivy in this process, on the help-desk workload's searches: searches a CPU-second.

Qdrant takes the vectors and Tantivy the words, and Python fuses the two. A large tenant has a Qdrant shard of its own,
and small ones share shards. Each tenant has a Tantivy index, so its statistics are its own. Texts and `meta` lie in
lists. There is no network, write, erasure or cache. Qdrant gets the least effort with which its recall reaches the
floor, as `efface bench` judges it.
"""

import itertools
import json
import multiprocessing
import os
import statistics
import time
from collections import Counter, defaultdict
from pathlib import Path

import click
import msgspec
import numpy as np
import qdrant_edge as edge
import tantivy
import threadpoolctl
from common import RECALL_FLOOR, data_folder, keeps_data, split_cores
from qdrant import OVERSAMPLING, new_shard, optimise

from efface.api.schemas import Hit, Hits
from efface.bench.helpdesk import questions
from efface.bench.helpdesk.answers import Answered, Truth
from efface.bench.helpdesk.questions import Question
from efface.bench.helpdesk.scan import FUSION_OFFSET
from efface.bench.helpdesk.tickets import HelpDesk
from efface.bench.history import History
from efface.bench.people import owners_of
from efface.bench.plan import CANDIDATES
from efface.bench.results import Evidence
from efface.bench.workload import CHUNKS_PER_RECORD, Records, Stream, record_id

FIELDS = "status", "created", "subject"
TENANTS_PER_SHARD = 500
TUNING_QUESTIONS = 1500
EFFORTS = 10, 14, 20, 28, 40, 56, 80, 112, 160, 224, 320, 448, 640


def shard_groups(desk: HelpDesk) -> list[range]:
    small = range(desk.large_tenants, desk.tenants)
    alone = [range(tenant, tenant + 1) for tenant in range(desk.large_tenants)]
    return alone + [small[first : first + TENANTS_PER_SHARD] for first in range(0, len(small), TENANTS_PER_SHARD)]


def facts(desk: HelpDesk, block: Records) -> list[dict[str, int]]:
    """What each of the block's chunks can be filtered by."""
    numbers = np.repeat(block.numbers, CHUNKS_PER_RECORD)
    columns = desk.statuses(numbers, 0 * numbers), desk.created_s(numbers), owners_of(desk, numbers)
    return [dict(zip(FIELDS, row, strict=True)) for row in np.column_stack(columns).tolist()]


def schema() -> tantivy.Schema:
    builder = tantivy.SchemaBuilder()
    builder.add_text_field("text", index_option="freq")
    for name in (*FIELDS, "chunk"):
        builder.add_unsigned_field(name, indexed=name in ("status", "subject"), fast=name in ("created", "chunk"))
    return builder.build()


def build(desk: HelpDesk, tenants: range, folder: Path, threads: int, quantised: bool) -> None:
    shard = new_shard(folder / f"vectors-{tenants.start}", desk.dim, len(tenants) > 1, threads, quantised)
    for name in FIELDS:
        shard.update(edge.UpdateOperation.create_field_index(name, edge.PayloadSchemaType.Integer))
    for tenant in tenants:
        (path := folder / f"words-{tenant}").mkdir()
        writer = tantivy.Index(schema(), str(path)).writer(1_000_000_000 if len(tenants) == 1 else 50_000_000, 1)
        for block in desk.blocks(tenant):
            points = []
            for row, known in enumerate(facts(desk, block)):
                chunk, document = (
                    int(block.numbers[0]) * CHUNKS_PER_RECORD + row,
                    tantivy.Document(text=block.text(row)),
                )
                points.append(edge.Point(chunk, block.vectors[row].tolist(), known | {"tenant": str(tenant)}))
                for name, value in (known | {"chunk": chunk}).items():
                    document.add_unsigned(name, value)
                writer.add_document(document)
            shard.update(edge.UpdateOperation.upsert_points(points))
        writer.commit()
        writer.wait_merging_threads()
    optimise(shard)


class Peer:
    def __init__(self, desk: HelpDesk, folder: Path, quantised: bool) -> None:
        self.schema, self.effort = schema(), EFFORTS[0]
        self.rescoring = edge.QuantizationSearchParams(rescore=True, oversampling=OVERSAMPLING) if quantised else None
        groups = shard_groups(desk)
        self.shards = [edge.EdgeShard.load(str(folder / f"vectors-{tenants.start}")) for tenants in groups]
        self.places = [
            (shard, len(tenants) > 1) for shard, tenants in zip(self.shards, groups, strict=True) for _ in tenants
        ]
        self.searchers, self.texts, self.metas = [], [], []
        for tenant in range(desk.tenants):
            index = tantivy.Index.open(str(folder / f"words-{tenant}"))
            index.config_reader("manual")  # or each index keeps a thread that watches its folder
            self.searchers.append(index.searcher())
            for block in desk.blocks(tenant):
                self.texts += map(block.text, range(len(block.texts)))
                self.metas += block.metas

    def search(self, question: Question) -> list[tuple[int, str, dict | None]]:
        if question.mode == "hybrid":
            fused = Counter()
            for ranking in self.nearest(question, CANDIDATES), self.matching(question, CANDIDATES):
                for rank, chunk in enumerate(ranking, FUSION_OFFSET + 1):
                    fused[chunk] += 1 / rank
            chunks = [chunk for chunk, _ in fused.most_common(question.k)]
        else:
            chunks = (self.nearest if question.mode == "vector" else self.matching)(question, question.k)
        return [(n, self.texts[n], self.metas[n // CHUNKS_PER_RECORD] if question.with_meta else None) for n in chunks]

    def nearest(self, question: Question, count: int) -> list[int]:
        shard, is_shared = self.places[question.tenant]
        must = [edge.FieldCondition("tenant", edge.MatchValue(str(question.tenant)))] if is_shared else []
        if question.field == "created":
            must.append(edge.FieldCondition("created", range=edge.RangeFloat(gte=question.value)))
        elif question.field:
            must.append(edge.FieldCondition(question.field, edge.MatchValue(question.value)))
        params = edge.SearchParams(hnsw_ef=self.effort, quantization=self.rescoring)
        where, query = edge.Filter(must=must) if must else None, edge.Query.Nearest(question.vector.tolist())
        return [
            hit.id
            for hit in shard.search(edge.SearchRequest(query, count, filter=where, params=params, with_payload=False))
        ]

    def matching(self, question: Question, count: int) -> list[int]:
        make, searcher = tantivy.Query, self.searchers[question.tenant]
        terms = [make.term_query(self.schema, "text", word, "freq") for word in dict.fromkeys(question.text.split())]
        query = make.boolean_query([(tantivy.Occur.Should, term) for term in terms])
        if question.field:
            if question.field == "created":
                kept = make.range_query(self.schema, "created", tantivy.FieldType.Unsigned, question.value, 2**62)
            else:
                kept = make.term_query(self.schema, question.field, question.value, "basic")
            query = make.boolean_query(
                [(tantivy.Occur.Must, part) for part in (query, make.const_score_query(kept, 0))]
            )
        addresses = [address for _, address in searcher.search(query, count, count=False).hits]
        return searcher.fast_field_values("chunk", addresses)


def tune(desk: HelpDesk, peer: Peer) -> dict:
    by_tenant, evidence = defaultdict(list), {effort: Evidence() for effort in EFFORTS}
    for question in questions.draw(desk, desk.random(Stream.SAMPLES), TUNING_QUESTIONS):
        by_tenant[question.tenant].append(question)
    for tenant, asked in by_tenant.items():
        truth = Truth(desk, tenant, History())
        for peer.effort, question in itertools.product(EFFORTS, asked):
            if question.vector is not None or peer.effort == EFFORTS[0]:
                hits = [
                    Hit("chunk", 0, text, record_id(chunk // CHUNKS_PER_RECORD), chunk % CHUNKS_PER_RECORD, meta=meta)
                    for chunk, text, meta in peer.search(question)
                ]
                reply = msgspec.json.encode(Hits(hits, False, False))
                truth.judge(Answered(question, 0, 0, reply), evidence[peer.effort])
    for effort, seen in evidence.items():
        counts = evidence[EFFORTS[0]].counts | seen.counts
        kinds = {name.rpartition(" ")[0] for name in counts if not name.startswith("filtered")}
        recall = {kind: round(counts[f"{kind} found"] / max(1, counts[f"{kind} wanted"]), 4) for kind in sorted(kinds)}
        # Effort changes only the vectors' recall. Tantivy rounds lengths coarsely, and its figure is only reported.
        if not seen.faults and all(value >= RECALL_FLOOR for kind, value in recall.items() if "vector" in kind):
            return {"effort": effort, "recall": recall}
    raise RuntimeError("no effort reaches the recall floor")


def measure(desk: HelpDesk, peer: Peer, seconds: float, seed: int) -> tuple[int, dict[str, int]]:
    """Searches a CPU-second, and the microseconds that each kind of search took."""
    spent_s, counts = Counter(), Counter()
    for question, _ in questions.stream(desk, desk.random(Stream.QUERIES, seed)):
        began_s = time.process_time()
        peer.search(question)
        spent_s[question.mode] += time.process_time() - began_s
        counts[question.mode] += 1
        if spent_s.total() >= seconds:
            break
    return round(counts.total() / spent_s.total()), {mode: round(1e6 * spent_s[mode] / counts[mode]) for mode in counts}


@click.command(help=__doc__)
@click.option("--chunks", default=HelpDesk.chunks, show_default=True)
@click.option("--tenants", default=HelpDesk.tenants, show_default=True)
@click.option("--dim", default=HelpDesk.dim, show_default=True)
@click.option("--seconds", default=10.0, show_default=True, help="Length of each timed run.")
@click.option("--runs", default=3, show_default=True)
@click.option("--cores", default=4, show_default=True, help="Cores for building the indexes.")
@click.option("--quantised", is_flag=True, help="Search 8-bit vectors, and rescore the best.")
@keeps_data
def main(chunks, tenants, dim, seconds, runs, cores, quantised, data):
    threadpoolctl.threadpool_limits(1)
    desk, name = HelpDesk(chunks, tenants, dim), "qdrant-8-bit-and-tantivy" if quantised else "qdrant-and-tantivy"
    with data_folder(data, f"{name}-{tenants}-{chunks}x{dim}") as folder:
        if not any(folder.iterdir()):
            with multiprocessing.Pool(cores) as pool:
                pool.starmap(build, [(desk, group, folder, cores, quantised) for group in shard_groups(desk)], 1)
        os.sched_setaffinity(0, split_cores(1)[0])  # before the engines start their threads
        peer = Peer(desk, folder, quantised)
        if not (tuned := folder / "tuned.json").exists():
            tuned.write_text(json.dumps(tune(desk, peer)))
        result = json.loads(tuned.read_text())
        peer.effort = result["effort"]
        _, *measured = (measure(desk, peer, seconds, seed) for seed in range(runs + 1))  # the first warms the caches
        for shard in peer.shards:
            shard.close()
    rates = [rate for rate, _ in measured]
    result["searches"] = {"per_cpu_s": statistics.median(rates), "runs": rates, "us_each": measured[-1][1]}
    click.echo(json.dumps({"peer": name, "dim": dim, "chunks": chunks} | result))


if __name__ == "__main__":
    main()
