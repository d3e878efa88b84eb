"""Writes small histories by hand. Each call takes one second, and the next starts a second later."""

import hashlib
from typing import Any

import msgspec
import rfc8785
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from efface.chaos import requests
from efface.chaos.facts import Facts
from efface.chaos.history import Call, Event, Setup
from efface.chaos.judge import HISTORY_CHECKERS, judge_replies

T = "tenant"
ADA, BEN = "zqs000000001", "zqs000000002"
R1, R2 = "zqr000000003", "zqr000000004"
A1, A2 = "zqa000000005", "zqa000000006"
CLUSTER_KEY, NODE_KEY = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()


def text(record: str, revision: int = 1) -> str:
    return f"{record}v{revision} {record}"


def signed(fields: dict[str, Any], cluster_key: Ed25519PrivateKey = CLUSTER_KEY) -> dict[str, Any]:
    key = NODE_KEY.public_key().public_bytes_raw().hex()
    endorsed = rfc8785.dumps({"format": "efface-endorsement-1", "cluster": "c", "public_key": key})
    fields = fields | {"public_key": key, "endorsement": cluster_key.sign(endorsed).hex()}
    return fields | {"signature": NODE_KEY.sign(rfc8785.dumps(fields)).hex()}


def custodian(name: str, outcome: str = "verified", position: int = 9) -> dict[str, Any]:
    receipts = [signed({"position": position, "shards": [0]})] if outcome == "verified" else []
    listed = {"name": name, "kind": "node", "outcome": outcome, "shards": [0], "receipts": receipts, "keepers": ["n2"]}
    return listed | {"revoked_at": None if receipts else "before then"}


def certificate(target: str, *custodians: dict[str, Any], root: str | None = None) -> dict[str, Any]:
    """The only entry of a log."""
    entry = {"cluster": "c", "erasure": erasure_id(target), "target": "subject", "position": 7, "shards": [0]}
    entry |= {"blocked_at": "then", "completed_at": "now", "reference": None, "removed": {}}
    listed = list(custodians or [custodian("n1")])
    hashed = entry | {"format": "efface-entry-1", "custodians": hashlib.sha256(rfc8785.dumps(listed)).hexdigest()}
    head = signed({"size": 1, "root": root or hashlib.sha256(b"\0" + rfc8785.dumps(hashed)).hexdigest()})
    return signed(entry | {"custodians": listed, "log": {"index": 0, "path": [], "head": head}})


def erasure_id(target: str) -> str:
    return hashlib.sha256(target.encode()).hexdigest()[:8]


class Story:
    def __init__(self, encrypted: bool = False) -> None:
        key = CLUSTER_KEY.public_key().public_bytes_raw()
        self.setup = Setup(1, ["n1", "n2", "n3"], key, True, encrypted, evict_after_s=10, full_load=True)
        self.calls: list[Call] = []
        self.events: list[Event] = []
        self.now = 0.0
        self.first = 0  # of the nodes that are called

    def call(self, request: requests.Request, reply: Any, status: int = 200, node: int = 0) -> Call:
        self.now, node = self.now + 2, self.first + node
        answer = msgspec.json.encode(reply)
        call = Call(
            request.op, node, self.now - 1, self.now, request.tenant, request.about, request.body, status, answer
        )
        self.calls.append(call)
        return call

    def event(self, kind: str, name: str = "", lasts_s: float = 0, node: int = 0, **more: Any) -> None:
        self.now += 0.5
        self.events.append(Event(kind, name, self.now, self.now + lasts_s, [self.first + node], **more))

    def restore(self, snapshot_at: float) -> None:
        """Later calls go to n4, n5 and n6."""
        self.now, self.first = self.now + 0.5, 3
        self.events.append(Event("restore", "restore_lost", snapshot_at, self.now, [0, 1, 2]))

    def put(
        self, record: str, subject: str, revision: int = 1, result: str = "stored", status: int = 200, version: int = 0
    ) -> Call:
        item = {"id": record, "subjects": [subject], "chunks": [{"text": text(record, revision)}], "suggest": [subject]}
        reply = {"results": [{"id": record, "status": result, "version": version or revision}]}
        return self.call(requests.put_records(T, [item]), reply, status)

    def write(self, record: str, subject: str, revision: int, result: dict[str, Any], **fields: Any) -> Call:
        """With `merge` or `seen`. The reply's token is named after the revision."""
        seen = fields.pop("seen", None)
        item = {"id": record, "subjects": [subject], "chunks": [{"text": text(record, revision)}], "suggest": []}
        request = requests.put_records(T, [item | fields])
        reply = {"results": [result], "seen": f"after{revision}"}
        return self.call(request if seen is None else requests.with_seen(request, seen), reply)

    def post(
        self,
        artifact: str,
        parents: list[str],
        behind: list[str] | None = None,
        recipe: str | None = "summary",
        result: str = "stored",
        version: int = 1,
    ) -> Call:
        named = [{"record": name} if name in (R1, R2) else {"artifact": name, "version": 1} for name in parents]
        words = " ".join([f"{artifact}v{version}", *(f"{record}v1" for record in behind or parents)])
        item = {"id": artifact, "parents": named, "recipe": recipe, "text": words}
        return self.call(requests.put_artifact(T, item), {"results": [{"status": result, "version": version}]})

    def erase(self, target: str, status: int = 200) -> Call:
        reply = {"erasures": [{"id": erasure_id(target), "state": "blocked"}]}
        return self.call(requests.erase(T, [target]), reply, status)

    def state(self, target: str, state: str, node: int = 0, **fields: Any) -> Call:
        reply = {"state": state, "blocked_at": "then", "completed_at": None, "waiting_on": ["n2"]} | fields
        return self.call(requests.erasure(erasure_id(target)), reply, node=node)

    def certify(self, target: str, proof: dict[str, Any] | None = None) -> Call:
        return self.call(requests.certificate(erasure_id(target)), proof or certificate(target))

    def get(self, record: str, *subjects: str, revision: int = 1, version: int = 0) -> Call:
        """With no subjects, a 404."""
        chunks = [{"text": text(record, revision)}]
        reply = {"id": record, "version": version or revision, "subjects": subjects, "chunks": chunks}
        return self.call(requests.get_record(T, record), reply if subjects else {}, 200 if subjects else 404)

    def get_artifact(self, artifact: str, *records: str, version: int = 2) -> Call:
        reply = {"id": artifact, "version": version, "text": " ".join(f"{record}v1" for record in records)}
        return self.call(requests.get_artifact(T, artifact), reply if records else {}, 200 if records else 404)

    def search(self, about: str, *hits: dict[str, Any], partial: bool = False) -> Call:
        return self.call(requests.search_words(T, about), {"hits": hits, "partial": partial})

    def facts(self) -> Facts:
        return Facts(self.setup, self.calls, self.events)

    def broken(self) -> set[str]:
        """The checkers that object."""
        facts = self.facts()
        by_history = {checker.__name__ for checker in HISTORY_CHECKERS if any(checker(facts))}
        return by_history | set(judge_replies(facts, self.calls).violations)


def chunk(record: str, revision: int = 1) -> dict[str, Any]:
    return {"record": record, "text": text(record, revision)}
