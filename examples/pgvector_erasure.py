"""From an existing pgvector table to a certified erasure. The cluster holds only lineage, and PostgreSQL the content.

    pip install ".[postgres]"
    python examples/pgvector_erasure.py postgresql://USER@HOST/DATABASE

It starts a throw-away cluster, and works in a schema of its own, which it drops at the end.
"""

import json
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg

from efface.client import Client, Record
from efface.node.local import LocalCluster

TENANT = "acme"
EXISTING_TABLE = """
CREATE TABLE chunks (id bigserial PRIMARY KEY, ticket text, requester text, body text, embedding vector(3));
CREATE INDEX ON chunks USING hnsw (embedding vector_cosine_ops);
INSERT INTO chunks (ticket, requester, body, embedding) VALUES
    ('T-1', 'ada@example.com', 'I was charged twice.', '[1, 0, 0]'),
    ('T-1', 'ada@example.com', 'My card ends in 4242.', '[1, 0.1, 0]'),
    ('T-2', 'bob@example.com', 'The invoice is missing.', '[1, 0.5, 0]'),
    ('T-3', 'cy@example.com', 'The parcel arrived broken.', '[0, 0, 1]')
"""
INSERT = "INSERT INTO chunks (ticket, requester, body, embedding, efface_keys) VALUES (%s, %s, %s, %s, %s)"
NEAREST = "SELECT body, efface_keys, requester FROM chunks ORDER BY embedding <=> '[1, 0, 0]' LIMIT %s"


def run(db: psycopg.Connection, url: str, table: str, client: Client, folder: Path) -> None:
    def efface(*arguments: object) -> list[str]:
        sys.stdout.flush()
        return [sys.executable, "-m", "efface", *map(str, arguments)]

    def write(ticket: str, requester: str, body: str, embedding: str) -> None:
        is_stored = client.publish(
            TENANT,
            [Record(ticket, [requester], register=True)],
            write=lambda keys: db.execute(INSERT, [ticket, requester, body, embedding, keys]),
            delete=lambda: db.execute("DELETE FROM chunks WHERE ticket = %s", [ticket]),
        )
        print(f"{ticket} is {'stored' if is_stored else 'refused'}")

    def search() -> None:
        rows = client.allowed(
            TENANT,
            lambda count: db.execute(NEAREST, [count]),
            keys=lambda row: row[1],
            subjects=lambda row: [row[2]],
            k=2,
        )
        print("nearest:", " | ".join(body for body, *_ in rows))

    take_over = [
        "--postgres",
        url,
        "--table",
        table,
        "--tenant",
        TENANT,
        "--record",
        "ticket",
        "--subject",
        "requester",
    ]
    subprocess.run(efface("custodian", "add", "tickets-db", *take_over, "--yes"), cwd=folder, check=True)
    write("T-4", "dee@example.com", "Please refund the fee.", "[1, 0.3, 0]")
    search()

    erasing = client.erase(TENANT, "ada@example.com", reference="CASE-1")
    print("\nerased ada@example.com")
    search()
    write("T-5", "ada@example.com", "A late event.", "[1, 0, 0]")

    with subprocess.Popen(efface("custodian", "run", "tickets-db", "--physical"), cwd=folder) as purger:
        try:
            (erasure,) = erasing.wait(timeout_s=120)
        finally:
            purger.terminate()
    print("left in the table:", *(ticket for (ticket,) in db.execute("SELECT ticket FROM chunks ORDER BY id")))
    (folder / "certificate.json").write_text(json.dumps(client.certificate(erasure.id)))
    subprocess.run(efface("verify", "certificate.json", "--key", "cluster.pub"), cwd=folder, check=True)


def main(url: str) -> None:
    schema = f"efface_example_{secrets.token_hex(4)}"
    with psycopg.connect(url, autocommit=True) as db, tempfile.TemporaryDirectory() as temporary:
        db.execute(f"CREATE EXTENSION IF NOT EXISTS vector; CREATE SCHEMA {schema}; SET search_path = {schema}, public")
        try:
            db.execute(EXISTING_TABLE)
            cluster = LocalCluster(folder := Path(temporary) / "cluster", nodes=1, purge_interval_s=1)
            with cluster, Client(cluster.client_toml) as client:
                run(db, url, f"{schema}.chunks", client, folder)
        finally:
            db.execute(f"DROP SCHEMA {schema} CASCADE")


if __name__ == "__main__":
    main(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__)
