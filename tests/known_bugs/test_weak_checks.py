"""A check passes what it should refuse."""

import contextlib
import time
from unittest.mock import patch

import msgspec
from msgspec.structs import asdict, replace

from efface.base.config.trust import Charter, Trust
from efface.engine.storage.files import SegmentFiles
from efface.engine.storage.segment import Segment
from efface.engine.storage.shredding import Shredder
from efface.proof import check
from efface.proof.documents import Certificate, Inclusion, Signed
from efface.proof.receipt import Signer
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.sabotage import KEPT, SECRET, sabotage
from tests.simulation.scripted import reach, simulated
from tests.simulation.storage import Drive


def signed_by(config, document):
    name, admission = config.me.name, config.admissions[config.me.name]
    signer = Signer(config.cluster_id, name, config.node_signing_key, lambda: admission, lambda _: b"")
    own = {field: value for field, value in asdict(document).items() if field not in Signed.__struct_fields__}
    return signer.sign(type(document), **own)


@known_bug("former_nodes_sign_under_old_key_file")
@simulated(nodes=5)
async def test_what_two_former_nodes_of_five_sign_does_not_verify_under_an_earlier_key_file(shop):
    world, former = shop.world, ["n4", "n5"]
    earlier = Trust(world.signing_key.public_key().public_bytes_raw(), Charter(written_ms=int(time.time() * 1000)))

    def verifies(certificate):
        with contextlib.suppress(check.Invalid):
            check.check(certificate, earlier)
            return True
        return False

    await shop.store(record("a", "text", who="ada"))
    true = msgspec.convert(await shop.certificate(await shop.erase("ada")), Certificate)
    need(verifies(true), "a true certificate to verify")
    for name in former:
        await shop.through("n1").ask("remove_node", id=name)
        await reach("a node to be withdrawn", lambda name=name: name in world.etcd.state.admissions.withdrawn)
    false, folders = replace(true, erasure="00" * 16), [world.machines[name].config for name in former]
    head = replace(true.log.head, size=1, root=check.claimed_leaf(false).hex())
    first, second = (signed_by(folder, head) for folder in folders)
    false = replace(false, log=Inclusion(index=0, path=[], head=first, cosigned=[second]))
    assert not verifies(signed_by(folders[0], false))


@known_bug("verification_misses_skipped_step")
@simulated(encrypt=False)
async def test_no_erasure_completes_on_a_purge_that_skipped_its_fsync(shop):
    overwrite = Shredder._overwrite
    await shop.store(record("a", SECRET, who="ada"), record("b", KEPT * 1000))
    sabotage(Shredder, "_overwrite", lambda *given: overwrite(*given[:-1], syncs=False), "n2")
    status = await shop.status_after(20, await shop.erase("ada"))
    durable = shop.world.machines["n2"].disk.synced()
    unsynced = [path for path in durable.paths() if SECRET.encode() in durable.read_file(path)]
    assert status.state != "complete" or not unsynced


@known_bug("verification_misses_skipped_step")
@simulated(encrypt=False)
async def test_no_erasure_completes_on_a_purge_that_deleted_a_file_without_overwriting_it(shop):
    remove, zero, unwiped = Drive.remove, Segment.zero, []

    def note_and_remove(disk, path):
        if SECRET.encode() in (disk.read_file(path) or b""):
            unwiped.append(path)
        remove(disk, path)

    await shop.store(record("a", SECRET, who="ada"))
    sabotage(Segment, "zero", lambda segment, *given: segment.live_bytes and zero(segment, *given), "n2")
    sabotage(Drive, "remove", note_and_remove, "n2")
    with patch.object(SegmentFiles, "active", property(lambda _: None, lambda *_: None), create=True):
        await shop.store(record("a", "edited", who="ada"))  # in a new file, which empties the first
    status = await shop.status_after(20, await shop.erase("ada"))
    assert status.state != "complete" or not unwiped
