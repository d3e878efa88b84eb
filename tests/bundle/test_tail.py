"""The tail and its parts, on a real folder."""

import asyncio

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from efface.base.config.layout import Credentials
from efface.bundle import succession
from efface.bundle.sealing import unseal
from efface.bundle.stores.objects import ArchiveError, Conflict
from efface.bundle.stores.places import open_store
from efface.bundle.tail import TAIL, Bundle, Tail

KEY = X25519PrivateKey.generate()
FORMAT = b"efface-bundle-3\n"
ENTRIES = [b"entry %d" % number for number in range(1, 8)]


@pytest.fixture(autouse=True)
def short_waits(monkeypatch):
    for name in "HEARTBEAT_S", "WATCH_S", "LOOK_LASTS_S":
        monkeypatch.setattr(succession, name, getattr(succession, name) / 40)


def bundle_in(folder, cluster="one"):
    credentials = Credentials(*(cluster.encode().ljust(32, fill) for fill in (b"a", b"b", b"c")))
    return Bundle(open_store(str(folder)), cluster, credentials, KEY.public_key().public_bytes_raw())


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


async def filled(folder):
    async def pages():
        yield ENTRIES[:3]
        yield ENTRIES[3:5]

    bundle = bundle_in(folder)
    return bundle, await bundle.swap(replace(await succession.begin(bundle, pages()), position=7, entries=ENTRIES[5:]))


async def entries_of(bundle, after=0):
    return [entry async for page in bundle.pages(await bundle.require(), after) for entry in page]


async def test_the_recovery_key_alone_reads_the_log_from_any_position(tmp_path):
    await filled(tmp_path)
    bundle = await Bundle.unlock(open_store(str(tmp_path)), KEY)
    for after in range(8):
        assert await entries_of(bundle, after) == ENTRIES[after:]
    assert not any(b"entry" in path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
    with pytest.raises(ArchiveError, match="does not open"):
        await Bundle.unlock(bundle.store, X25519PrivateKey.generate())
    with pytest.raises(ArchiveError, match="another cluster"):
        await bundle_in(tmp_path, "two").read()


async def test_no_changed_bit_of_the_tail_is_believed_and_one_costs_nothing(tmp_path):
    bundle, tail = await filled(tmp_path)
    sound = (tmp_path / TAIL).read_bytes()
    for at in range(len(sound)):
        (tmp_path / TAIL).write_bytes(flipped(sound, at))
        assert replace(await (await Bundle.unlock(bundle.store, KEY)).read(), tag=tail.tag) == tail
    label, sealed = msgspec.msgpack.decode(sound.removeprefix(FORMAT))
    alone = FORMAT + msgspec.msgpack.encode((label[:5], sealed))  # as earlier releases wrote it
    (tmp_path / TAIL).write_bytes(alone)
    assert replace(await bundle.read(), tag=tail.tag) == tail
    for at in range(len(alone)):
        (tmp_path / TAIL).write_bytes(flipped(alone, at))
        with pytest.raises(ArchiveError):
            await bundle.read()


async def test_a_node_of_the_last_release_can_read_a_claim(tmp_path):
    """It would take any other tail for damaged, and serve on beside the restored cluster."""

    class Label(msgspec.Struct, array_like=True):
        cluster: str
        generation: int
        position: int
        salt: bytes
        sealed_credentials: bytes

    bundle, _ = await filled(tmp_path)
    await succession.claim(bundle)
    data = (tmp_path / TAIL).read_bytes().removeprefix(FORMAT)
    label, sealed = msgspec.msgpack.decode(data, type=tuple[Label, bytes])
    assert unseal(bundle.key(msgspec.msgpack.encode(label)), TAIL, sealed, Tail).generation == 1


async def test_a_claim_takes_in_every_swap_that_succeeded_and_fails_every_later_one(tmp_path):
    bundle, tail = await filled(tmp_path)

    async def append():
        nonlocal tail
        with pytest.raises(Conflict):
            while True:
                tail = await bundle.swap(replace(tail, position=tail.position + 1))
                await asyncio.sleep(0.01)

    appending = asyncio.create_task(append())
    assert await succession.advances(bundle)
    claimed = await succession.claim(bundle)
    await appending
    assert claimed.generation == 1 and claimed.position >= tail.position > 7
    assert not await succession.advances(bundle)


async def test_a_bundle_that_has_moved_leads_to_the_new_place_and_cannot_be_claimed(tmp_path):
    bundle, tail = await filled(tmp_path / "old")
    for _ in range(2):
        await succession.move(bundle, open_store(str(tmp_path / "new")))
    moved, found = await succession.follow_moves(bundle, open_store)
    assert (moved.store.place, found.origin) == (str(tmp_path / "new"), tail.origin)
    assert await entries_of(moved) == ENTRIES
    with pytest.raises(ArchiveError, match="has moved"):
        await succession.claim(bundle)
    await succession.move(moved, bundle.store)
    assert (await succession.follow_moves(moved, open_store))[0].store.place == bundle.store.place


async def test_no_bundle_is_begun_over_another(tmp_path):
    bundle, _ = await filled(tmp_path)
    with pytest.raises(ArchiveError, match="already"):
        await succession.begin(bundle, None)
    assert await entries_of(bundle) == ENTRIES
