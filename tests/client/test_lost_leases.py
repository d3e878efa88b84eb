"""A worker whose link loses the replies to its lease calls."""

import contextlib
import http.client
import time

from efface.client import Client
from efface.client.worker import Worker
from efface.node.local import LocalCluster
from tests.answering import reply, serving
from tests.set_up import need


def test_a_sound_input_is_not_set_aside_for_leases_that_never_reached_the_worker(tmp_path):
    def forward(handler):
        body = handler.rfile.read(int(handler.headers["Content-Length"] or 0))
        with contextlib.closing(http.client.HTTPConnection(nodes.urls[0].removeprefix("http://"))) as node:
            node.request(handler.command, handler.path, body, dict(handler.headers))
            answer = (response := node.getresponse()).read()
        if b"unlucky" in answer and len(lost) < 8:
            lost.append(answer)
        else:
            reply(handler, response.status, answer)

    lost = []
    with (
        LocalCluster(tmp_path, 1, builtin_workers=False, workers=1, stores=1) as nodes,
        serving(forward) as url,
        Client(nodes.client_toml) as direct,
        Client(nodes.client_toml, urls=[url]) as lossy,
    ):
        direct.put_records("t", [{"id": "r", "subjects": ["ada"], "chunks": [{"text": "unlucky"}]}])
        (worker := Worker(lossy, lease_s=1)).embed(lambda texts: [[1.0, 0.0]] * len(texts))
        deadline_s = time.monotonic() + 120
        while direct.jobs().waiting:
            need(time.monotonic() < deadline_s, "the job to be done or set aside")
            worker.drain()
            time.sleep(0.05)
        assert not direct.jobs().set_aside and len(lost) == 8
