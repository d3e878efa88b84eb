"""Publishers and erasures go on while the purger, the store's server and nodes are killed, and the store is restored.

Each store is read by its own client. A person, her one record and its one row have the same name.
"""

import contextlib
import random
import secrets
import shutil
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import psycopg
import pytest
import valkey
from opensearchpy import OpenSearch, OpenSearchException, helpers

from efface.base.errors import Unavailable
from efface.client import Client, Record
from efface.node.local import LocalCluster
from efface.outside import Fields, StoreError
from efface.outside.valkey import ValkeyCache
from tests.outside import servers
from tests.outside.journeys import Operator
from tests.snapshots.living import QUICK, until

FAILURES = Unavailable, StoreError, psycopg.Error, valkey.ValkeyError, OpenSearchException


class Application(NamedTuple):
    server: servers.Server
    data: Path
    where: tuple[str, ...]
    write: Callable[[dict, list[str]], object]
    read: Callable[[], dict[str, str]]  # each row's text, by its name


@contextlib.contextmanager
def table(_tenant):
    def ask(query, *values):
        with psycopg.connect(server.url) as db:
            found = db.execute(query, values)
            return found.description and dict(found.fetchall())

    with servers.postgres() as server:
        ask("CREATE TABLE notes (name text PRIMARY KEY, text text)")
        yield Application(
            server,
            server.folder,
            ("--postgres", server.url, "--table", "notes"),
            lambda row, keys: ask("INSERT INTO notes VALUES (%s, %s, %s)", *row.values(), keys),
            lambda: ask("SELECT name, text FROM notes"),
        )


@contextlib.contextmanager
def cache(tenant):
    fields = Fields(tenant=tenant, record="name", subjects=("name",))
    with (
        servers.valkey_server("--appendonly", "yes", "--appendfsync", "always") as server,
        valkey.Valkey.from_url(server.url, decode_responses=True) as db,
        contextlib.closing(ValkeyCache(server.url, "notes:", fields)) as own,
    ):
        yield Application(
            server,
            server.folder / "appendonlydir",
            ("--valkey", server.url, "--prefix", "notes:"),
            lambda row, keys: own.put(row["name"], row, keys),
            lambda: dict(db.hmget(name, "name", "text") for name in db.keys("notes:*")),
        )


@contextlib.contextmanager
def index(_tenant):
    def read():
        db.indices.refresh(index="notes")
        return {hit["_id"]: hit["_source"]["text"] for hit in helpers.scan(db, index="notes")}

    with servers.opensearch() as server, OpenSearch(server.url, timeout=120) as db:
        db.indices.create(index="notes", body={"mappings": {"properties": {"name": {"type": "keyword"}}}})
        yield Application(
            server,
            server.folder / "data",
            ("--opensearch", server.url, "--index", "notes"),
            lambda row, keys: db.index(index="notes", id=row["name"], body=row | {"efface_keys": keys}),
            read,
        )


class Storm:
    def __init__(self, nodes, operator, application):
        self._nodes, self._client, self._tenant, self._app = nodes, operator.client, operator.name, application
        self._lock, self._restores, self.ended = threading.Lock(), 0, threading.Event()
        self._stored, self._backed_up, self._erased, self._open = set(), set(), set(), {}
        self.purger = self._start_purger()

    def _start_purger(self):
        return subprocess.Popen([sys.executable, "-m", "efface", "custodian", "run", self._tenant, "--every", "0.1"])

    def publish(self, has_keys):
        while not self.ended.wait(0.02):
            with contextlib.suppress(*FAILURES):
                self._publish(f"n{secrets.token_hex(6)}", has_keys)

    def _publish(self, name, has_keys):
        restores, records = self._restores, [Record(name, [name], register=True)]

        def write(keys):
            self._app.write({"name": name, "text": f"by {name}"}, keys)

        if has_keys:
            assert self._client.publish(self._tenant, records, write=write, delete=pytest.fail)
        else:
            write([])
        with self._lock:
            if restores == self._restores:
                self._stored.add(name)

    def _living(self):
        with self._lock:
            return self._stored - self._erased

    def erase(self):
        """One of the people is in the backup, if there is one."""
        until(lambda: len(self._living()) > 30)
        for among in self._living(), (self._backed_up - self._erased) or self._living():
            self._erased.add(name := random.choice(sorted(among)))
            [self._open[name]] = self._client.erase(self._tenant, name).ids

    def check(self):
        """The last erasure came after the last fault, so its certificate speaks for all."""
        for erasure in reversed(self._open.values()):
            until(lambda erasure=erasure: self._client.erasure(erasure).state == "complete", 180)
            living, rows = self._living(), self._app.read()
            assert not self._erased & rows.keys()
            assert not {name for name in living if rows.get(name) != f"by {name}"}
        self._open.clear()

    def kill_purger(self):
        assert self.purger.poll() is None
        self.purger.kill()
        self.purger.wait()
        self.purger = self._start_purger()

    def kill_node(self):
        self._nodes.kill(node := random.randrange(3))
        self._nodes.start(node)

    def kill_server_and_back_up(self):
        self._backed_up = self._living()
        self._app.server.process.kill()
        subprocess.run(["cp", "-a", self._app.data, self._app.data.with_name("backup")], check=True)
        self._app.server.process.start()

    def restore(self):
        self._app.server.process.kill()
        shutil.rmtree(self._app.data)
        self._app.data.with_name("backup").rename(self._app.data)
        with self._lock:
            self._stored, self._restores = set(self._backed_up), self._restores + 1
        self._app.server.process.start()


@pytest.mark.parametrize("store", [table, cache, index])
def test_each_certificate_finds_the_erased_rows_gone_and_all_others_whole(store, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with LocalCluster(tmp_path / "cluster", **QUICK) as nodes, Client(nodes.client_toml) as client:
        nodes.wait_healthy()
        client.put_tenant((operator := Operator(nodes, client)).name)
        with store(operator.name) as application, ThreadPoolExecutor() as threads:
            operator.add(*application.where, "--record", "name", "--subject", "name", "--yes")
            storm = Storm(nodes, operator, application)
            publishers = [threads.submit(storm.publish, has_keys) for has_keys in (True, True, False)]
            try:
                for fault in storm.kill_purger, storm.kill_server_and_back_up, storm.kill_node, storm.restore:
                    storm.erase()
                    fault()
                    storm.erase()
                    storm.check()
            finally:
                storm.ended.set()
                storm.purger.kill()
                storm.purger.wait()
            for publisher in publishers:
                publisher.result()
