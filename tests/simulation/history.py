"""What clients sent and were told, and what follows from that alone. It knows nothing of the implementation.

A request that got no answer may take effect at any later time, or never, so most questions have three answers:
surely, perhaps and surely not.
"""

from collections import defaultdict
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from itertools import count
from typing import get_args

from efface.api import schemas as s
from tests.simulation.loop import Violation
from tests.simulation.words import make_word

NEVER = float("inf")
STATES = get_args(s.State)


@dataclass
class Erasure:
    tenant: str
    target: s.Target
    id: str = ""
    blocked: float = NEVER  # moments are ticks of the history
    reached: list[float] = field(default_factory=lambda: [NEVER] * len(STATES))
    proved: tuple[object, ...] | None = None

    @property
    def completed(self) -> float:
        return self.reached[-1]


@dataclass
class Record:
    tenant: str
    perhaps_subjects: dict[str, None] = field(default_factory=dict)
    subjects: dict[str, float] = field(default_factory=dict)  # when each was acknowledged
    acknowledged: list[tuple[float, int]] = field(default_factory=list)  # versions
    shown: int = 0  # the highest version that a reader got
    words: dict[int, str] = field(default_factory=dict)  # of each version that anyone saw
    refused: set[str] = field(default_factory=set)  # words that surely were not kept
    replaced: dict[int, int] = field(default_factory=dict)  # the version that each `if_version` gave way to


@dataclass
class Post:
    """One attempt to store an artifact."""

    artifact: s.Artifact
    sources: frozenset[str]
    acknowledged: float = NEVER


