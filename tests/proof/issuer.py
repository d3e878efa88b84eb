"""A small cluster's keys and log, to issue certificates from."""

from typing import Any

import apsw
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from efface.base.config import authority, trust
from efface.base.digests import Digests
from efface.proof.certificate import head_at, issue
from efface.proof.completion import Completion, Custodian, custodians_digest, leaf
from efface.proof.custody import Clean
from efface.proof.merkle import MerkleLog, leaf_hash
from efface.proof.receipt import Signer, shared_admission

AUDIT_KEY = b"a" * 32
POSITION = 40
BLOCKED_MS = 1_800_000_000_123


class Issuer:
    def __init__(self, cluster_seed: bytes = b"c" * 32, nodes: int = 3, shared: bool = False) -> None:
        """With `shared`, it signs as an earlier release did."""
        self._seed, self._nodes, self._shared = cluster_seed, nodes, shared
        self.operator_key = Ed25519PrivateKey.from_private_bytes(cluster_seed)
        self.public_file = trust.encode(self.operator_key, trust.Charter())
        self.key = trust.decode(self.public_file)
        self.log = MerkleLog(apsw.Connection(":memory:"))
        self.grow(5)

    def grow(self, entries: int) -> None:
        self.log.append([leaf_hash(b"%d" % (self.log.size + n)) for n in range(entries)])

    def signer(self, node: str = "n1", link: bytes = b"l" * 32) -> Signer:
        seed = node.encode().ljust(32)
        admission = authority.endorse(self.operator_key, "cluster-1", {node: seed}, self._nodes)[node]
        if self._shared:
            admission = shared_admission("cluster-1", self._seed, seed)
        secret = authority.certificate_secret(self.operator_key)
        return Signer("cluster-1", node, seed, lambda: admission, lambda _: link, lambda: secret)

    def verified(self, name: str, shards: list[int], kind: str = "node", position: int = POSITION + 2) -> Custodian:
        receipt = self.signer(name).receipt(
            name, kind, 2**62, [Clean(shard, position) for shard in shards], BLOCKED_MS + 31_000
        )
        return Custodian(name, kind, "verified", shards, [receipt], None, [])

    def completion(self, **changes: Any) -> Completion:
        digests = Digests(AUDIT_KEY)
        erasure = digests.of(digests.tenant("acme"), "subject", "ada@example.com")
        custodians = [
            self.verified("n1", [0, 3]),
            self.verified("n2", [0, 3]),
            Custodian("n3", "node", "revoked", [0, 3], [], BLOCKED_MS + 20_000, ["n1", "n2"]),
            self.verified("snapshots", [0, 3], kind="snapshots"),
        ]
        removed = {"records": 36, "chunks": 144, "vectors": 144, "suggest_phrases": 12, "summaries_removed": 15}
        removed |= {"summaries_rebuilt": 12, "jobs": 0, "cache_entries": 3, "snapshot_items": 17}
        times = BLOCKED_MS, BLOCKED_MS + 34_000
        usual = Completion("cluster-1", erasure, "subject", POSITION, *times, "case-17", [0, 3], removed, custodians)
        return replace(usual, **changes)

    def certify(self, cosigners: tuple[str, ...] = ("n2",), **changes: Any) -> dict[str, Any]:
        completion = self.completion(**changes)
        index = self.log.append([leaf(completion, custodians_digest(completion.custodians))])
        self.grow(3)
        return self.issue(completion, index, cosigners)

    def issue(self, completion: Completion, index: int, cosigners: tuple[str, ...] = ("n2",)) -> dict[str, Any]:
        cosigned = [head_at(self.log.size, self.log, self.signer(node)) for node in cosigners]
        return issue(completion, index, self.log, self.signer(), cosigned)
