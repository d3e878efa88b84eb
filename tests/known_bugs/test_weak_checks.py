"""A check passes what it should refuse."""

import contextlib
import time

import msgspec
from msgspec.structs import asdict, replace

from efface.base.config.trust import Charter, Trust
from efface.proof import check
from efface.proof.documents import Certificate, Inclusion, Signed
from efface.proof.receipt import Signer
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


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
