"""Cases that the simulation's own judges must not overlook."""

import asyncio

import msgspec
import pytest

from efface.api import schemas as s
from efface.cluster.keys import keeper, vault
from tests.simulation import inspection
from tests.simulation.history import Erasure, History, Post
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import TENANT, scenario, summarise, write
from tests.simulation.settling import settle
from tests.simulation.storage import Drive
from tests.simulation.words import words_in


@scenario()
async def test_shares_of_another_try_do_not_hide_a_key_that_lives(_):
    key, disk = bytes(range(32)), Drive(1)
    first, second = vault.split(key, 2, 3), vault.split(key, 2, 3)
    for index, value in (1, first[0]), (2, first[1]), (3, second[2]):
        share = keeper.Share(1, "node/n1/1", 7, index, value)
        disk.write_file(f"{keeper.FOLDER}/{share.hash.hex()}", msgspec.msgpack.encode(share))
    assert key in inspection.keys_from([disk], "node/n1")


@pytest.mark.parametrize("erased", [False, True])
def test_a_summary_is_excused_only_by_an_erasure_in_some_post_of_its_parent(erased):
    history = History()
    first, second = history.word("r", "t"), history.word("r", "t")

    def post(name: str, parent: s.Parent, record: str, recipe: str | None = None) -> None:
        made = Post(s.Artifact(name, "summary", [parent], recipe, "text"), history.origins[record], history.tick())
        history.posts[name] = [made]
        history.attempts[name].append(made)

    post("parent", s.Parent(record=first), first)
    post("child", s.Parent(artifact="parent", version=1), first, "summary")
    post("parent", s.Parent(record=second), second)
    if erased:
        history.erasures[second] = Erasure("t", s.Target(record=second))
    assert history.must_exist("child", ()) != erased


@scenario()
async def test_a_post_goes_with_an_ancestor_that_only_the_meta_of_its_parent_showed(clients):
    history, former, later = clients.history, await write(clients), await write(clients)
    await clients.post(top := history.word("a", TENANT), [former])
    await clients.post(parent := history.word("a", TENANT), [], [await clients.get_artifact(top)], "digest", False)
    await clients.post(top, [later])
    while not (read := await clients.get_artifact(parent)):
        for job in await clients.lease(["digest"], 5):
            await clients.complete(job)
        await asyncio.sleep(1)
    assert former not in history.origins_of(words_in(read.text))
    assert await clients.post(child := history.word("a", TENANT), [], [read]) == "stored"
    assert history.must_exist(child, ())
    await clients.wait_complete(await clients.erase(former))
    assert not await clients.get_artifact(child)
    assert not history.must_exist(child, ())
    await settle(clients, ["digest"])


@scenario()
async def test_a_child_that_awaits_a_lost_post_is_built_once_the_client_has_posted_again(clients):
    former, later = await write(clients), await write(clients)
    await clients.post(parent := clients.history.word("a", TENANT), [former])
    child = await summarise(clients, [], parent)
    snapshot = await take_snapshot(clients)
    await clients.post(parent, [later])
    await clients.wait_complete(await clients.erase(former))
    destroy(clients.world)
    await restore_and_wait(clients, snapshot)
    await asyncio.sleep(20)
    assert [one.artifact for one in (await clients.read("list_jobs", request=s.JobsQuery(TENANT))).inputs] == [child]
