"""The `cluster.pub` that a restore writes vouches for every certificate that the lost cluster may have given."""

import tempfile

from efface.cluster.control import commands as c
from efface.snapshots.restore import restoration, seed
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@simulated()
async def test_a_certificate_is_vouched_for_though_the_bundle_lacks_the_entry_that_showed_it(shop):
    await shop.store(record("r", "text", who="ada"))
    head = (await shop.certificate(await shop.erase("ada")))["log"]["head"]
    entries = list(shop.world.etcd.entries.raw)
    shown = max(at for at, raw in enumerate(entries) if any(type(one) is c.Bundled for one in c.decode(raw).commands))
    with tempfile.TemporaryFile() as log_file:
        seed.begin_log(log_file)
        seed.write_page(log_file, entries[:shown])
        heads = restoration._heads(shop.world.config.cluster_id, log_file)
    assert (head["size"], bytes.fromhex(head["root"])) in heads
