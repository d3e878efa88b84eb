"""A scan that reaches its end has given each record that lived throughout it, once."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from efface.chaos.facts import Facts, chunk_texts
from efface.chaos.history import Call


def finished_scans(facts: Facts) -> list[list[Call]]:
    """The pages of each. A call's `about` names its scan."""
    scans = defaultdict(list)
    for call in facts.answered("scan"):
        scans[call.about].append(call)
    return [pages for pages in scans.values() if pages[-1].json()["next"] is None]


def scans_are_whole(facts: Facts) -> Iterator[str]:
    for pages in finished_scans(facts):
        first, last = pages[0], pages[-1]
        records = [record for page in pages for record in page.json()["records"]]
        versions = {record["id"]: record["version"] for record in records}
        if len(versions) < len(records):
            yield f"{Counter(record['id'] for record in records).most_common(1)[0][0]} came twice: {first}"
        for record in records:
            writes = [write for write in facts.records.get(record["id"], []) if write.call.tenant == first.tenant]
            if not any(chunk_texts(write.item) == chunk_texts(record) for write in writes):
                yield f"nobody wrote {record} to this tenant: {first}"
        for name, writes in facts.records.items():
            if writes[0].call.tenant == first.tenant and facts.doubtful_from[name] > last.end:
                owed = [write.version or 0 for write in facts.owed(name, last) if write.call.end < first.start]
                if owed and versions.get(name, -1) < max(owed):
                    yield f"{name} had version {max(owed)}, and the scan gave {versions.get(name, 'none')}: {first}"
