"""Clients of the cluster and of a bucket, where a link is slow or lossy, or a clock is wrong."""

import time
from datetime import datetime
from http.server import BaseHTTPRequestHandler

from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.s3 import BucketStore
from tests.answering import reply, serving
from tests.known_bugs.marks import known_bug
from tests.set_up import need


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
