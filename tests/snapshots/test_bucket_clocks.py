"""A bucket's clock is far from the nodes'."""

import time
from datetime import datetime

import pytest

from efface.bundle.stores.objects import ArchiveError, Times
from efface.bundle.stores.s3 import BucketStore
from tests.answering import reply, serving


class Clock:
    """Of an empty bucket, which refuses a request whose time is 15 minutes off."""

    ahead_s = 0

    def answer(self, handler):
        now_s = time.time() + self.ahead_s
        handler.date_time_string = lambda: type(handler).date_time_string(handler, now_s)
        if abs(datetime.fromisoformat(handler.headers["x-amz-date"]).timestamp() - now_s) > 15 * 60:
            reply(handler, 403, b"<Error><Code>RequestTimeTooSkewed</Code></Error>" * (handler.command != "HEAD"))
        elif "list-type" in handler.path:
            reply(handler, 200, b"<ListBucketResult></ListBucketResult>")
        elif "forbidden" in handler.path:
            reply(handler, 403, b"<Error><Code>AccessDenied</Code></Error>")
        else:
            reply(handler, 404, b"<Error><Code>NoSuchKey</Code></Error>" * (handler.command != "HEAD"))


@pytest.fixture
def clock():
    return Clock()


@pytest.fixture
def connect(clock):
    with serving(clock.answer) as url:
        environment = {"AWS_ENDPOINT_URL": url, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
        yield lambda: BucketStore("s3://efface/bundle", environment)


@pytest.mark.parametrize("minutes", [5, 20, -20])
async def test_a_bucket_is_read_though_its_clock_is_twenty_minutes_from_the_nodes(clock, connect, minutes):
    clock.ahead_s = 60 * minutes
    assert await connect().get("head") is None
    assert await connect().names("keys") == []
    assert await connect().times("head") == Times()
    with pytest.raises(ArchiveError):
        await connect().get("forbidden")


async def test_a_store_follows_each_step_of_the_clock_and_dates_a_tail_by_it(clock, connect):
    store = connect()
    for clock.ahead_s in 1200, -86_400, 0:
        assert await store.get("head") is None
        assert abs((await store.identity()).at_ns / 1e9 - time.time() - clock.ahead_s) < 60
