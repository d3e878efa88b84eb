"""A serving process reads a tail on its own disk by itself, and so meets a claim before its next answer."""

import asyncio
import json
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest
from msgspec.structs import replace

from efface import Client
from efface.bundle.claims import ClaimReader
from efface.bundle.stores import threads
from efface.bundle.stores.places import open_store
from efface.bundle.succession import _change
from efface.bundle.tail import Bundle
from efface.node.local import LocalCluster


def test_the_first_search_after_a_claim_is_refused(tmp_path):
    def status():
        headers = {"Authorization": f"Bearer {cluster.token}"}
        connection.request("POST", "/v1/tenants/shop/search", json.dumps({"text": "a"}), headers)
        (reply := connection.getresponse()).read()
        return reply.status

    with LocalCluster(tmp_path / "cluster", 1) as cluster, Client(cluster.client_toml) as client:
        client.put_records("shop", [{"id": "r", "subjects": ["ada"], "chunks": [{"text": "a"}]}])
        place, reader = (config := cluster.configs[0]).settings.bundle_path, ClaimReader(config, open_store)
        bundle = Bundle.of(config, open_store(place))
        origin = asyncio.run(bundle.require()).origin
        with closing(HTTPConnection(config.me.host, config.me.port)) as connection:
            assert (status(), reader.peek(place, origin), reader.peek(place, "another")) == (200, 0, None)
            asyncio.run(_change(bundle, lambda tail: replace(tail, generation=1, writer="")))
            assert (status(), reader.peek(place, origin)) == (503, 1)


@pytest.mark.parametrize(
    ("folder", "is_own"), [("/efface/a", True), ("/efface/nfs/a", False), ("/efface/nfs/tmp/a", False), ("a", False)]
)
def test_nothing_on_or_under_a_network_mount_is_peeked_at(monkeypatch, folder, is_own):
    kinds = {"/": "ext4", "/efface/nfs": "nfs4", "/efface/nfs/tmp": "tmpfs"}
    listed = "".join(f"1 1 0:1 / {point} rw shared:1 - {kind} none rw\n" for point, kind in kinds.items())
    monkeypatch.setattr(threads, "mounts", listed.encode)
    assert threads.is_on_own_disk(Path(folder)) == is_own
