"""Reads and decrypts a whole snapshot as a restore would, and keeps nothing of it but counts."""

from collections import Counter
from dataclasses import dataclass

from efface.base.items import Kind
from efface.cluster.control.commands import Loss
from efface.cluster.control.snapshots import OUTDATED
from efface.snapshots import slices
from efface.snapshots.restore.remains import Remains
from efface.snapshots.section import Section


@dataclass(frozen=True)
class Findings:
    counts: Counter[str]  # of tenants, records, chunks and artifacts
    losses: list[Loss]


async def check(remains: Remains, snapshot: str) -> Findings:
    known, by_slice = remains.state.snapshots.by_id[snapshot], dict[tuple[int, bytes], Counter[str]]()
    seen = {OUTDATED}

    async def read(section: Section, tenant: bytes) -> None:
        keys, counts = await section.key_file(tenant), Counter[str]()
        for file, _ in slices.files_in(keys, known.number):
            seen.add(file.name)
            async for items in slices.read(section, tenant, keys, file, known.number, not section.losses):
                bodies = [(item.head.kind, item.body) for item in items if item.body and not item.head.deleted]
                counts["records"] += sum(kind is Kind.RECORD for kind, _ in bodies)
                counts["chunks"] += sum(len(body.chunks) for kind, body in bodies if kind is Kind.RECORD)
                counts["artifacts"] += sum(kind is Kind.ARTIFACT for kind, _ in bodies)
        by_slice[section.shard, tenant] = counts

    found = [loss for loss in await remains.each_slice(read) if loss.first <= known.number <= loss.last]
    # The log knows of files whose keys were dropped, and which the snapshot therefore no longer lists.
    seen.update(loss.name for loss in found)
    dropped = [loss for name, loss in known.damage.items() if name not in seen]
    total = sum(by_slice.values(), Counter(tenants=len({tenant for (_, tenant), some in by_slice.items() if +some})))
    return Findings(total, found + dropped)
