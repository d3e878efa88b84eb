"""An empty store of each kind on a running server, with the way in which an application writes to it."""

import contextlib
import secrets
from unittest import mock

import psycopg
import valkey
from opensearchpy import OpenSearch

from efface.outside import opensearch, postgres
from efface.outside import valkey as cache
from efface.outside.conformance import FIELDS, Rig
from tests.outside.servers import closed_port

PAGE_ROWS = 20
PREFIX, INDEX = "answer[1]*:", "tickets"
OLD_NOTE = '{"sweep":null,"cursor":null,"checked_s":1.0,"serial":2}'  # as a purger of 0.2.0 left it
HISTORY = """
CREATE TABLE history (old jsonb);
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql
AS 'BEGIN INSERT INTO history VALUES (to_jsonb(OLD)); RETURN NULL; END';
CREATE TRIGGER keep_history AFTER UPDATE OR DELETE ON chunks FOR EACH ROW EXECUTE FUNCTION keep()
"""


@contextlib.contextmanager
def _rig(module, make, url, scheme, put):
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(module, "PAGE_ROWS", PAGE_ROWS))
        nowhere = f"{scheme}://127.0.0.1:{stack.enter_context(closed_port())}"

        def opener(address):
            return lambda fields: stack.enter_context(contextlib.closing(make(address, fields)))

        yield Rig(opener(url), put, opener(nowhere), PAGE_ROWS)


@contextlib.contextmanager
def new_database(server, name=None):
    """Gives its URL and a connection."""
    name = name or f"db{secrets.token_hex(4)}"
    with psycopg.connect(server.url, autocommit=True) as db:
        db.execute(f"CREATE DATABASE {name}")
    with psycopg.connect(url := server.url.removesuffix("postgres") + name, autocommit=True) as db:
        db.execute("CREATE EXTENSION vector")
        yield url, db


def table_rig(url, db):
    db.execute("""
        CREATE TABLE chunks (
            name text, part int DEFAULT 0, tenant text, ticket text, people text[], revision bigint, body text,
            embedding vector(3) DEFAULT ARRAY[random(), random(), random()], PRIMARY KEY (name, part)
        );
        CREATE INDEX ON chunks USING hnsw (embedding vector_cosine_ops)
    """)

    def put(entries):
        for name, entry in entries.items():
            query = f"INSERT INTO chunks (name, {', '.join(entry)}) VALUES (%s{', %s' * len(entry)})"
            changes = ", ".join(f"{column} = excluded.{column}" for column in entry)
            db.execute(f"{query} ON CONFLICT (name, part) DO UPDATE SET {changes}", [name, *entry.values()])

    return _rig(postgres, lambda at, fields: postgres.PostgresTable(at, "chunks", fields), url, "postgresql", put)


@contextlib.contextmanager
def cache_rig(server):
    with (
        valkey.Valkey.from_url(server.url) as db,
        contextlib.closing(cache.ValkeyCache(server.url, PREFIX, FIELDS)) as own,
    ):
        db.flushall()
        db.set("another application's", "key")

        def put(entries):
            for name, entry in entries.items():
                own.put(name, entry, entry.get(FIELDS.keys, ()))

        with _rig(cache, lambda at, fields: cache.ValkeyCache(at, PREFIX, fields), server.url, "valkey", put) as rig:
            yield rig
        assert db.get("another application's")


@contextlib.contextmanager
def index_rig(server):
    with OpenSearch(server.url, timeout=120) as db:
        properties = {"tenant": {"type": "text"}, "revision": {"type": "long"}}
        properties |= {field: {"type": "keyword"} for field in ("ticket", "people")}
        settings = {"number_of_shards": 2, "refresh_interval": -1, "translog.durability": "async"}
        db.indices.create(index=INDEX, body={"settings": settings, "mappings": {"properties": properties}})

        def put(entries):
            lines = [line for id_, entry in entries.items() for line in ({"index": {"_id": id_}}, entry)]
            assert not db.bulk(index=INDEX, body=lines)["errors"]

        def make(at, fields):
            return opensearch.OpenSearchIndex(at, INDEX, fields)

        with _rig(opensearch, make, server.url, "http", put) as rig:
            yield rig
        db.indices.delete(index=INDEX)
