"""Proves to a client that it has reached a node of its cluster (api/node_proof.py)."""

import asyncio

from efface.api import node_proof
from efface.api.routes import unauthorized
from efface.base.config.settings import Member
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.read_index import ReadIndex
from efface.cluster.bundling.revocations import PATIENCE_S, AllMembers
from efface.gate.freshness import Freshness
from efface.server.access import Access

_LOCALHOST = "127.0.0.1", "::1"


class Prover:
    def __init__(self, access: Access, freshness: Freshness) -> None:
        self._access, self._freshness = access, freshness

    async def prove(self, request: node_proof.AskProof) -> node_proof.NodeProof:
        """A stranger at another node's address could pass the challenge on to this one, as a proxy does."""
        access, hint = self._access, bytes.fromhex(request.hint)
        me = access.env.config.me
        is_direct = request.port == me.port and request.host in _hosts(me)
        if not (access.secret_for(hint) and (is_direct or access.follower.booted or access.kept_its_log)):
            await self._catch_up()
        if not (secret := access.secret_for(hint)):
            raise unauthorized()
        members = () if is_direct else await self._members()
        if owner := next((member for member in members if _has(member, request)), None):
            raise Unavailable(
                f"another program listens on port {request.port}, which is or was {owner.name}'s, and has passed the"
                f" call on to {me.name}. If that is your proxy, give it a port that no node has had"
            )
        return node_proof.prove(secret, request, is_direct)

    async def _members(self) -> list[Member]:
        """Until its start is logged, this node may have missed a join."""
        access, env = self._access, self._access.env
        if access.follower.booted:
            return [node.member for node in access.state.nodes.values()]
        return await env.net.call(Address(env.node, "log"), AllMembers(), PATIENCE_S + 1)

    async def _catch_up(self) -> None:
        if not self._access.follower.booted:
            raise Unavailable("this node is starting")
        ended: asyncio.Future[ReadIndex | None] = asyncio.get_running_loop().create_future()
        self._freshness.when_fresh(lambda at: None if ended.done() else ended.set_result(at), needs_look=False)
        if await ended is None:
            raise Unavailable("this node cannot reach a majority of the control nodes")


def _hosts(member: Member) -> tuple[str, ...]:
    return _LOCALHOST if member.host == "localhost" else (member.host,)


def _has(member: Member, request: node_proof.AskProof) -> bool:
    """A client that dials `localhost` may reach either of its addresses."""
    hosts = _LOCALHOST if member.host in _LOCALHOST else _hosts(member)
    return request.port == member.port and request.host in hosts
