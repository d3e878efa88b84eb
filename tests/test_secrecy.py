"""Nothing stops working when a key is zero, a nonce repeats, or a file or reply is left open to others.

So each has a check of its own here, and bugs that the check must catch.
"""

import asyncio
import contextlib
import itertools
import os
import urllib.error
import urllib.request
from collections import defaultdict
from types import SimpleNamespace
from unittest import mock

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from efface import Client
from efface.bundle import sealing
from efface.engine.storage import cipher
from efface.node.local import LocalCluster
from efface.snapshots import bundle, section
from efface.snapshots.format import content, keytree
from tests.simulation.faults import Faults
from tests.simulation.scenarios import TENANT, write
from tests.simulation.schedule import simulate
from tests.simulation.snapshots.test_snapshots import take
from tests.simulation.world import Shape
from tests.snapshots.living import QUICK, ticket
from tests.snapshots.test_archive import filled
from tests.snapshots.world import SECRET


def zeros(size=32):
    return bytes(size)


def constant(size=32):
    return bytes(range(size))


@contextlib.contextmanager
def sealings():
    """Everything that is encrypted meanwhile: by key, then by nonce, the set of plain texts."""
    seen = defaultdict(lambda: defaultdict(set))

    class Watched:
        def __init__(self, key):
            self._key, self._real, self.decrypt = key, AESGCM(key), AESGCM(key).decrypt

        def encrypt(self, nonce, plain, bound):
            seen[self._key][nonce].add(bytes(plain))
            return self._real.encrypt(nonce, plain, bound)

    with contextlib.ExitStack() as stack:
        for module in (sealing, content, cipher):
            stack.enter_context(mock.patch.object(module, "AESGCM", Watched))
        yield seen


def check_no_nonce_repeats(seen):
    assert all(len(texts) == 1 for by_nonce in seen.values() for texts in by_nonce.values()), "a nonce is used again"


def check_archives_share_no_key():
    async def keys_of_an_archive():
        with sealings() as seen:
            world = await filled()
            await world.erase("u0")
        check_no_nonce_repeats(seen)
        assert len(seen) > len(world.live), "rows share a key"
        return seen.keys() - {SECRET}

    assert not asyncio.run(keys_of_an_archive()) & asyncio.run(keys_of_an_archive()), "a key is not random"


ARCHIVE_BUGS = {
    "the rows' keys come from zero": (keytree, "secrets", SimpleNamespace(token_bytes=zeros)),
    "the rows' keys come from a constant": (keytree, "secrets", SimpleNamespace(token_bytes=constant)),
    "two rows have one key": (keytree.KeyTree, "_expander", lambda _: lambda keys: keys.repeat(2, axis=0)),
    "every other key and nonce is zero": (sealing, "secrets", SimpleNamespace(token_bytes=zeros)),
    "nonces are zero": (
        sealing,
        "secrets",
        SimpleNamespace(token_bytes=lambda size: os.urandom(size) if size == 32 else zeros(size)),
    ),
    "an index's key is fixed": (content, "new_key", constant),
    "a key file's key is fixed": (section, "new_key", constant),
    "a manifest's key is fixed": (bundle, "new_key", constant),
}


def test_archives_share_no_key_and_repeat_no_nonce():
    check_archives_share_no_key()


@pytest.mark.parametrize("bug", ARCHIVE_BUGS)
def test_it_is_caught_when(bug):
    with mock.patch.object(*ARCHIVE_BUGS[bug]), pytest.raises(AssertionError, match=r"nonce|key"):
        check_archives_share_no_key()


def test_no_two_starts_count_through_the_same_nonces():
    nonces = [nonce for _ in range(20) for nonce in itertools.islice(cipher.Cipher(constant()).nonces(), 100)]
    assert len(set(nonces)) == 2000


NONCE_BUGS = {
    "": None,
    "one nonce for all blocks": lambda _: itertools.repeat(constant(12)),
    "nonces that begin at zero with each start": lambda _: (number.to_bytes(12) for number in itertools.count()),
}


@pytest.mark.parametrize("bug", NONCE_BUGS)
def test_a_cluster_repeats_no_nonce_through_a_restart_a_purge_and_a_snapshot(bug):
    async def script(clients):
        with sealings() as seen:
            await clients.put_tenant(TENANT, 1)
            for _ in range(2):
                async with Faults(clients).down(clients.world.machines["n1"]):
                    await asyncio.sleep(0.5)
                await asyncio.sleep(5)
                records = [await write(clients) for _ in range(3)]
                await take(clients)
                await clients.wait_complete(await clients.erase(records[0]))
        check_no_nonce_repeats(seen)

    def plant():
        if bug:
            cipher.Cipher.nonces = NONCE_BUGS[bug]

    failure = simulate(0, script, Shape(shards=1), plant=plant).failure
    assert "a nonce is used again" in failure if bug else not failure


# A node's processes import this before anything else.
NODE_BUGS = """
import os
os.umask = lambda _: 0o022
from efface.server.http import responses
head = responses.head
responses.head = lambda *given, **named: head(*given, **named).replace(b"Cache-Control: no-store\\r\\n", b"")
"""


def left_open(folder):
    """The files that another user could read, and the paths whose replies a cache could keep."""
    umask = os.umask(0o022)
    try:
        with LocalCluster(folder, nodes=1, **QUICK) as cluster, Client(cluster.client_toml) as client:
            client.put_records("acme", [ticket("a", "a")])
            assert client.create_snapshot().state == "ready"
            token, cached = client.create_token("read").token, []
            for path in (
                "/",
                "/healthz",
                "/v1/tenants/acme/records/id-a-end",
                "/v1/tenants/acme/records/b",
                "/v1/audit",
            ):
                request = urllib.request.Request(cluster.urls[0] + path, headers={"Authorization": f"Bearer {token}"})
                try:
                    reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
                except urllib.error.HTTPError as refusal:
                    reply = refusal
                with reply:
                    cached += [path] * (reply.headers["Cache-Control"] != "no-store")
            cluster.stop()
            kept = (cluster.data(0), folder / "snapshots", folder / "recovery")
            return [path for top in kept for path in (top, *top.rglob("*")) if path.stat().st_mode & 0o077], cached
    finally:
        os.umask(umask)


def test_a_node_leaves_no_file_and_no_reply_open_to_others(tmp_path):
    assert left_open(tmp_path) == ([], [])


def test_it_is_caught_when_a_node_sets_no_umask_and_no_cache_control(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(NODE_BUGS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    files, cached = left_open(tmp_path / "cluster")
    assert files and len(cached) == 5
