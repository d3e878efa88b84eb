"""Where SQLite, etcd and Linux promise less than one would think."""

import asyncio
import gc
import os
import socket
import ssl
import subprocess
import sys
from types import SimpleNamespace

import apsw
import pytest
import uvloop

from efface.api import schemas as s
from efface.base.config import files, pki
from efface.base.config.layout import init_cluster
from efface.cluster.control import local_log
from efface.cluster.control.state import ClusterState
from efface.erasure.ledger_store import LedgerStore
from efface.node import logs
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape


@pytest.mark.parametrize(
    "checkpoint",
    [
        lambda db: local_log.LocalLog(db).checkpoint(ClusterState()),
        lambda db: LedgerStore(db, "c").checkpoint(b"", b""),
    ],
    ids=["log", "ledger"],
)
def test_a_checkpoint_leaves_no_page_to_be_read_from_the_unchecked_write_ahead_log(tmp_path, checkpoint):
    db = apsw.Connection(str(tmp_path / "a.db"))
    db.execute("PRAGMA journal_mode = wal; CREATE TABLE kept (word); INSERT INTO kept VALUES ('needle')").fetchall()
    checkpoint(db)
    assert b"needle" in (tmp_path / "a.db").read_bytes()


def test_with_one_etcd_member_an_acknowledged_tombstone_is_synced_by_the_node_itself():
    async def script(clients):
        world = clients.world
        [erasure] = (await world.ask("erase", "t", s.Erase([s.Target(subject="u")]))).erasures
        synced = apsw.Connection(":memory:")
        synced.deserialize("main", world.machines["n1"].databases.images()[local_log.DATABASE][0])
        assert local_log.Tombstones(synced).among([bytes.fromhex(erasure.id)], 1 << 62)

    assert simulate(1, script, Shape(nodes=1, shards=1)).failure is None


def test_nodes_insist_on_tls_1_3_but_can_dial_an_etcd_that_lacks_it(tmp_path):
    [config] = init_cluster(tmp_path, ["127.0.0.1:7700"])
    assert pki.peer_context(config.folder, server=True).minimum_version == ssl.TLSVersion.TLSv1_3
    assert pki.peer_context(config.folder, server=False).minimum_version == ssl.TLSVersion.TLSv1_2


def test_the_name_of_a_key_file_is_synced_after_its_rename(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append((os.fstat(fd).st_ino, os.listdir(tmp_path))))
    files.write_file(tmp_path / "recovery.key", b"key", secret=True)
    assert synced[-1] == (tmp_path.stat().st_ino, ["recovery.key"])


def test_a_tls_write_to_a_connection_that_was_given_up_is_not_logged(caplog):
    async def write_when_closed():
        ours, theirs = socket.socketpair()
        with theirs:
            _, writer = await asyncio.open_connection(sock=ours)
            writer.close()
            await writer.wait_closed()
        with pytest.raises(RuntimeError) as raised:
            writer.write(b"late")
        return raised.value

    transport = SimpleNamespace(is_closing=lambda: False)  # as uvloop leaves that of a cancelled dial
    for logged, error in enumerate([uvloop.run(write_when_closed()), RuntimeError("another")]):
        logs.log_loop_error(
            None, {"message": "Fatal error on SSL protocol", "exception": error, "transport": transport}
        )
        assert len(caplog.records) == logged


@pytest.mark.parametrize("turns", range(6))
def test_a_cancelled_dial_whose_peer_hangs_up_is_not_logged(caplog, turns):
    async def dial(listener):
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(logs.log_loop_error)
        dialling = loop.create_task(loop.create_connection(asyncio.Protocol, *listener.getsockname(), ssl=True))
        await asyncio.sleep(0)
        with listener.accept()[0] as peer:
            peer.shutdown(socket.SHUT_WR)
            for _ in range(turns):
                await asyncio.sleep(0)
            dialling.cancel()
            await asyncio.gather(dialling, return_exceptions=True)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        uvloop.run(dial(listener))
    gc.collect()
    assert not caplog.records


def test_a_reset_that_was_raised_outside_the_loop_and_never_awaited_is_logged(caplog):
    with pytest.raises(ConnectionResetError) as raised:
        raise ConnectionResetError
    logs.log_loop_error(None, {"message": "Future exception was never retrieved", "exception": raised.value})
    assert len(caplog.records) == 1


FAILED_ACCEPT = """
import asyncio, os, socket, sys
from efface.node import child

async def main():
    def accept():
        tried.set()
        raise {error}

    tried, listener = asyncio.Event(), socket.create_server(("127.0.0.1", 0))
    await asyncio.get_running_loop().create_server(accept, sock=listener)
    with socket.create_connection(listener.getsockname()):
        await tried.wait()

sys.exit(os.waitstatus_to_exitcode(os.waitpid(child.fork("n1", "store0", main), 0)[1]))
"""


@pytest.mark.parametrize(("error", "status"), [("MemoryError", 1), ("ValueError", 0)])
def test_a_process_ends_if_it_lacks_the_memory_to_accept_a_connection(error, status):
    ran = subprocess.run([sys.executable, "-c", FAILED_ACCEPT.format(error=error)], capture_output=True, text=True)
    assert ran.returncode == status and f'"type": "{error}"' in ran.stderr and "KeyError" not in ran.stderr


def test_a_node_reports_when_its_certificate_expires(cluster):
    metrics = cluster._get(0, "/metrics").decode().splitlines()
    assert f"efface_tls_expiry_timestamp_seconds {pki.expiry(cluster.configs[0].folder).timestamp():.0f}" in metrics
