"""PostgreSQL with pgvector on the reference workload: vector, keyword and hybrid searches a server CPU-second.

Each tenant has its own partition and prepared statement. For each band of tenant sizes, every index design is tried on
a typical tenant and the cheapest is kept; effort is then lowered until recall only just reaches the floor.
"""

import json
import multiprocessing
import os
import statistics
import struct
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil
import psycopg
import threadpoolctl
from common import RECALL_FLOOR, Band, Corpus, Search, options, split_cores, tune
from postgres_server import Postgres, running

from efface.bench.workload import CHUNKS_PER_RECORD

# The inner scans are lazy: PostgreSQL stops taking candidates as soon as ten have passed the anti-join.
NEAREST = "SELECT id, body, subject, v <#> $1 AS cost FROM chunk_{0} ORDER BY cost LIMIT 100"
MATCHING = (
    "SELECT id, body, subject, -ts_rank(words, $2) AS cost FROM text_{0} WHERE words @@ $2 ORDER BY cost LIMIT 100"
)
FUSED = f"""SELECT id, min(body) AS body, min(subject) AS subject, -sum(1 / (60 + place::float8)) AS cost FROM (
    SELECT *, row_number() OVER () AS place FROM ({NEAREST}) n UNION ALL
    SELECT *, row_number() OVER () AS place FROM ({MATCHING}) m) lists GROUP BY id ORDER BY cost LIMIT 100"""
CANDIDATES = {"vector": NEAREST, "keyword": MATCHING, "hybrid": FUSED}
GATED = """SELECT id, body FROM ({}) c WHERE NOT EXISTS (SELECT FROM tombstone t WHERE t.subject = c.subject)
    ORDER BY cost LIMIT 10"""
WARM_UP_RUNS = 2
LARGEST_SCAN_ROWS = 5000
LARGEST_TRIAL_ROWS = 150_000  # Larger tenants take the design that won at this size, as trials on them take minutes.
PLANNER_OFF = ("seqscan", "hashjoin", "mergejoin", "material")


@dataclass(frozen=True)
class Design:
    method: str  # "scan", "ivfflat" or "hnsw"
    size: int = 0  # Lists for each square root of the rows, or links for each node.

    def index(self, tenant: int, rows: int, column: str) -> str:
        lists, links = f"lists={int(self.size * rows**0.5)}", f"m={self.size}, ef_construction=128"
        shape = lists if self.method == "ivfflat" else links
        create = f"CREATE INDEX near_{tenant} ON chunk_{tenant} USING {self.method} (v {column}_ip_ops) WITH ({shape})"
        return f"DROP INDEX IF EXISTS near_{tenant};" + ("" if self.method == "scan" else create)


DESIGNS = [Design("scan"), *(Design("ivfflat", lists) for lists in (2, 4)), *(Design("hnsw", m) for m in (8, 12, 16))]


