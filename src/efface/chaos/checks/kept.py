"""What was acknowledged and not erased stays, whole and under the right version."""

from collections import defaultdict
from collections.abc import Iterator

import msgspec

from efface.chaos import canaries, models
from efface.chaos.facts import NEVER, SEARCHABLE_S, Facts, chunk_texts
from efface.chaos.history import UNDECIDED, Call

RECALL = 0.95


class _Hit(msgspec.Struct, gc=False):
    text: str
    record: str | None = None
    artifact: str | None = None


class _Found(msgspec.Struct, gc=False):
    hits: list[_Hit]
    partial: bool


_found = msgspec.json.Decoder(_Found).decode


def is_decided(call: Call) -> bool:
    if call.status == 200 and call.op.startswith("search"):
        return not _found(call.reply).partial
    return call.status not in UNDECIDED


def shortfall(facts: Facts, call: Call, due: float) -> str | None:
    """What a decided read of a record lacks of the writes that were acknowledged before `due`."""
    writes = [write for write in facts.owed(call.about, call) if write.call.end < due]
    if not writes:
        return None
    last = max(writes, key=lambda write: write.version or 0)
    acknowledged = f"{last.word}, version {last.version}, acknowledged by n{last.call.node + 1} at {last.call.end:.4f}"
    if call.status != 200:
        return f"{acknowledged}, is missing"
    if call.op != "get_record":
        return (
            None
            if any(hit.record == call.about for hit in _found(call.reply).hits)
            else f"{acknowledged}, is not found"
        )
    record = call.json()
    if record["version"] < last.version:
        return f"{acknowledged}, is replaced by an older one"
    shown = set(map(canaries.named_by, record["subjects"]))
    if dropped := {subject for write in writes for subject in write.item["subjects"]} - shown:
        return f"{acknowledged}, has lost the subjects {sorted(dropped)}"
    return None


def artifact_shortfall(facts: Facts, call: Call) -> str | None:
    if call.status != 200:
        return f"{call.about}, of the parents {facts.parents(call.about)}, is missing"
    shown = {canaries.item_of(word) for word in canaries.record_words(call.json()["text"])}
    lacking = facts.lasting_sources(call.about) - shown
    return f"{call.about} lacks {sorted(lacking)}, which nobody erased" if lacking else None


def _last_words(facts: Facts, op: str) -> dict[tuple[str, int], Call]:
    """Each node's last answer about each item, once the faults were over. A decided one outranks the others."""
    last: dict[tuple[str, int], Call] = {}
    for call in facts.by_op[op]:
        if facts.healed and call.start >= facts.healed.end:
            key = call.about, call.node
            if key not in last or is_decided(call):
                last[key] = call
    return last


def _unsettled(facts: Facts, op: str, items: list[str]) -> Iterator[str]:
    last = _last_words(facts, op)
    for item in filter(facts.lasts, items):
        for node in facts.healed.nodes if facts.healed else []:
            call = last.get((item, node))
            if call is None or not is_decided(call):
                yield f"n{node + 1} gave no answer about {item} after the faults: {call}"
            elif lack := artifact_shortfall(facts, call) if item in facts.artifacts else shortfall(facts, call, NEVER):
                yield f"{lack}: {call}"


def no_lost_write(facts: Facts) -> Iterator[str]:
    yield from _unsettled(facts, "get_record", list(facts.records))
    yield from _unsettled(facts, "search_words", list(facts.records))
    by_vector = [call for call in _last_words(facts, "search_vector").values() if facts.lasts(call.about)]
    missed = [call for call in by_vector if shortfall(facts, call, NEVER)]
    if len(missed) > (1 - RECALL) * len(by_vector):
        yield f"{len(missed)} of {len(by_vector)} searches for a record's own vector miss it, such as {missed[0]}"


def searchable_within_60_s(facts: Facts, call: Call) -> Iterator[str]:
    if (
        call.op in ("get_record", "search_words")
        and facts.doubtful_from.get(call.about, 0) > call.end
        and is_decided(call)
        and (lack := shortfall(facts, call, call.start - SEARCHABLE_S))
    ):
        yield f"{lack}: {call}"


def no_bystander_erased(facts: Facts) -> Iterator[str]:
    for record, writes in facts.records.items():
        for write in writes:
            causes = [facts.doubtful_from[record], *(facts.asked.get(s, NEVER) for s in write.item["subjects"])]
            if write.status == "erased" and min(causes) > write.call.end:
                yield f"{record} is called erased, but nobody had asked for that: {write.call}"
    for artifact, writes in facts.artifacts.items():
        for write in writes:
            if (
                write.status == "erased"
                and min(facts.doubtful_from[r] for r in facts.ancestors(artifact)) > write.call.end
            ):
                yield f"{artifact} is called erased, but nothing behind it was: {write.call}"
    yield from _unsettled(facts, "get_artifact", [a for a, w in facts.artifacts.items() if not w[0].item.get("recipe")])


