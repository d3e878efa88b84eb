"""A small cluster's keys and log, to issue certificates from."""

from typing import Any

import apsw
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from efface.base.digests import Digests
from efface.proof.certificate import issue
from efface.proof.completion import Completion, Custodian, custodians_digest, leaf
from efface.proof.custody import Clean
from efface.proof.merkle import MerkleLog, leaf_hash
from efface.proof.receipt import Signer

AUDIT_KEY = b"a" * 32
POSITION = 40
BLOCKED_MS = 1_800_000_000_123


class Issuer:
    def __init__(self, cluster_seed: bytes = b"c" * 32) -> None:
        self._seed = cluster_seed
        self.key = Ed25519PrivateKey.from_private_bytes(cluster_seed).public_key()
        self.log = MerkleLog(apsw.Connection(":memory:"))
        self.grow(5)

    def grow(self, entries: int) -> None:
        self.log.append([leaf_hash(b"%d" % (self.log.size + n)) for n in range(entries)])

    def signer(self, node: str = "n1") -> Signer:
        return Signer("cluster-1", self._seed, node.encode().ljust(32))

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

    def certify(self, **changes: Any) -> dict[str, Any]:
        completion = self.completion(**changes)
        index = self.log.append([leaf(completion, custodians_digest(completion.custodians))])
        self.grow(3)
        return issue(completion, index, self.log, self.signer())