class Peer:
    def __init__(self, server: Postgres, corpus: Corpus, column: str, cores: int) -> None:
        self.server, self.corpus, self.column, self.cores = server, corpus, column, cores
        self.element = ">f2" if column == "halfvec" else ">f4"

    def each(self, tenants: Iterable[int], work: Callable[[psycopg.Connection, int], object]) -> float:
        """Run `work` for every tenant, on one connection a core. Returns the seconds taken."""
        queue, began = iter(tenants), time.monotonic()

        def drain(_: int) -> None:
            with self.server.connect() as db:
                for tenant in queue:
                    work(db, tenant)

        with ThreadPoolExecutor(self.cores) as pool:
            list(pool.map(drain, range(self.cores)))
        return time.monotonic() - began

    def prepare(self, bands: list[Band]) -> dict:
        """Loads, indexes and tunes. Returns what was chosen."""
        corpus, load_s = self.corpus, self.load()
        designs = [self.choose(band) for band in bands if corpus.rows(band.tenants[0]) <= LARGEST_TRIAL_ROWS]
        designs = designs[:1] * (len(bands) - len(designs)) + designs
        index_s = sum(map(self.build, bands, designs))
        recall = tune(bands, self.searcher)
        self.load_words()
        with self.server.connect() as db:
            db.execute("CREATE EXTENSION pg_prewarm; CHECKPOINT")
        return {
            "chunks_copied_per_s": round(corpus.workload.chunks / load_s),
            "chunks_loaded_per_s": round(corpus.workload.chunks / (load_s + index_s)),
            "recall": recall,
            "bands": [
                {"from_rows": corpus.rows(band.tenants[-1]), **asdict(design), "effort": band.effort}
                for band, design in zip(bands, designs, strict=True)
            ],
        }

    def warm(self) -> None:
        with self.server.connect() as db:
            db.execute("""SELECT sum(pg_prewarm(oid)) FROM pg_class
                WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i')""")

    def load(self) -> float:
        w = self.corpus.workload
        with self.server.connect() as db:
            db.execute(f"""CREATE EXTENSION vector; CREATE TABLE tombstone (subject int PRIMARY KEY);
                CREATE TABLE chunk (
                    id bigint, tenant int, subject int, v {self.column}({w.dim}) STORAGE PLAIN, body text
                ) PARTITION BY LIST (tenant)""")
            db.execute("INSERT INTO tombstone SELECT unnest(%s::int[])", [self.corpus.tombstones.tolist()])
            db.execute("VACUUM (FREEZE, ANALYZE) tombstone")
            for tenant in range(w.tenants):
                db.execute(f"CREATE TABLE chunk_{tenant} PARTITION OF chunk FOR VALUES IN ({tenant})")
        rows = [[self._copy_rows(block) for block in w.blocks(tenant)] for tenant in range(w.tenants)]

        def copy(db: psycopg.Connection, tenant: int) -> None:
            with db.cursor().copy(f"COPY chunk_{tenant} FROM STDIN (FORMAT binary)") as stream:
                for data in (b"PGCOPY\n\xff\r\n\0" + bytes(8), *rows[tenant], b"\xff\xff"):
                    stream.write(data)
            db.execute(f"VACUUM (FREEZE, ANALYZE) chunk_{tenant}")

        return self.each(range(w.tenants), copy)

    def _copy_rows(self, block) -> bytes:
        count = len(block.vectors)
        fields: dict[str, tuple[Any, Any]] = {
            "id": (">i8", block.numbers[0] * CHUNKS_PER_RECORD + np.arange(count)),
            "tenant": (">i4", block.tenant),
            "subject": (">i4", np.repeat(self.corpus.owners[block.numbers], CHUNKS_PER_RECORD)),
            "v": (f"S{len(self.pack(block.vectors[0]))}", [self.pack(vector) for vector in block.vectors]),
            "body": ((np.uint8, block.texts.shape[1]), block.texts),
        }
        layout = [part for name, (kind, _) in fields.items() for part in ((f"{name} bytes", ">i4"), (name, kind))]
        rows = np.zeros(count, [("fields", ">i2"), *layout])
        rows["fields"] = len(fields)
        for name, (kind, values) in fields.items():
            rows[f"{name} bytes"], rows[name] = np.dtype(kind).itemsize, values
        return rows.tobytes()

    def load_words(self) -> float:
        """Keyword search gets tables of its own, so that neither kind of search reads the other's columns."""

        def build(db: psycopg.Connection, tenant: int) -> None:
            db.execute(f"""CREATE TABLE text_{tenant} AS
                SELECT id, subject, to_tsvector('simple', body) AS words, body FROM chunk_{tenant};
                CREATE INDEX ON text_{tenant} USING gin (words) WITH (fastupdate=off)""")
            db.execute(f"VACUUM (FREEZE, ANALYZE) text_{tenant}")

        return self.each(range(self.corpus.workload.tenants), build)

    def build(self, band: Band, design: Design) -> float:
        band.forget()
        return self.each(band.tenants, lambda db, t: db.execute(design.index(t, self.corpus.rows(t), self.column)))

    def pack(self, vector: np.ndarray) -> bytes:
        return struct.pack(">hh", len(vector), 0) + vector.astype(self.element).tobytes()

    def choose(self, band: Band) -> Design:
        """The design with the least server CPU a search, at the recall floor, on the band's typical tenant."""
        trial, costs_us = band.typical(), {}
        rows = self.corpus.rows(trial.tenants[0])
        for design in DESIGNS if rows <= LARGEST_SCAN_ROWS else DESIGNS[1:]:
            self.build(trial, design)
            effort = trial.least_effort(self.searcher, RECALL_FLOOR)
            if trial.recall(self.searcher, effort) >= RECALL_FLOOR:
                session = Session(self, trial, effort, "vector")
                costs_us[design] = min(session.cost_us(trial) for _ in range(3))
                click.echo(f"{rows} rows, {design}: effort {effort}, {costs_us[design]:.0f} us", err=True)
        return min(costs_us, key=costs_us.__getitem__)

    def searcher(self, band: Band, effort: int) -> Search:
        return Session(self, band, effort, "vector").search

    def measure(self, bands: list[Band], mode: str, seconds: float, runs: int) -> list[dict[str, float]]:
        """Two closed-loop clients for each core, so that the server is never idle.

        The connections last through the warm-up and all runs. A new backend must make its plans, and takes page faults
        on the shared buffers, which a long-lived pool would not pay for.
        """
        fork, count = multiprocessing.get_context("fork"), 2 * self.cores
        barrier, results = fork.Barrier(count + 1, timeout=600), fork.Queue()

        def client(index: int) -> None:
            sessions = {band.tenants: Session(self, band, band.effort, mode) for band in bands}
            session_of = [session for tenants, session in sessions.items() for _ in tenants]
            queries = self.corpus.queries(index)
            for tenant, session in enumerate(session_of):
                session.search(tenant, *next(queries)[1:])
            for _ in range(WARM_UP_RUNS + runs):
                barrier.wait()
                took, end = [], time.monotonic() + seconds
                for tenant, vector, words in queries:
                    if (began := time.monotonic()) > end:
                        break
                    session_of[tenant].search(tenant, vector, words)
                    took.append(time.monotonic() - began)
                results.put(took)
            barrier.wait()

        def one_run() -> dict[str, float]:
            barrier.wait()
            cpu_s = -self.server.cpu_s()
            took = np.concatenate([results.get(timeout=600) for _ in clients])
            cpu_s += self.server.cpu_s()
            p50_ms, p99_ms = (np.percentile(took, [50, 99]) * 1000).round(2).tolist()
            per_s = round(len(took) / seconds)
            return {"per_cpu_s": round(len(took) / cpu_s), "per_s": per_s, "p50_ms": p50_ms, "p99_ms": p99_ms}

        clients = [fork.Process(target=client, args=(index,), daemon=True) for index in range(count)]
        for process in clients:
            process.start()
        measured = [one_run() for _ in range(WARM_UP_RUNS + runs)]
        barrier.wait()
        for process in clients:
            process.join()
        return measured[WARM_UP_RUNS:]


