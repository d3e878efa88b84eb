"""Release 0.2.0 kept an artifact's `meta` through an erasure. The upgrade takes it out of the snapshots by itself."""

import asyncio

from efface.base.config import recovery_key
from efface.bundle.stores.places import open_store
from efface.cluster.control import commands as c
from efface.cluster.control import local_log
from efface.node.databases import Databases
from efface.snapshots.format import content
from efface.snapshots.restore.remains import Remains
from tests.snapshots.living import until
from tests.upgrade import sample


async def saved_artifacts(folder) -> bytes:
    """All rows that the recovery key opens, outlines too."""
    places = open_store(str(folder / "snapshots")), open_store(str(folder / "recovery/bundle"))
    remains, rows = await Remains.open(*places, recovery_key.read(folder / "recovery.key"), open_store), []
    await remains.replay(remains.pages())

    async def read(section, tenant):
        for file in (file for file in (await section.key_file(tenant)).files if file.artifacts):
            data, index = await content.read(places[0], file), await content.read_index(places[0], file)
            for start, end, key in zip(*index.frames(), file.tree.keys(), strict=True):
                rows.append(key and content._open(data[start:end], key, file))

    await remains.each_slice(read)
    return b"".join(filter(None, rows))


def test_the_snapshots_lose_it_with_no_new_erasure(tmp_path):
    sample.unpack("7b6c808b", tmp_path)

    def holds(words: str) -> bool:
        return words.encode() in asyncio.run(saved_artifacts(tmp_path))

    def is_purged() -> bool:
        stored = local_log.LocalLog(Databases(tmp_path / "n1/data").open(local_log.DATABASE))
        commands = (command for entry in stored.entries(0) for command in entry.commands)
        purged = {command.shard for command in commands if isinstance(command, c.SnapshotsUpgraded)}
        return len(purged) == len(stored.last_checkpoint().shards)

    assert holds(sample.QUOTED)
    with sample.running(tmp_path):
        until(is_purged)
    assert not holds(sample.QUOTED) and holds("nobody's words")
