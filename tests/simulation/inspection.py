"""Checks that look where no client can: at disks, key shares and shared memory."""

import errno
import os
from collections.abc import Container, Iterable, Iterator

import msgspec

from efface.base.items import Item
from efface.cluster.keys import keeper, replica_keys, vault
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Unreadable
from efface.engine.storage.segment_store import SegmentStore
from tests.simulation.loop import Violation
from tests.simulation.machine import Machine
from tests.simulation.storage import Drive
from tests.simulation.words import WORD, words_in
from tests.simulation.world import World

MOST_SHARDS = 16

_splits: dict[bytes, bytes] = {}  # by each share's value, the first value that was made with it


def items_on(machine: Machine, shard: int, tenant: bytes) -> dict[bytes, Item]:
    """What would be left of a slice after the worst power loss."""
    for incarnation in reversed(machine.disk.listdir(replica_keys.FOLDER)):
        folder = f"{replica_keys.FOLDER}/{incarnation}/{shard}/{tenant.hex()}"
        for key in reversed(machine.keys) if machine.disk.is_folder(folder) else ():
            try:
                return {
                    item.head.key: item
                    for item, _ in SegmentStore(machine.disk.synced(folder), folder, Cipher(key)).load()
                }
            except Unreadable:
                continue
    return {}


def check_durable(world: World, tenant: str, record: str, version: int, disks: int) -> None:
    digest = world.digests.tenant(tenant)
    key, known = world.digests.of(digest, "record", record), world.etcd.state.tenants[digest]
    holding = []
    for machine in world.machines.values():
        if len(holding) >= disks:
            return
        found = (items_on(machine, shard, digest).get(key) for shard in (known.shard_of(key), *known.shards))
        if any(item and (item.head.version >= version or item.head.purged) for item in found):
            holding.append(machine.name)
    if len(holding) < disks and not known.gone:
        raise Violation(f"durability: version {version} of {record} is acknowledged, and synced only on {holding}")


def remains(machine: Machine, words: Iterable[str], keyless: tuple[str, ...] = ()) -> str | None:
    """Says where one of the words is: in the open, or inside the encryption of a folder that is not `keyless`."""
    views = machine.disk, machine.disk.synced()
    files = b"\0".join({view.read_file(path) for view in views for path in view.paths()}).replace(bytes(32), b"\0")
    in_memory, in_the_open = set(arena_words(machine)), set(words_in(files))
    if keyless:
        opened = {view.read_file(path) for view in views for path in view.paths() if not path.startswith(keyless)}
        files = b"\0".join(opened).replace(bytes(32), b"\0")
    for word in words:
        if word in in_the_open or any(sealed in files for sealed in machine.sealed.get(word.encode(), ())):
            return f"{word} is on the disk of {machine.name}"
        if word in in_memory:
            return f"{word} is in the arena of {machine.name}"
    return None


def revoked_folders(world: World, name: str) -> tuple[str, ...]:
    """Of a node that stays a member: the replicas whose keys the shares on all disks together can no longer give."""
    state, disks = world.etcd.state, [machine.disk for machine in world.machines.values()]
    if not (node := state.nodes.get(name)) or not node.kept:
        return ()

    def can_open(secret: str, shard: int) -> bool:
        of_others = {f"{secret}/{other}" for other in range(len(state.shards)) if other != shard}
        return any(key in world.machines[name].keys for key in keys_from(disks, secret, of_others))

    return tuple(
        f"{replica_keys.FOLDER}/{incarnation}/{shard}/"
        for incarnation in range(1, node.incarnation)
        for shard in range(len(state.shards))
        if node.kept.get(shard) != incarnation and not can_open(f"node/{name}/{incarnation}", shard)
    )


def arena_words(machine: Machine) -> Iterator[str]:
    end = 0
    while machine.arena is not None:
        try:
            start = os.lseek(machine.arena, end, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        end = os.lseek(machine.arena, start, os.SEEK_HOLE)
        yield from words_in(os.pread(machine.arena, end - start, start))


def note_splits() -> None:
    """Nothing in a share tells a dealing from an earlier try at it, and a mixture of the two would open nothing."""
    split = vault.split

    def noting(secret: bytes, threshold: int, count: int) -> list[bytes]:
        values = split(secret, threshold, count)
        _splits.update(dict.fromkeys(values, values[0]))
        return values

    vault.split = noting


def shares_on(disk: Drive) -> list[keeper.Share]:
    """Those that are whole."""
    shares = []
    for name in disk.listdir(keeper.FOLDER):
        try:
            share = msgspec.msgpack.decode(disk.read_file(f"{keeper.FOLDER}/{name}"), type=keeper.Share)
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue
        shares += [share] * (share.hash.hex() == name)
    return shares


def keys_from(disks: Iterable[Drive], secret: str, but: Container[str] = ()) -> Iterator[bytes]:
    """What each dealing's shares on these disks combine to, and its replicas' keys, for each secret that begins so."""
    dealings: dict[tuple[str, bytes], dict[int, keeper.Share]] = {}
    for share in (share for disk in disks for share in shares_on(disk) if f"{share.secret}/".startswith(f"{secret}/")):
        dealings.setdefault((share.secret, _splits[share.value]), {})[share.index] = share
    for (name, _), shares in dealings.items():
        if name not in but:
            yield (key := vault.combine(list(shares.values())))
            yield from (replica_keys.derive(key, shard) for shard in range(MOST_SHARDS))


def check_unopenable(revoked: Machine, secret: str, machines: Iterable[Machine], shards: Iterable[int]) -> None:
    """Not with any minority, and not with all the disks there are. A certificate has vouched for these shards."""
    state = revoked.world.etcd.state
    node = state.nodes[revoked.name]
    # The keys of lost shards' replicas outlive their node's, and no certificate speaks of them before they have gone.
    kept = {*map(node.secret_of, node.kept), *(old.secret for old in state.obsolete if old.secret.count("/") == 3)}
    kept -= {f"{secret}/{shard}" for shard in shards}
    if any(key in revoked.keys for key in keys_from((machine.disk for machine in machines), secret, kept)):
        raise Violation(f"revocation: the shares that are left open the disk of {revoked.name}")


def remains_on(taken_out: list[Drive], machine: Machine, words: list[str], others: list[Machine]) -> str | None:
    """Says where one of the words can be read on a disk that was taken out, given its shares and those of the rest."""
    for disk in taken_out:
        files = b"\0".join({disk.read_file(path) for path in disk.paths() if path.startswith(replica_keys.FOLDER)})
        held = sorted(word for word in words if any(each in files for each in machine.sealed.get(word.encode(), ())))
        if held:
            for key in keys_from([disk, *(other.disk for other in others)], f"node/{machine.name}"):
                if key in machine.keys and Cipher(key).fingerprint in files:
                    return f"{held[0]} is on a disk that was taken out of {machine.name}, and its key lives"
    return None


def check_nothing_outside_custodians(world: World) -> None:
    places = {"the control log": world.etcd.entries.raw}
    for machine in world.machines.values():
        places |= {
            f"{machine.name}'s {name} database": images[-1:] for name, images in machine.databases.images().items()
        }
    for place, contents in places.items():
        if found := WORD.search(b"\0".join(contents)):
            raise Violation(f"custody: {found[0].decode()} is in {place}")
