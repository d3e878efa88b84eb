"""A damaged file gives what was written, or an error that names it. It never gives something else."""

import asyncio
import contextlib
import io
from types import SimpleNamespace

import apsw
import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.base.config import settings
from efface.base.config.layout import init_cluster
from efface.base.config.settings import ConfigError
from efface.base.errors import Unavailable
from efface.bundle.stores.objects import ArchiveError
from efface.client.access import find_nodes
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.etcd import notes
from efface.cluster.keys import keeper
from efface.snapshots.bundle import HEAD, Head
from efface.snapshots.restore import seed
from tests.fakes.disk import MemoryDisk
from tests.fuzz.damage import damaged, fuzz, in_memory_of
from tests.snapshots.world import OPERATOR, SECRET, World


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    return init_cluster(tmp_path_factory.mktemp("fuzz"), ["127.0.0.1:7700"], settings={"etcd_bin": "/etcd"})[0]


@contextlib.contextmanager
def damaging(path, data):
    whole = path.read_bytes()
    path.write_bytes(data.draw(damaged(whole)))
    try:
        with in_memory_of():
            yield
    finally:
        path.write_bytes(whole)


@fuzz
@given(st.sampled_from([settings.NODE_FILE, settings.SECRETS_FILE]), st.data())
def test_a_nodes_configuration(config, name, data):
    with damaging(config.folder / name, data), contextlib.suppress(ConfigError):
        loaded = settings.load(config.folder)
        assert all(path.is_absolute() for path in loaded.settings.paths().values())
        if b"\nchecksum = " in (config.folder / settings.SECRETS_FILE).read_bytes():
            assert (loaded.cluster_secret, loaded.audit_key) == (config.cluster_secret, config.audit_key)


@fuzz
@given(st.data())
def test_a_clients_configuration(config, data):
    with damaging(config.folder.parent / "client.toml", data), contextlib.suppress(ValueError):
        assert all(node.headers.count(b"\n") == 3 for node in find_nodes(config.folder.parent, None, None, None))


@pytest.fixture(scope="module")
def notebook(config):
    async def write():
        notebook = notes.Notebook(config)
        for seqno in (10, 20):
            await notebook.save(seqno)
        return notebook

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(notes, "SLOT_BYTES", 200)
        patch.setattr(notes, "MEMORY_FOLDER", config.folder)
        yield asyncio.run(write())


@fuzz
@given(st.data())
def test_notes_and_rollback_counters(config, notebook, data):
    with damaging(notes.notes_path(config), data):
        assert notes.read_notes(config).rollback_counter in (0, 10, 20)
    with damaging(notes.memory_path(config.cluster_id, config.me.name), data):
        assert isinstance(notebook.counter_in_memory(), int | None)


SHARE = keeper.Share(keeper.FORMAT, "n1", 0, 1, bytes(range(32)))


@fuzz
@given(damaged(msgspec.msgpack.encode(SHARE)))
def test_a_key_share(raw):
    disk, handlers = MemoryDisk(0), {}
    disk.write_file(f"{keeper.FOLDER}/{SHARE.hash.hex()}", raw)
    env = SimpleNamespace(node="n1", disk=disk, net=SimpleNamespace(handle=handlers.__setitem__))
    keeper.Keeper(SimpleNamespace(env=env, state=SimpleNamespace(dealings={}), booted=True), lambda: None)
    try:
        assert asyncio.run(handlers[keeper.GetShare](keeper.GetShare(SHARE.hash))) == SHARE
    except Unavailable:
        assert not disk.listdir(keeper.FOLDER)


@pytest.fixture(scope="module", params=[False, True], ids=["sealed", "plain"])
def saved(request):
    async def save():
        world = await World(request.param).open()
        for name in "abc":
            world.record(name, name)
        world.summary("s", "a", "b")
        await world.take(1)
        return world.site, await world.texts(1)

    return asyncio.run(save())


@fuzz
@given(st.data())
def test_snapshots_and_the_bundle(saved, data):
    async def read():
        await world.open(create=False)
        await world.erase("c")
        return await world.texts(1)

    site, texts = saved
    world = World(site.plain, site.content.copy(), site.bundle.copy())
    objects = data.draw(st.sampled_from([world.site.content.objects, world.site.bundle.objects]))
    name = sorted(objects)[data.draw(st.integers(0, len(objects) - 1))]
    objects[name] = data.draw(damaged(objects[name]))
    with in_memory_of(), contextlib.suppress(ArchiveError):
        found, kept = asyncio.run(read()), {name: text for name, text in texts.items() if name != "c"}
        assert found == kept or world.losses  # nothing is left out without a word
        assert {loss.name for loss in world.losses} <= {name}
        assert len(kept) - len(found) <= sum(loss.items or len(kept) for loss in world.losses)  # 0 is for unknown
        assert all(text in (kept[name], []) for name, text in found.items())


@fuzz
@given(st.data())
def test_the_head_as_a_restore_reads_it(saved, data):
    with in_memory_of(), contextlib.suppress(ArchiveError):
        head = Head.decode(data.draw(damaged(saved[0].bundle.objects[HEAD])), "the bundle")
        assert head.secret(OPERATOR) == SECRET
        assert head.catalog(SECRET).credentials == saved[0].credentials


ENTRIES = [c.encode(c.Entry(c.FORMAT, n, b"", 0, 0, [c.Erase(b"t", b"t", bytes(16), b"\0", None, "")])) for n in (1, 2)]


@fuzz
@given(st.data())
def test_the_log_that_a_restore_leaves(config, data):
    whole, archive = io.BytesIO(), LocalLog(apsw.Connection(":memory:"))
    seed.begin_log(whole)
    for entry in ENTRIES:
        seed.write_page(whole, [entry])
    (config.folder / seed.LOG_FILE).write_bytes(data.draw(damaged(whole.getvalue())))
    with in_memory_of(), contextlib.suppress(ValueError):
        seed.plant_log(config, archive)
    assert archive.read(0) in (ENTRIES, ENTRIES[:1], [])