def summaries_come_back(facts: Facts) -> Iterator[str]:
    return _unsettled(facts, "get_artifact", [a for a, w in facts.artifacts.items() if w[0].item.get("recipe")])


def _is_of_tenant(facts: Facts, item: str, text: str, tenant: str) -> bool:
    """The cluster names its nightly summaries itself, so those are judged by the records that they quote."""
    if item.startswith("nightly/"):
        words = text.split()
        return bool(words) and all(_is_of_tenant(facts, word.partition("v")[0], "", tenant) for word in words)
    writes = facts.records.get(item) or facts.artifacts.get(item) or []
    return bool(writes) and writes[0].call.tenant == tenant


def only_written_data_is_served(facts: Facts, call: Call) -> Iterator[str]:
    """A damaged file, or another tenant's item, would show here."""
    if call.status != 200:
        return
    if call.op == "get_record":
        if not any(chunk_texts(w.item) == chunk_texts(call.json()) for w in facts.records.get(call.about, [])):
            yield f"nobody wrote this record: {call}"
    elif call.op.startswith("search"):
        for hit in _found(call.reply).hits:
            named = hit.record in facts.records if hit.record else hit.artifact not in facts.records
            if not (named and _is_of_tenant(facts, hit.record or hit.artifact or "", hit.text, call.tenant)):
                yield f"{hit.record or hit.artifact} is not of this tenant: {call}"
            elif hit.record and not (hit.text in facts.texts and hit.text.startswith(hit.record)):
                yield f"nobody wrote {hit.text!r} in {hit.record}: {call}"
            elif hit.artifact and canaries.in_text(hit.text) != hit.text.split():
                yield f"nobody wrote {hit.text!r} in {hit.artifact}: {call}"


def no_search_mixes_models(_: Facts, call: Call) -> Iterator[str]:
    if call.op == models.SEARCH and call.status == 200:
        found = call.json()
        if mixed := [hit["record"] for hit in found["hits"] if hit["score"] < models.LEAST_SCORE]:
            yield f"the vectors of {mixed} are of another model: {call}"
        if not found["partial"] and (lacking := set(models.RECORDS) - {hit["record"] for hit in found["hits"]}):
            yield f"the search is not partial, and lacks {sorted(lacking)}: {call}"


def shown_versions(facts: Facts) -> dict[str, list[tuple[int, str, Call]]]:
    """Each item's versions as replies showed them, with the text that each stood for."""
    seen = defaultdict(list)
    for item in (*facts.records, *facts.artifacts):
        for write in facts.stored(item):
            if write.version is not None and (item in facts.records or "text" in write.item):
                seen[item].append((write.version, write.item.get("text", write.word), write.call))
    for call in (*facts.answered("get_record"), *facts.answered("get_artifact")):
        shown = call.json()
        text = shown["text"] if "text" in shown else shown["chunks"][0]["text"].split()[0]
        seen[call.about].append((shown["version"], text, call))
    return seen


def versions_only_rise(facts: Facts) -> Iterator[str]:
    """A read may lag, so it proves that a version existed, and not that it was the latest."""
    versions = shown_versions(facts)
    for item, seen in versions.items():
        texts: dict[int, tuple[str, Call]] = {}
        for version, text, call in seen:
            if (first := texts.setdefault(version, (text, call)))[0] != text:
                yield f"version {version} of {item} is used twice: {first[1]}; and {call}"
                break
        for write in facts.stored(item):
            if write.is_first_attempt and write.version is not None:
                for version, _, call in seen:
                    if call.end < write.call.start and version >= write.version:
                        yield f"{item} had version {version}: {call}; and then got {write.version}: {write.call}"
                        break


def repeating_changes_nothing(facts: Facts) -> Iterator[str]:
    for record, writes in facts.records.items():
        stored = facts.stored(record)
        by_cluster = {(facts.is_lost(write.call), write.version) for write in stored}
        if len({write.word for write in writes}) == 1 and len(by_cluster) > len(dict(by_cluster)):
            yield f"one write of {record} got the versions {[(w.version, round(w.call.end, 4)) for w in stored]}"
    for target, ids in facts.erasure_ids.items():
        if len(ids) > 1:
            yield f"erasing {target} gave the ids {sorted(ids)}"


def stale_parents_are_refused(facts: Facts) -> Iterator[str]:
    versions = shown_versions(facts)
    for artifact in facts.artifacts:
        for write in (write for write in facts.stored(artifact) if write.is_first_attempt):
            for parent in write.item["parents"]:
                for version, _, call in versions.get(parent.get("artifact"), []):
                    is_kept = facts.is_lost(write.call) or not facts.is_forfeit(call)
                    if is_kept and call.end < write.call.start and version > parent["version"]:
                        yield f"{parent} had been replaced: {call}; yet it was taken as a parent: {write.call}"
                        break
