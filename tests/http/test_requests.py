"""Wrong requests are refused with their cause, before the service hears of them; odd but valid ones arrive intact."""

from urllib.parse import quote

import pytest

from efface.api import limits
from tests.http.wire import request


def record(**fields):
    return "records", {"records": [{"id": "r", "subjects": ["u"], "chunks": [{"text": "x"}]} | fields]}


def artifact(**fields):
    return "artifacts", {"artifacts": [{"id": "a", "kind": "summary", "parents": [{"record": "r"}]} | fields]}


def targets(*targets):
    return "erasures", {"targets": targets}


def nested(depth):
    return b'{"text": "x", "filter": {"meta": {"a": %b%b}}}' % (b"[" * depth, b"]" * depth)


WRONG_BODIES = [
    (("search", b"{not json"), "JSON"),
    (("search", b'{"text": "\\ud800"}'), "JSON"),
    (("search", b'{"text": "\\ud800 alone"}'), "surrogate"),
    (("search", b'{"text": "\xff"}'), "UTF-8"),
    (("search", b'{"vector": [NaN]}'), "JSON"),
    (("search", b'{"vector": [1e999]}'), "range"),
    (("search", nested(100_000)), "nested"),
    (("search", nested(limits.META_DEPTH)), "nested"),
    (("search", {"k": 3}), "`vector`"),
    (("search", {"vector": "not base64!"}), "base64"),
    (("search", {"text": "x", "filter": {"subjects": "u"}}), "unknown field `subjects`"),
    (("search", {"text": "x", "kinds": []}), "kinds"),
    (record(id=""), "id"),
    (record(id="é" * 257), "512 bytes"),
    (record(subjects=[]), "subjects"),
    (record(subjects=["é" * 257]), "512 bytes"),
    (record(meta={"n": 2**64}), "64 bits"),
    (record(if_version=-1), "if_version"),
    (artifact(), "needs `text`"),
    (artifact(text="x", kind="chunk"), '"chunk"'),
    (artifact(recipe="embed"), '"embed"'),
    (artifact(text="x", parents=[]), "parents"),
    (artifact(text="x", parents=[{"artifact": "b"}]), "`version`"),
    (artifact(text="x", parents=[{"artifact": "b", "version": 1, "record": "r"}]), "exactly one"),
    (targets(), "targets"),
    (targets({"subject": "u"}, {}), "targets[1]"),
    (targets({"subject": ""}), "subject"),
    (targets({"subject": None}), "exactly one"),
    (targets({"everything": False}), "only be true"),
    (targets({"subject": "u", "everything": False}), "only be true"),
    (targets({"subject": "u", "record": "r"}), "exactly one"),
    (targets({"subjet": "u", "everything": True}), "subjet"),
    (("erasures?dry_run=1", {"targets": [{"subject": "u"}]}), "no query"),
]

WRONG_URLS = [
    ("/v1/tenants/t/records/%zz", 400),
    ("/v1/tenants/t/records/%ff", 400),
    ("/v1/tenants/t/records/%ED%A0%80", 400),
    ("/v1/tenants/t/records/a#b", 400),
    ("/v1/tenants/t/records/a#", 400),
    ("/v1/tenants/t/records/" + "x" * 513, 400),
    ("/v1/tenants//records/r", 400),
    ("/v1/tenants/t/records/a/b", 404),
    ("/v1/tenants/t/lineage", 400),
    ("/v1/tenants/t/lineage?subject=a&record=b", 400),
    ("/v1/tenants/t/lineage?subject=a&subject=b", 400),
    ("/v1/tenants/t/suggest?k=many", 400),
    ("/v1/erasures?state=done", 400),
    ("/v1/erasures?tennant=t", 400),
    ("/v1/tenants/t/search", 405),
    ("/console/../__init__.py", 404),
]


@pytest.mark.parametrize(("call", "cause"), WRONG_BODIES, ids=[cause for _, cause in WRONG_BODIES])
async def test_a_wrong_body(site, call, cause):
    reply = await site.ask(request("POST", f"/v1/tenants/t/{call[0]}", call[1]))
    assert reply.status == 400
    assert cause in reply.error["message"]
    assert site.service.calls == []


