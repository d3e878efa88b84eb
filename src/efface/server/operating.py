"""The cluster's members and its health."""

import hmac

from efface.api import recovery
from efface.api import schemas as s
from efface.base.config import recovery_key
from efface.base.config.authority import is_certificate_secret, is_endorsed, public_key_of
from efface.base.config.settings import Admission, Member
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.read_index import ReadIndex
from efface.base.tasks import attempt_all, now_s
from efface.cluster.bundling.revocations import MayBeAbandoned
from efface.cluster.control import commands as c
from efface.cluster.control import joining, signers
from efface.cluster.control.keyring import MOST_KEEPERS, threshold_of
from efface.cluster.control.placement import REPLICAS
from efface.cluster.control.snapshots import CUSTODIAN
from efface.cluster.keys.common_keys import DealCertificateSecret
from efface.cluster.keys.keeper import KEEPER_S, MissingShares
from efface.cluster.recovery import OUTSET_S, Recover
from efface.erasure.calls import GetHeads
from efface.erasure.outside import HOLDS_UP
from efface.placement.controller import GetCluster
from efface.placement.lost import GiveUpShard
from efface.server.front import not_found, number_in
from efface.server.upgrading import Upgrading

STATUS_KEPT_S = 1.0  # any tenant may ask for the delays, and the status of a large cluster is costly
NEEDS_KEY = (
    "this node reaches neither the voters nor a note in the snapshots' place, so it cannot tell whether the token has"
    " been revoked. Give the cluster's recovery.key"
)


