"""What a history establishes: what was written, and from when each canary is surely, or only possibly, erased.

A call that timed out or got 429 or 503 may have taken effect at any time after it started, or never. So only an
acknowledgement makes an item surely erased, while a mere attempt is enough to make it doubtful.

A restore may lose the writes since its snapshot. It may take back nothing else.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import msgspec

from efface.api.schemas import LAST_WINS
from efface.chaos import canaries, source
from efface.chaos.history import Call, Event, Setup

NEVER = math.inf
STATES = ("blocked", "purging", "verifying", "complete")
SEARCHABLE_S = 60.0
SERVED_S = 60.0  # for a majority to serve without the rest
UNHEALTHY_S = 10.0  # for `healthy` to follow: 5 s to find a process stuck, about 2 s to tell every node


@dataclass(slots=True)
class Write:
    """One attempt to store one record or artifact. `status` is None if no result came back.

    The item's subjects are canaries, however they were spelt.
    """

    call: Call
    item: dict[str, Any]
    word: str
    status: str | None
    version: int | None
    erasure: str | None
    seen: str | None
    is_first_attempt: bool = False


@dataclass(slots=True)
class Sighting:
    """A reply that tells the state of an erasure. The state is None if the node denied knowing it."""

    call: Call
    state: str | None


def _lower(times: dict[str, float], name: str, time: float) -> None:
    times[name] = min(time, times.get(name, NEVER))


class Facts:
    def __init__(self, setup: Setup, calls: Iterable[Call], events: list[Event]) -> None:
        self.setup, self.events = setup, events
        self.calls = sorted(calls, key=lambda call: call.start)
        self.by_op: defaultdict[str, list[Call]] = defaultdict(list)
        for call in self.calls:
            self.by_op[call.op].append(call)
        self.healed = next((event for event in events if event.kind == "healed"), None)
        self.restore = next((event for event in events if event.kind == "restore"), None)
        self.closed = [event for event in events if event.kind == "closed"]

        self.records = self._writes("put_records", "records")
        self.artifacts = self._writes("put_artifacts", "artifacts")
        self.texts = {text for writes in self.records.values() for w in writes for text in chunk_texts(w.item)}
        self.supporters: defaultdict[str, set[str]] = defaultdict(set)
        for record, writes in self.records.items():
            for write in writes:
                for phrase in write.item["suggest"]:
                    self.supporters[phrase].add(record)

        # These three are keyed by target: a subject, a record, a tenant or a redaction.
        self.asked: dict[str, float] = {}
        self.blocked: dict[str, float] = {}
        self.erasure_ids: defaultdict[str, set[str]] = defaultdict(set)
        self.sightings: defaultdict[str, list[Sighting]] = defaultdict(list)
        self._read_erasures()
        self._read_merges()
        self.redactions = self._read_redactions()
        self.completed = {
            target: min((s.call.end for i in ids for s in self.sightings[i] if s.state == "complete"), default=NEVER)
            for target, ids in self.erasure_ids.items()
        }

        self.hidden_from = self._spread(self.blocked)
        self.purged_from = self._spread(self.completed)
        self.doubtful_from = {record: min(map(self.write_doubt, writes)) for record, writes in self.records.items()}
        self._survivors = self._found_after_healing()
        self._hidden_bytes = {canary.encode(): time for canary, time in self.hidden_from.items()}
        self._lasts: dict[str, bool] = {}

    def answered(self, op: str) -> list[Call]:
        return [call for call in self.by_op[op] if call.status == 200]

    def finds(self) -> Iterator[tuple[Call, str, dict[str, Any] | None]]:
        """Each target of each answered `find`, with the erasure that it was given."""
        for call in self.answered("find"):
            for target, found in _with_results(call, "targets", "erasures"):
                yield call, _name_of(target, call), found

    def erased_in(self, content: bytes, at: float) -> list[str]:
        """The canaries in `content` whose erasure had been acknowledged before `at`."""
        hidden = self._hidden_bytes.get
        return [canary.decode() for canary in set(canaries.in_bytes(content)) if hidden(canary, NEVER) < at]

    def write_doubt(self, write: Write) -> float:
        """When an erasure was first asked for that may have taken the record because of this write.

        A write that starts after one of its subjects is blocked must be refused whole, and so adds no subject. A merge
        counts as a request to erase the record itself.
        """
        call, subjects = write.call, write.item["subjects"]
        refused = write.status == "has_erased_subject" or self.names_the_blocked(write)
        targets = [write.item["id"], call.tenant, *([] if refused else subjects)]
        return min(self.asked.get(target, NEVER) for target in targets)

    def names_the_blocked(self, write: Write) -> bool:
        return any(self.blocked.get(subject, NEVER) < write.call.start for subject in write.item["subjects"])

    def faults(self, *names: str) -> list[Event]:
        return [event for event in self.events if event.kind == "fault" and event.name in names]

    def is_lost(self, call: Call) -> bool:
        """Whether it went to a cluster that a restore then replaced."""
        return self.restore is not None and call.node in self.restore.nodes

    def is_forfeit(self, call: Call) -> bool:
        """Whether it came too late to be surely in the snapshot that was restored."""
        return self.restore is not None and self.is_lost(call) and call.end > self.restore.start

    def tenants_left(self) -> set[str]:
        """Not surely erased. An erasure that found no connection is not even recorded, so the writes say which."""
        return {writes[0].call.tenant for writes in self.records.values()} - self.blocked.keys()

    def stored(self, item: str) -> list[Write]:
        return [write for write in self.records.get(item) or self.artifacts.get(item, []) if write.status == "stored"]

    def owed(self, item: str, to: Call | None = None) -> list[Write]:
        """The acknowledged writes that the cluster has to keep: the one that got this call, or else the last."""
        return [write for write in self.stored(item) if (to and self.is_lost(to)) or not self.is_forfeit(write.call)]

    def lasts(self, item: str) -> bool:
        """Whether a record or artifact has to be there when the cluster has settled."""
        if item not in self._lasts:
            self._lasts[item] = bool(self.owed(item)) and self._is_spared(item)
        return self._lasts[item]

    def _is_spared(self, item: str) -> bool:
        if item in self.records:
            return self.doubtful_from[item] == NEVER
        if self.artifacts[item][0].item.get("recipe"):
            return any(map(self._backs, self.parents(item)))
        return all(self.doubtful_from[record] == NEVER or record in self._survivors for record in self.ancestors(item))

    def _backs(self, parent: str) -> bool:
        return parent in self._survivors or self.lasts(parent)

    def _found_after_healing(self) -> set[str]:
        """No erasure has taken these records, so none may have taken their artifacts, whatever failed writes said."""
        reads = [call for call in self.by_op["get_record"] if self.healed and call.start >= self.healed.end]
        missed = {call.about for call in reads if call.status == 404}
        return {call.about for call in reads if call.status == 200} - missed

    def parents(self, artifact: str) -> list[str]:
        return [parent.get("record") or parent["artifact"] for parent in self.artifacts[artifact][0].item["parents"]]

    def ancestors(self, item: str) -> set[str]:
        """Every record that was ever behind an item."""
        return set().union(*map(self.ancestors, self.parents(item))) if item in self.artifacts else {item}

    def lasting_sources(self, item: str) -> set[str]:
        """The records that have to be behind an item when the cluster has settled."""
        if not self._backs(item):
            return set()
        return set().union(*map(self.lasting_sources, self.parents(item))) if item in self.artifacts else {item}

    def _writes(self, op: str, field: str) -> dict[str, list[Write]]:
        writes: defaultdict[str, list[Write]] = defaultdict(list)
        for call in self.by_op[op]:
            seen = msgspec.json.decode(call.sent).get("seen")
            for item, result in _with_results(call, field, "results"):
                if "subjects" in item:
                    item["subjects"] = list(map(canaries.named_by, item["subjects"]))
                text = item["chunks"][0]["text"] if "chunks" in item else item.get("text", item["id"])
                write = Write(
                    call,
                    item,
                    text.split()[0],
                    result.get("status"),
                    result.get("version"),
                    result.get("erasure"),
                    None if seen == LAST_WINS else seen,
                )
                write.is_first_attempt = all(earlier.word != write.word for earlier in writes[item["id"]])
                writes[item["id"]].append(write)
        return dict(writes)

    def _read_erasures(self) -> None:
        for call in self.by_op["erase"]:
            for target, result in _with_results(call, "targets", "erasures"):
                name = _name_of(target, call)
                _lower(self.asked, name, call.start)
                if result:
                    _lower(self.blocked, name, call.end)
                    self.erasure_ids[name].add(result["id"])
                    self.sightings[result["id"]].append(Sighting(call, result["state"]))
        for call, _, found in self.finds():
            if found:
                self.sightings[found["id"]].append(Sighting(call, found["state"]))
        for call in self.answered("erasures"):
            for listed in call.json()["erasures"]:
                self.sightings[listed["id"]].append(Sighting(call, listed["state"]))
        for call in self.by_op["erasure"]:
            if call.status in (200, 404):
                self.sightings[call.about].append(Sighting(call, call.json().get("state")))
        for call in self.by_op["certificate"]:
            if state := {200: "complete", 409: "verifying"}.get(call.status):
                # A 409 only says "not complete". It is weighed as the latest such state, and never as progress.
                self.sightings[call.about].append(Sighting(call, state))

    def _read_merges(self) -> None:
        for record, writes in self.records.items():
            for write in (write for write in writes if write.item.get("merge")):
                if (asked := min(self.asked.get(subject, NEVER) for subject in write.item["subjects"])) < NEVER:
                    _lower(self.asked, record, max(asked, write.call.start))
                if write.erasure:
                    _lower(self.asked, record, write.call.end)
                    _lower(self.blocked, record, write.call.end)
                    self.erasure_ids[record].add(write.erasure)

    def _read_redactions(self) -> dict[str, list[str]]:
        """The words that each takes with it, by the name that it has as a target."""
        words: dict[str, list[str]] = {}
        for call in self.by_op[source.EVENT]:
            for item, result in _with_results(call, "records", "results"):
                if item.get("redact"):
                    target = f"{item['id']} before revision {item['revision']}"
                    words[target] = [canaries.word(item["id"], earlier) for earlier in range(item["revision"])]
                    _lower(self.asked, target, call.start)
                    if result.get("erasure"):
                        _lower(self.blocked, target, call.end)
                        self.erasure_ids[target].add(result["erasure"])
        return words

    def _spread(self, targets: dict[str, float]) -> dict[str, float]:
        """Carries a time from each target to every canary that the target takes with it."""
        times = dict(targets)
        for redaction, words in self.redactions.items():
            for word in words:
                _lower(times, word, targets.get(redaction, NEVER))
        for record, writes in self.records.items():
            whole = min(targets.get(record, NEVER), targets.get(writes[0].call.tenant, NEVER))
            for subject in set.intersection(*(set(write.item["subjects"]) for write in writes)):
                whole = min(whole, targets.get(subject, NEVER))
            for write in self.stored(record):
                for subject in write.item["subjects"]:
                    whole = min(whole, max(write.call.end, targets.get(subject, NEVER)))
            times[record] = whole
            for write in writes:
                subjects = write.item["subjects"]
                # Whoever shows this revision has taken its subjects too, acknowledged or not.
                times[write.word] = min([whole, *(targets.get(subject, NEVER) for subject in subjects)])
                for subject in subjects:
                    _lower(times, subject, targets.get(write.call.tenant, NEVER))
        for artifact, writes in self.artifacts.items():
            times[artifact] = targets.get(writes[0].call.tenant, NEVER)
            for write in writes:
                behind = canaries.record_words(write.item.get("text", ""))
                times[write.word] = min(times.get(canary, NEVER) for canary in [artifact, *behind])
        return {canary: time for canary, time in times.items() if time < NEVER}


def chunk_texts(record: dict[str, Any]) -> list[str]:
    return [chunk["text"] for chunk in record["chunks"]]


def _name_of(target: dict[str, Any], call: Call) -> str:
    return canaries.named_by(target.get("subject") or target.get("record") or call.tenant)


def _with_results(call: Call, sent_field: str, reply_field: str) -> Iterator[tuple[Any, dict[str, Any]]]:
    items = msgspec.json.decode(call.sent)[sent_field]
    return zip(items, call.json()[reply_field] if call.status == 200 else [{}] * len(items), strict=True)
