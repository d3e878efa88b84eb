"""Random histories of records in a source, random ways in which their events arrive, and how the records must end."""

import random
from collections.abc import Iterable, Sequence
from typing import Any

Event = dict[str, Any]  # a record as the HTTP API takes it

KINDS = "write", "upsert", "patch", "delete", "redact", "redact and delete"


def history(rng: random.Random, name: str, kinds: Sequence[str] = KINDS) -> list[Event]:
    """In the source's order. Only a living record is patched."""
    events: list[Event] = []
    for revision in sorted(rng.sample(range(12), rng.randint(2, 7))):
        is_living = events and not events[-1].get("deleted")
        kind = rng.choice([kind for kind in kinds if is_living or kind != "patch"])
        event: Event = {"id": name, "revision": revision, "subjects": rng.sample(["ada", "ben", "cy", "di", "ed"], 1)}
        is_partial = kind in ("upsert", "patch")
        if "delete" not in kind:
            values = [f"set at {revision}", None][: 1 + is_partial]
            event["meta"] = {key: rng.choice(values) for key in rng.sample("abc", rng.randint(1, 2))}
            if not is_partial or rng.random() < 0.4:
                event["chunks"] = [{"text": f"text of {revision}", "vector": [1.0, float(revision)]}]
            elif not is_living:
                event["chunks"] = []
        flags = {
            "patch": is_partial,
            "upsert": kind == "upsert",
            "deleted": "delete" in kind,
            "redact": "redact" in kind,
        }
        events.append(event | {flag: True for flag, is_set in flags.items() if is_set})
    return events


def histories(rng: random.Random, count: int, kinds: Sequence[str] = KINDS) -> dict[str, list[Event]]:
    return {f"t{n}": history(rng, f"t{n}", kinds) for n in range(count)}


def arrivals(rng: random.Random, sources: dict[str, list[Event]]) -> list[Event]:
    """Each event once or more, in any order."""
    events = [event for own in sources.values() for event in own for _ in range(rng.choice([1, 1, 2, 3]))]
    return rng.sample(events, len(events))


def outcome(events: Iterable[Event]) -> tuple[list[str], dict[str, Any], set[str]] | None:
    """The texts, `meta` and subjects that the events leave, one after the other."""
    is_living, texts, meta, subjects = False, [], {}, set()
    for event in events:
        if not event.get("patch"):
            texts, meta = [], {}
        is_living = not event.get("deleted")
        texts = [chunk["text"] for chunk in event["chunks"]] if "chunks" in event else texts
        meta = {key: value for key, value in (meta | event.get("meta", {})).items() if value is not None}
        subjects = {*event["subjects"]} | (set() if event.get("redact") else subjects)
    return (texts, meta, subjects) if is_living else None


def may_be_refused(redaction: Event, events: list[Event]) -> bool:
    """Only if a later event has replaced or deleted the text."""
    return any(each["revision"] > redaction["revision"] and ("chunks" in each or "deleted" in each) for each in events)


def stored_outcomes(client: Any, tenant: str) -> dict[str, Any]:
    return {
        record.id: ([chunk.text for chunk in record.chunks], record.meta, set(record.subjects))
        for record in client.scan(tenant)
    }