class Operating(Upgrading):
    _last_status: tuple[float, s.Cluster] | None = None  # with the time when it was asked for

    async def cluster(self) -> s.Cluster:
        return await self.with_upgrade(await self.ask_coordinator(GetCluster()))

    async def delays(self, grant: s.Grant) -> s.Delays:
        if self._last_status is None or now_s() > self._last_status[0] + STATUS_KEPT_S:
            self._last_status = now_s(), await self.ask_coordinator(GetCluster())
        cluster, outside = self._last_status[1], self.state.outside
        names = outside.of(self.tenant_key(grant.tenant)) if grant.tenant else outside.custodians
        warned = {warning.partition(":")[0] for warning in cluster.warnings}
        return s.Delays(cluster.healthy, sorted(name for name in names if HOLDS_UP.format(name) in warned))

    async def add_node(self, grant: s.Grant, request: s.NewNode) -> s.Empty:
        member = Member(request.name, request.host, request.port, request.zone)
        if not self.env.settings.tls and not member.is_loopback and self.env.config.me.is_loopback:
            raise Refused(409, "loopback_cluster", "this cluster runs on loopback without TLS, so its nodes must too")
        self._check_joining(member, request.replaces)
        if operator_key := self.state.admissions.operator_key:
            self._check_endorsed(operator_key, member.name, request.admission)
        if not request.replaces and member.name not in self.state.nodes:
            await self._require_keepers()
        await self.decide(c.AddNode(member, grant.id, request.replaces, request.admission, is_checked=True))
        if member.name not in self.state.nodes and member.name != CUSTODIAN:
            self._check_joining(member, request.replaces)
            raise Unavailable("the nodes changed meanwhile")
        if (added := self.state.nodes.get(member.name)) is None or added.member != member or added.leaving:
            raise Refused(409, "name_taken", f"the name {member.name} has been used for another node")
        if added.replaces != request.replaces:
            raise Refused(
                409,
                "name_taken",
                f"{member.name} has been admitted already, to replace {added.replaces or 'no node'}:"
                " remove it, and admit another",
            )
        return s.Empty()

    async def _require_keepers(self) -> None:
        """Earlier shares stay until every keeper has a new one, and with more nodes a minority could hold enough."""
        state = self.state
        size = sum(not node.leaving and (node.started or not node.replaces) for node in state.nodes.values())
        if not self.env.settings.encrypt or size >= MOST_KEEPERS or threshold_of(size + 1) == threshold_of(size):
            return
        keepers = state.shareholders
        answers = await attempt_all(
            self.env.net.call(Address(name, "coordinator"), MissingShares([]), KEEPER_S) for name in keepers
        )
        if silent := [name for name, answer in zip(keepers, answers, strict=True) if answer is None]:
            raise Unavailable(
                f"with one more node every key must be dealt anew to all, and {', '.join(silent)} does not answer:"
                " bring it back, or remove or replace it first"
            )

    def _check_endorsed(self, operator_key: bytes, node: str, admission: Admission | None) -> None:
        if admission is None or not is_endorsed(operator_key, self.env.config.cluster_id, node, admission):
            raise Refused(
                400,
                "not_endorsed",
                f"the cluster's signing key has not endorsed {node}: use `efface cluster add` with DIR/signing.key",
            )
        if admission.certificate_key and not self.env.settings.encrypt:
            raise Refused(
                409,
                "not_encrypted",
                f"this cluster does not encrypt, and the key of {node} is for one that does:"
                " put `encrypt = false` in each node.toml in DIR",
            )

    def keys(self) -> s.Keys:
        known, outgoing = self.state.admissions, signers.outgoing(self.state)
        nodes = {
            name: s.NodeKey(
                known.by_node.get(name),
                node.state == "removed",
                name in known.by_node or name in known.serials,
                name in outgoing,
            )
            for name, node in self.state.nodes.items()
        }
        return s.Keys(self.env.config.cluster_id, known.authority, signers.signatures(self.state), nodes)

    async def rotate_keys(self, grant: s.Grant, request: s.NewKeys) -> s.Empty:
        known, key = self.state.admissions, request.authority.public_key
        if known.authority and key in known.authority.earlier_keys:  # as by a late try of an earlier rotation
            raise Refused(409, "retired_key", "this signing key has been replaced since, and cannot be used again")
        keys = {name: admission.public_key for name, admission in known.by_node.items()}
        keys[self.env.node] = public_key_of(self.env.config.node_signing_key)
        for name, node in self.state.nodes.items():
            if (given := request.admissions.get(name)) or node.state != "removed":
                self._check_endorsed(key, name, given)
            if given and given.public_key != keys.get(name, given.public_key):
                raise Refused(409, "another_key", f"{name} has another key; to change a node's key, replace the node")
        if any(one.certificate_key for one in request.admissions.values()):
            own = request.admissions.get(self.env.node)
            if not (own and is_certificate_secret(self.env.config, own, request.certificate_secret)):
                raise Refused(400, "invalid_request", "certificate_secret does not give the keys for certificates")
            await self.ask_coordinator(DealCertificateSecret(key, request.certificate_secret))
        entrust = c.Entrust(known.operator_key, request.authority, request.admissions, request.serials, grant.id)
        await self.decide(entrust)
        if known.operator_key != key:
            raise Refused(409, "nodes_changed", "the nodes or their keys changed meanwhile; try again")
        return s.Empty()

    async def heads(self, request: s.Page) -> s.Heads:
        return await self.ask_coordinator(GetHeads(self.state.position, None, number_in(request.cursor), request.limit))

    def _check_joining(self, member: Member, replaces: str) -> None:
        if objection := joining.objection(self.state, member, replaces):
            raise objection

    async def give_up_shard(self, grant: s.Grant, shard: str, request: s.GiveUp) -> s.GivenUp:
        if shard not in map(str, range(len(self.state.shards))):
            raise Refused(404, "unknown_shard", f"the shards are numbered 0 to {len(self.state.shards) - 1}")
        return await self.ask_coordinator(
            GiveUpShard(self.state.position, int(shard), grant.id, request.request_id or "")
        )

    async def remove_node(self, grant: s.Grant, name: str) -> s.Empty:
        if (node := self.state.nodes.get(name)) is None:
            raise not_found("node")
        if name not in self.state.members or self.state.size > REPLICAS:
            await self.decide(c.Retire(name, grant.id, leaves=REPLICAS))
        if not node.leaving:
            raise Refused(409, "too_few_nodes", "the nodes left could not hold every replica; add one first")
        return s.Empty()

    async def rotate_data_key(self, grant: s.Grant, name: str) -> s.Empty:
        state = self.state
        if name not in state.members:
            raise not_found("node")
        if not self.env.settings.encrypt:
            raise Refused(409, "not_encrypted", "this cluster does not encrypt its replicas, so they have no key")
        if state.size < REPLICAS:
            raise Refused(409, "too_few_nodes", "two other nodes must hold the replicas meanwhile; add nodes first")
        node = state.nodes[name]
        await self.decide(c.RotateKey(name, incarnation := node.incarnation, grant.id))
        if node.revoked_at and not node.is_rotating:
            raise Refused(409, "node_revoked", f"{name} has been revoked, and gets a new key when it comes back")
        if node.worn_incarnation != incarnation and node.incarnation == incarnation:
            raise Refused(409, "rotation_under_way", "another node's key is being rotated; try again after that")
        return s.Empty()

    async def recover(self, request: recovery.RecoverStore, at: ReadIndex | None) -> s.Recovering:
        """With no round, the token was judged by a bundle, which may be one that the cluster has abandoned."""
        net, log = self.env.net, Address(self.env.node, "log")
        expected = recovery_key.proof_for(self.env.boot_secret, recovery.NO_TOKEN)
        has_key = hmac.compare_digest(bytes.fromhex(request.proof or ""), expected)
        if not (at or has_key) and await net.call(log, MayBeAbandoned(), KEEPER_S):
            raise Refused(409, "needs_recovery_key", NEEDS_KEY)
        outset = await net.call(log, Recover(), OUTSET_S)
        if outset.refusal:
            raise Refused(409, *outset.refusal)
        return s.Recovering(outset.present, outset.missing, outset.has_bundle)