class Session:
    """A connection for one band, so that no search pays for a SET."""

    def __init__(self, peer: Peer, band: Band, effort: int, mode: str) -> None:
        self.peer, self.db = peer, peer.server.connect()
        self.db.execute(f"SET ivfflat.probes={effort}; SET hnsw.ef_search={effort}")
        self.db.execute(";".join(f"SET enable_{name}=off" for name in PLANNER_OFF))
        types = self.db.execute("SELECT %s::regtype::oid, 'tsquery'::regtype::oid", [peer.column]).fetchone()
        for tenant in band.tenants:
            self._check(
                self.db.pgconn.prepare(b"%d" % tenant, GATED.format(CANDIDATES[mode].format(tenant)).encode(), types)
            )

    def search(self, tenant: int, vector: np.ndarray, words: bytes | None = None) -> list[int]:
        values = [self.peer.pack(vector), words and words.replace(b" ", b"|")]
        reply = self._check(self.db.pgconn.exec_prepared(b"%d" % tenant, values, [1, 0], 1))
        return [int.from_bytes(reply.get_value(row, 0)) for row in range(reply.ntuples)]

    def cost_us(self, band: Band) -> float:
        """Backend CPU a search, over at least a second."""
        backend, count, end = psutil.Process(self.db.info.backend_pid), 0, time.monotonic() + 1
        cpu_s = -sum(backend.cpu_times()[:2])
        while time.monotonic() < end:
            self.search(*band.cases[count % len(band.cases)][:2])
            count += 1
        return (cpu_s + sum(backend.cpu_times()[:2])) / count * 1e6

    @staticmethod
    def _check(reply):
        if reply.status == psycopg.pq.ExecStatus.FATAL_ERROR:
            raise RuntimeError(reply.get_error_message())
        return reply

    def __del__(self) -> None:
        self.db.close()


@click.command(help=__doc__)
@options
@click.option("--column", type=click.Choice(["vector", "halfvec"]), default="halfvec", show_default=True)
@click.option("--mode", "modes", type=click.Choice(list(CANDIDATES)), multiple=True, default=list(CANDIDATES))
@click.option("--port", default=28000, show_default=True)
@click.option(
    "--prefix",
    type=Path,
    default=Path(tempfile.gettempdir()) / "efface-postgres",
    help="Where PostgreSQL is, or is to be, installed.",
)
@click.option("--data", type=Path, help="Keep the database here. A later run with the same options only measures.")
def main(dim, chunks, seconds, runs, cores, column, modes, port, prefix, data):
    threadpoolctl.threadpool_limits(1)
    server_cores, client_cores = split_cores(cores)
    os.sched_setaffinity(0, client_cores)
    corpus = Corpus(dim, chunks)
    with tempfile.TemporaryDirectory(prefix="efface-postgres-") as scratch:
        data = (data or Path(scratch)).resolve()
        tuned = data / f"tuned-v1-{corpus.workload.chunks}-{dim}-{column}.json"
        if data.exists() and any(data.iterdir()) and not tuned.exists():
            raise click.UsageError(f"{data} holds something other than a finished database for these options")
        with running(prefix.resolve(), data, port, server_cores) as server:
            peer, bands = Peer(server, corpus, column, cores), corpus.bands()
            if not tuned.exists():
                tuned.write_text(json.dumps(peer.prepare(bands)))
            result = {"peer": "postgresql", "dim": dim, "chunks": corpus.workload.chunks, "column": column}
            result |= json.loads(tuned.read_text())
            for band, found in zip(bands, result["bands"], strict=True):
                band.effort = found["effort"]
            peer.warm()
            for mode in modes:
                measured = peer.measure(bands, mode, seconds, runs)
                result[mode] = {"per_cpu_s": statistics.median(run["per_cpu_s"] for run in measured), "runs": measured}
                click.echo(f"{mode}: {measured}", err=True)
    click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
