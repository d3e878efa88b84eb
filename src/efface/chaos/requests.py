"""The calls of the public API that the run makes, each encoded once so that it is cheap to repeat."""

from typing import Any, NamedTuple
from urllib.parse import quote

import msgspec

from efface.api.schemas import LAST_WINS
from efface.chaos import canaries

Json = dict[str, Any]


class Request(NamedTuple):
    op: str
    tenant: str
    about: str
    body: bytes
    head: bytes
    token: str | None


def call(
    op: str, line: str, body: Json | None = None, tenant: str = "", about: str = "", token: str | None = None
) -> Request:
    """`line` is the method and the path. Without a `token`, the admin's is used."""
    encoded = b"" if body is None else msgspec.json.encode(body)
    head = f"{line} HTTP/1.1\r\nHost: efface\r\n"
    if not line.startswith("GET"):
        head += f"Content-Type: application/json\r\nContent-Length: {len(encoded)}\r\n"
    return Request(op, tenant, about, encoded, head.encode(), token)


def _post(op: str, tenant: str, path: str, body: Json, about: str = "") -> Request:
    return call(op, f"POST /v1/tenants/{tenant}/{path}", body, tenant, about)


def _get(op: str, tenant: str, path: str, about: str) -> Request:
    return call(op, f"GET /v1/tenants/{tenant}/{path}{about}", None, tenant, about)


def put_tenant(tenant: str, shards: int) -> Request:
    body = {"shards": shards, "dim": canaries.dimensions(tenant)}
    return call("put_tenant", f"PUT /v1/tenants/{tenant}", body, tenant)


def get_tenant(tenant: str) -> Request:
    return call("get_tenant", f"GET /v1/tenants/{tenant}", None, tenant)


def put_records(tenant: str, records: list[Json]) -> Request:
    return _post("put_records", tenant, "records", {"records": records, "seen": LAST_WINS})


def put_artifact(tenant: str, artifact: Json) -> Request:
    return _post("put_artifacts", tenant, "artifacts", {"artifacts": [artifact], "seen": LAST_WINS}, artifact["id"])


def with_seen(write: Request, seen: str) -> Request:
    line, body = write.head.partition(b" HTTP/")[0].decode(), msgspec.json.decode(write.body) | {"seen": seen}
    return call(write.op, line, body, write.tenant, write.about)


def erase(tenant: str, names: list[str]) -> Request:
    return _post("erase", tenant, "erasures", _targets(tenant, names))


def find(tenant: str, names: list[str]) -> Request:
    return _post("find", tenant, "erasures/find", _targets(tenant, names))


def near(tenant: str, subject: str) -> Request:
    """Of another id that looks like the subject's, so the reply names the subject while it has a record."""
    stored = canaries.subject_id(subject)
    other = stored.replace("@", "+tag@") if "@" in stored else stored.upper()
    return _post("near", tenant, "near", {"targets": [{"subject": other}]}, subject)


def _targets(tenant: str, names: list[str]) -> Json:
    """Each name is a subject, a record or the tenant itself."""
    return {"targets": [{"everything": True} if name == tenant else {_kind(name): name} for name in names]}


def _kind(name: str) -> str:
    return "subject" if canaries.SUBJECT in name else "record"


def get_record(tenant: str, record: str) -> Request:
    return _get("get_record", tenant, "records/", record)


def scan(tenant: str, name: str, cursor: str | None, limit: int) -> Request:
    return _post("scan", tenant, "scan", {"cursor": cursor, "limit": limit}, name)


def get_artifact(tenant: str, artifact: str) -> Request:
    return _get("get_artifact", tenant, "artifacts/", artifact)


def suggest(tenant: str, prefix: str) -> Request:
    return _get("suggest", tenant, "suggest?prefix=", prefix)


def lineage(tenant: str, name: str) -> Request:
    line = f"GET /v1/tenants/{tenant}/lineage?{_kind(name)}={quote(name)}"
    return call("lineage", line, None, tenant, canaries.named_by(name))


def search_words(tenant: str, canary: str) -> Request:
    return _post("search_words", tenant, "search", {"text": canary, "k": 10}, canary)


def search_vector(tenant: str, item: str, **options: Any) -> Request:
    return _post("search_vector", tenant, "search", {"vector": canaries.vector(tenant, item), "k": 4, **options}, item)


def search_both(tenant: str, item: str, text: str) -> Request:
    asked = {"vector": canaries.vector(tenant, item), "text": text, "k": 4}
    if sum(item.encode()) % 2:
        asked |= {"collapse": True, "with_meta": True}
    return _post("search_both", tenant, "search", asked, item)


def erasure(erasure_id: str) -> Request:
    return call("erasure", f"GET /v1/erasures/{erasure_id}", about=erasure_id)


def certificate(erasure_id: str) -> Request:
    return call("certificate", f"GET /v1/erasures/{erasure_id}/certificate", about=erasure_id)


def erasures(tenant: str) -> Request:
    return call("erasures", f"GET /v1/erasures?tenant={tenant}&limit=20", tenant=tenant)


def issue_token(tenant: str, role: str) -> Request:
    return call("token", "POST /v1/tokens", {"role": role, "tenant": tenant})


def revoke_token(token_id: str) -> Request:
    return call("revoke_token", f"DELETE /v1/tokens/{token_id}", about=token_id)


def use_token(tenant: str, token_id: str, token: str) -> Request:
    return call("use_token", f"GET /v1/tenants/{tenant}/suggest?prefix=none", None, tenant, token_id, token)


def consistency(first: int, second: int) -> Request:
    return call("consistency", f"GET /v1/proof/consistency?first={first}&second={second}", about=f"{first}-{second}")


HEAD = call("head", "GET /v1/proof/head")
READY = call("ready", "GET /readyz")
CLUSTER = call("cluster", "GET /v1/cluster")
