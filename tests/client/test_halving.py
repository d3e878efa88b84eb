"""A batch is halved for a proxy even after a try of the whole, and nothing of it is stored twice or denied."""

import pytest

from efface.client import PartlyRefused
from tests.client.test_failover import problem, records, stored

TOO_LARGE, CHECKED = (413, "too large"), (200, {"results": []})


@pytest.fixture
def behind_proxies(node, connect):
    def start(first, later):
        """A client of two nodes, and its writes. Whichever node gets the first of them answers it with `first`."""
        writes = []

        def answer(request):
            if request.method == "GET":
                return problem(404)
            if request.body.get("check"):
                return CHECKED
            writes.append(request.body)
            return first if len(writes) == 1 else later(request)

        return connect(urls=[node(answer).url, node(answer).url], token="t"), writes

    return start


def one_at_a_time(request):
    return TOO_LARGE if len(request.body["records"]) > 1 else stored(request)


def ids(writes):
    return ["".join(record["id"] for record in write["records"]) for write in writes]


def test_halves_that_follow_a_try_of_unknown_fate_keep_its_seen(behind_proxies):
    client, writes = behind_proxies((504, "timed out"), one_at_a_time)
    assert [each.id for each in client.put_records("t", records("a", "b")) if each.status == "stored"] == ["a", "b"]
    assert ids(writes) == ["ab", "ab", "a", "b"]
    assert len({write["seen"] for write in writes}) == 1


def test_one_item_that_is_too_large_may_have_passed_another_proxy(behind_proxies):
    client, _ = behind_proxies((504, "timed out"), lambda _: TOO_LARGE)
    with pytest.raises(PartlyRefused, match="a proxy refuses one item"):
        client.put_records("t", records("a"))


def test_only_what_is_left_of_a_batch_is_halved(behind_proxies):
    results = [{"id": name, "status": "stored" if name == "a" else "unavailable"} for name in "abc"]
    client, writes = behind_proxies((200, {"results": results}), one_at_a_time)
    assert [each.status for each in client.put_records("t", records(*"abc"))] == ["stored"] * 3
    assert ids(writes) == ["abc", "bc", "b", "c"]


def test_a_refusal_within_a_first_half_that_was_halved_again_is_partial(behind_proxies):
    client, writes = behind_proxies(
        TOO_LARGE, lambda request: problem(400) if ids([request.body]) == ["b"] else one_at_a_time(request)
    )
    with pytest.raises(PartlyRefused):
        client.put_records("t", records(*"abcd"))
    assert ids(writes) == ["abcd", "ab", "a", "b"]
