"""Which nodes a tenant's calls should go to. Clients learn it from the replies to searches that went elsewhere."""

from collections import Counter
from urllib.parse import quote

from efface.cluster.control.model import Tenant
from efface.server.front import Front


def best_nodes(front: Front, tenant: Tenant) -> list[str]:
    """A tenant on many shards is served by all of their nodes, so that no few of them do all its merging."""
    held = Counter(node for shard in tenant.shards for node in front.state.shards[shard].trusted)
    most = max(held.values(), default=0)
    return [node for node, count in held.items() if count == most or most < len(tenant.shards)]


def urls_of(front: Front, nodes: list[str]) -> list[str]:
    return [front.state.nodes[node].member.url(front.env.settings.tls) for node in nodes]


def header_for(front: Front, tenant: Tenant) -> bytes:
    """Empty if this node is one of the best. It says nothing of the tenant but where it is kept."""
    if front.env.node in (nodes := best_nodes(front, tenant)) or not nodes:
        return b""
    return b"Efface-Nodes: %b\r\n" % " ".join(quote(url, safe=":/[]") for url in urls_of(front, nodes)).encode()