@pytest.mark.parametrize(("url", "status"), WRONG_URLS, ids=[url[:50] for url, _ in WRONG_URLS])
async def test_a_wrong_url(site, url, status):
    assert (await site.ask(request("GET", url))).status == status
    assert site.service.calls == []


@pytest.mark.parametrize("name", ["a/b", "a%2Fb", "a+b c", "..", "{}", "search", "顧客?x=1#y", "\0\r\n", "é" * 256])
async def test_ids_arrive_byte_for_byte(site, name):
    escaped = quote(name, safe="")
    await site.ask(request("GET", f"/v1/tenants/{escaped}/records/{escaped}"))
    await site.ask(request("GET", f"/v1/tenants/t/lineage?subject={escaped}"))
    got, lineage = site.service.calls
    assert (got[:3], lineage[2].subject) == (("get_record", name, name), name)


async def test_a_query_reads_like_a_form(site):
    await site.ask(request("GET", "/v1/erasures?tenant=a+b&cursor=&limit=7"))
    query = site.service.calls[0][2]
    assert (query.tenant, query.state, query.cursor, query.limit) == ("a b", None, None, 7)


@pytest.mark.parametrize("query", ["reference=", "reference=+", "tenant=", "state=", "refrence", "refrence=", "tenant"])
async def test_an_empty_or_mistyped_parameter_never_lists_everything(site, query):
    reply = await site.ask(request("GET", f"/v1/erasures?{query}"))
    assert (reply.status, site.service.calls) == (400, [])


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("erasures", b'{"targets": [{"subject": "p1", "subject": "p2"}]}'),
        ("erasures", b'{"targets": [{"subject": "p1"}], "t\\u0061rgets": [{"subject": "p2"}]}'),
        ("lineage", b'{"targets": [{"record": "r1", "record": "r2"}]}'),
        ("records", b'{"records": [{"id": "T-1", "subjects": ["p1"], "subjects": ["p2"]}]}'),
        (
            "artifacts",
            b'{"artifacts": [{"id": "s", "kind": "k", "text": "", "parents": [{"record": "a", "record": "b"}]}]}',
        ),
    ],
)
async def test_a_key_that_is_given_twice_is_refused(site, path, body):
    reply = await site.ask(request("POST", f"/v1/tenants/t/{path}", body))
    assert (reply.status, reply.error["code"], site.service.calls) == (400, "repeated_key", [])


@pytest.mark.parametrize(
    "narrowing", [None, {}, {"subject": None}, {"subject": ""}, {"meta": None}, {"meta": {}}, {"subjects": "u"}]
)
async def test_a_null_empty_or_mistyped_filter_never_searches_everything(site, narrowing):
    reply = await site.ask(request("POST", "/v1/tenants/t/search", {"text": "x", "filter": narrowing}))
    assert (reply.status, site.service.calls) == (400, [])


async def test_a_reference_with_an_address_is_refused(site):
    body = {"targets": [{"subject": "u"}], "reference": "mail from ada@example.com"}
    reply = await site.ask(request("POST", "/v1/tenants/t/erasures", body))
    assert (reply.status, site.service.calls) == (400, [])
    assert "e-mail address" in reply.error["message"]


async def test_a_tenant_may_be_named_in_the_query(site):
    await site.ask(request("GET", "/v1/tenants/-/suggest?prefix=a&tenant=a%2F..%2Fb+c"))
    await site.ask(request("GET", "/v1/tenants/-"))
    assert [call[1] for call in site.service.calls] == ["a/../b c", "-"]
    assert (await site.ask(request("GET", "/v1/tenants/-?tenant=a&tenant=b"))).status == 400
    assert (await site.ask(request("GET", "/v1/tenants/a?tenant=b"))).status == 400


async def test_a_compressed_body_is_named_as_the_cause(site):
    reply = await site.ask(request("POST", "/v1/tenants/t/search", b"\x1f\x8b", headers=["Content-Encoding: gzip"]))
    assert (reply.status, reply.error["code"]) == (415, "unsupported_encoding")


async def test_a_node_name_cannot_end_in_a_line_break(site):
    reply = await site.ask(request("POST", "/v1/cluster/nodes", {"name": "n4\n", "host": "host", "port": 7400}))
    assert (reply.status, site.service.calls) == (400, [])
    assert "line break" in reply.error["message"]