class History:
    def __init__(self) -> None:
        self._ticks, self._words = count(1), count()
        self.erasures: dict[str, Erasure] = {}  # by the id of the subject, record or tenant
        self.records: dict[str, Record] = {}
        self.restored_at = 0
        self.posts: dict[str, list[Post]] = {}  # those that may be an artifact's last
        self.attempts: defaultdict[str, list[Post]] = defaultdict(list)  # all that may have been stored
        self.tenants: dict[str, str] = {}  # of each word
        self.origins: dict[str, frozenset[str]] = {}  # the records, subjects and tenant that each word derives from

    def tick(self) -> int:
        return next(self._ticks)

    def word(self, kind: str, tenant: str, origins: Iterable[str] = ()) -> str:
        word = make_word(kind, next(self._words))
        self.tenants[word] = tenant
        self.origins[word] = frozenset([tenant, *origins, *([word] if kind in "ru" else [])])
        if kind == "r":
            self.records[word] = Record(tenant)
        return word

    def origins_of(self, words: Iterable[str]) -> frozenset[str]:
        return frozenset().union(*(self.origins[word] for word in words))

    def _since(self, origin: str, moment: str) -> float:
        erasure, record = self.erasures.get(origin), self.records.get(origin)
        moments = [getattr(erasure, moment) if erasure else NEVER]
        for subject, added in record.subjects.items() if record else ():
            moments.append(max(added, self._since(subject, moment)))
        return min(moments)

    def blocked(self, word: str) -> float:
        """From when no new request may see the word."""
        return min(self._since(origin, "blocked") for origin in self.origins[word])

    def completed(self, word: str) -> float:
        return min(self._since(origin, "completed") for origin in self.origins[word])

    def perhaps_erased(self, origins: Iterable[str], living: Container[str] = ()) -> bool:
        return any(
            origin in self.erasures
            or (origin in self.records and not self.erasures.keys().isdisjoint(self.records[origin].perhaps_subjects))
            for origin in origins
            if origin not in living
        )

    def must_exist(self, artifact: str, living: Container[str]) -> bool:
        """Whether, once all jobs are done, the artifact is there whichever of its posts came last.

        No erasure has taken the `living` records, whatever subjects failed writes may have brought them.
        """

        def lineage(post: Post, above: frozenset[str] = frozenset()) -> frozenset[str]:
            """An edit has it rebuilt from its parents as they are then, which may be any post of theirs."""
            parents = {parent.artifact for parent in post.artifact.parents if parent.artifact} - above
            others = [other for parent in parents if post.artifact.recipe for other in self.attempts[parent]]
            return post.sources.union(*(lineage(other, above | parents) for other in others))

        def survives(post: Post, above: frozenset[str]) -> bool:
            if post.artifact.text and not self.perhaps_erased(lineage(post), living):
                return True
            return bool(post.artifact.recipe) and any(
                not self.perhaps_erased(self.origins[parent.record], living)
                if parent.record
                else exists(parent.artifact, above)
                for parent in post.artifact.parents
            )

        def exists(name: str, above: frozenset[str]) -> bool:
            posts = self.posts.get(name, [])
            if name in above or all(post.acknowledged == NEVER for post in posts):
                return False
            # A parent that was gone under an earlier post may have taken its children with it for good.
            return all(survives(post, above | {name}) for post in (self.attempts[name] if above else posts))

        return exists(artifact, frozenset())

    def restored(self, snapshot_began: int) -> None:
        """Writes since the snapshot may be lost, and with them the names of subjects.

        A person's erasure must still reach the record.
        """
        self.restored_at = self.tick()
        self.posts.clear()
        for record in self.records.values():
            record.acknowledged = [(at, version) for at, version in record.acknowledged if at < snapshot_began]
            record.replaced.clear()
            record.shown = 0

    # Judging replies

    def saw(self, words: Iterable[str], began: int, where: str) -> None:
        for word in words:
            if self.blocked(word) < began:
                raise Violation(f"leak: {where} shows {word}, which derives from {sorted(self.origins[word])}")

    def saw_state(self, erasure: Erasure, state: str, began: int) -> None:
        rank = STATES.index(state)
        if min(erasure.reached[rank + 1 :], default=NEVER) < began:
            raise Violation(f"status: the erasure of {erasure.target.name or erasure.tenant} went back to {state}")
        now = self.tick()
        erasure.blocked, erasure.reached[rank] = min(erasure.blocked, now), min(erasure.reached[rank], now)

    def saw_version(self, name: str, version: int, word: str) -> None:
        record = self.records[name]
        if record.words.setdefault(version, word) != word:
            raise Violation(f"version: {version} of {name} is both {word} and {record.words[version]}")
        if word in record.refused:
            raise Violation(f"refusal: {word} was kept in {name}")

    def saw_record(self, name: str, found: s.StoredRecord | None, began: int) -> None:
        record = self.records[name]
        least = max((version for at, version in record.acknowledged if at < began), default=0)
        if found is None:
            if least and not self.perhaps_erased(self.origins[name]):
                raise Violation(f"lost write: {name} is gone, after version {least}")
        elif found.version < least:
            raise Violation(f"lost write: {name} is at version {found.version}, after {least}")
        elif lost := [
            who for who, at in record.subjects.items() if self.restored_at < at < began and who not in found.subjects
        ]:
            raise Violation(f"lost write: {name} lacks the subjects {lost}")
        else:
            self.saw_version(name, found.version, found.chunks[0].text.split()[0])
            record.shown = max(record.shown, found.version * (began > self.restored_at))

    def check_lasted(self, name: str, found: s.StoredRecord | None, shown: int) -> None:
        """Once the cluster has settled. Until then one replica may show a commit before another does."""
        if found.version < shown if found else not self.perhaps_erased(self.origins[name]):
            raise Violation(f"lost write: a reader was shown version {shown} of {name}, which has not lasted")

    def wrote(self, sent: s.Record, result: s.WriteResult, began: int) -> None:
        record, word = self.records[sent.id], sent.chunks[0].text.split()[0]
        if result.status == "erased" and not self.perhaps_erased(self.origins[word]):
            raise Violation(f"bystander: {sent.id} is refused as erased")
        if result.status != "stored":
            return
        if self.blocked(word) < began:
            raise Violation(f"door: {word} was stored in {sent.id} after its erasure")
        now, version = self.tick(), result.version
        if any(at < began and earlier > version for at, earlier in record.acknowledged):
            raise Violation(f"lost write: the version of {sent.id} fell to {version}")
        if sent.if_version not in (None, version) and record.replaced.setdefault(sent.if_version, version) != version:
            raise Violation(f"version: two writes of {sent.id} replaced version {sent.if_version}")
        self.saw_version(sent.id, version, word)
        record.acknowledged.append((now, version))
        for subject in sent.subjects:
            record.subjects.setdefault(subject, now)
