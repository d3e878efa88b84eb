"""The run's tenants, and an outside worker that serves their jobs and no others."""

from typing import NamedTuple

from efface.chaos import canaries, requests
from efface.chaos.requests import Json, Request
from efface.chaos.wire import Nodes

OUTSIDE_RECIPE = "chaos-digest"
LEASE_S = 15


class Tenant(NamedTuple):
    name: str
    worker_token: str
    worker_token_id: str


async def open_tenant(nodes: Nodes, name: str, shards: int) -> Tenant:
    """`nodes` must not record, because one reply holds a token."""
    await nodes.insist(requests.put_tenant(name, shards))
    return await issue_token(nodes, name)


async def issue_token(nodes: Nodes, name: str) -> Tenant:
    made = await nodes.insist(requests.issue_token(name, "worker"))
    return Tenant(name, made["token"], made["id"])


async def revoke_token(nodes: Nodes, tenant: Tenant) -> None:
    await nodes.send(nodes.pick(), [requests.revoke_token(tenant.worker_token_id)])


async def lease(nodes: Nodes, tenant: Tenant) -> list[Request]:
    """Leases jobs, and returns for each the call that hands in its result."""
    body = {"recipes": ["embed", "summary", OUTSIDE_RECIPE], "max": 20, "lease_s": LEASE_S}
    request = requests.call("lease", "POST /v1/jobs/lease", body, tenant.name, token=tenant.worker_token)
    leased = await nodes.ask(request)
    return [_result(job) for job in leased["jobs"]] if leased else []


def _result(job: Json) -> Request:
    texts = [given["text"] for given in job["inputs"]]
    words = " ".join(canaries.record_words(" ".join(texts)))
    if job["recipe"] == "embed":
        outputs = [{"vector": canaries.vector(job["tenant"], text)} for text in texts]
    else:
        outputs = [{"text": words, "vector": canaries.vector(job["tenant"], words)}]
    body = {"results": [{"token": job["token"], "outputs": outputs}]}
    return requests.call("complete", "POST /v1/jobs/complete", body, job["tenant"], words)
