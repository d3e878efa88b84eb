"""Clients of the cluster and of a bucket, where a link is slow or lossy, or a clock is wrong."""

import contextlib
import http.client
import threading
import time
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.s3 import BucketStore
from efface.client import Client
from efface.client.worker import Worker
from efface.node.local import LocalCluster
from tests.known_bugs.marks import known_bug
from tests.set_up import need


@contextlib.contextmanager
def serving(answer):
    """Gives the URL of a server that passes each request's handler to `answer`."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            with contextlib.suppress(ConnectionError):
                answer(self)

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def reply(handler, status, body, within_s=0):
    handler.send_response(status)
    handler.send_header("Content-Length", str(len(body)))
    handler.send_header("Connection", "close")
    handler.end_headers()
    for at in range(0, len(body), 4):
        handler.wfile.write(body[at : at + 4])
        time.sleep(4 * within_s / len(body))


@known_bug("wrong_clock_shuts_out_bucket")
async def test_a_bucket_is_read_though_its_clock_is_twenty_minutes_from_the_nodes():
    async def read(skew_s):
        def answer(handler):
            now_s = time.time() + skew_s
            handler.date_time_string = lambda: BaseHTTPRequestHandler.date_time_string(handler, now_s)
            if abs(datetime.fromisoformat(handler.headers["x-amz-date"]).timestamp() - now_s) > 15 * 60:
                reply(handler, 403, b"<Error><Code>RequestTimeTooSkewed</Code></Error>")
            else:
                reply(handler, 404, b"<Error><Code>NoSuchKey</Code></Error>")

        with serving(answer) as url:
            environment = {"AWS_ENDPOINT_URL": url, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
            try:
                return await BucketStore("s3://efface/bundle", environment).get("head")
            except ArchiveError as error:
                return error

    need(await read(5 * 60) is None, "a read with a clock that is five minutes off")
    assert await read(20 * 60) is None


@known_bug("lossy_link_sets_sound_inputs_aside")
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
        assert not direct.jobs().set_aside
