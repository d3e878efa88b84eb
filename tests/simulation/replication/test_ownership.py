"""The file that says whose a data folder is can rot like any other."""

import pytest
from msgspec.structs import replace

from efface.base.config import ownership
from efface.base.config.settings import ConfigError
from tests.simulation.scenarios import scenario


@scenario()
async def test_no_flipped_bit_keeps_a_node_from_its_own_folder(clients):
    world, machine = clients.world, clients.world.machines["n1"]
    disk, config, settings = machine.disk.image(), machine.config, world.etcd.state.settings.values
    sound = disk.read_file(ownership.FILE)
    for bit in range(8 * len(sound)):
        damaged = bytearray(sound)
        damaged[bit // 8] ^= 1 << bit % 8
        disk.write_file(ownership.FILE, bytes(damaged))
        if bit % 2:
            ownership.check(disk, config)
        assert ownership.record(disk, config, settings) == []
        assert disk.read_file(ownership.FILE) == sound
    with pytest.raises(ConfigError, match="holds the data of n1"):
        ownership.check(disk, replace(config, me=world.member(2)))
