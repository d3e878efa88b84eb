"""A part of an artifact's name stands for a person only if the artifact was made from a record of hers."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.engine.namesakes import Namesakes
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundling import Backup
from tests.simulation.erasure.test_spellings import preview
from tests.simulation.folders import remains_on_disks, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.redactions import open_shop, result_of
from tests.simulation.scripted import simulated
from tests.simulation.words import make_word


async def erase(shop, who, lost):
    """Checks first that the preview and the lineage foretell the loss of just these artifacts."""
    reaches, lineage = await preview(shop, who), await shop.ask("lineage", s.LineageQuery(subject=who))
    assert reaches.lost_artifacts == lineage.lost_artifacts == lost
    assert reaches.total.lost_artifacts == reaches.results[0].lost_artifacts == len(lost)
    return await shop.certificate(await shop.erase(who))


@pytest.mark.parametrize("is_waiting", [False, True])
@pytest.mark.parametrize(("who", "name", "kind"), [("v2", "week", "digest-v2"), ("billing", "topic/billing", "topic")])
@simulated(nodes=1)
async def test_the_erasure_of_a_stranger_whom_a_name_matches_costs_no_artifact(shop, who, name, kind, is_waiting):
    await shop.store(record("hers", "secret", who=who), record("his", "kept"), record("third", "other"))
    await shop.store(replace(summary(name, ["his", "third"], "text"), kind=kind))
    for person in ["of third", who] if is_waiting else [who, "of third"]:
        await erase(shop, person, lost=[])
    await shop.serve()
    assert await shop.text(name) == "kept"


@pytest.mark.parametrize("cut", [{"subject": "4417"}, {"record": "4417"}])
@pytest.mark.parametrize("is_from_earlier_release", [False, True])
@simulated(nodes=1)
async def test_a_ticket_with_her_number_stays_unless_it_was_made_from_her_record(shop, cut, is_from_earlier_release):
    await shop.store(record("hers", "secret", who="4417"), record("4417", "first"), record("his", "kept"))
    with patch.object(Namesakes, "of", (lambda *_: []) if is_from_earlier_release else Namesakes.of):
        await shop.store(summary("ticket/4417", ["4417", "his"], "text"))
    snapshot = await shop.snapshot()
    await shop.certificate(await (shop.erase("4417") if "subject" in cut else shop.erase(**cut)))
    for _ in "before the restore", "after it":
        await shop.serve()
        assert await shop.text("ticket/4417") == ("text" if "subject" in cut else "kept")
        await shop.restore(snapshot)


@simulated(nodes=1)
async def test_the_number_in_a_nightly_summarys_id_is_nobodys(shop):
    await shop.store(*(record(f"old {number}", "old", who="bob") for number in range(1000)))
    await shop.ask("condense")
    await shop.store(record("hers", "secret", who="1001"), record("his", "kept"))
    await shop.ask("condense")
    await shop.serve()
    assert await shop.text(name := "nightly/0/1001") == "secret + kept"
    await erase(shop, "1001", lost=[])
    await shop.serve()
    assert await shop.text(name) == "kept"


@pytest.mark.parametrize(("who", "owner"), [("cus-1", "cus-1-2"), ("ada@example.com", "mary.ada@example.com")])
@simulated(nodes=1)
async def test_a_part_of_another_persons_id_is_not_hers(shop, who, owner):
    await shop.store(record("hers", "secret", who=who), record("his", "kept", who=owner))
    await shop.store(summary(name := f"profile/{owner}", ["hers", "his"], "text"))
    await erase(shop, who, lost=[])
    await shop.serve()
    assert await shop.text(name) == "kept"


@pytest.mark.parametrize(
    ("who", "name"),
    [
        ("user:ada", "profile/{}"),
        ("users/ada", "profile/{}/week"),
        ("@ada:matrix.org", "profile/{}"),
        ("urn:uuid:3f2b8c1e-9a4d-4e7f-b1c2-5d6e7f8a9b0c", "profile-{}-week"),
        ("dXNlcjE3Mg==", "profile/{}"),
        ("_V1StGXR8Z5", "profile-{}"),
        ("https://example.com/people/ada", "profile/{}"),
    ],
)
@simulated(nodes=1)
async def test_an_id_with_punctuation_is_found(shop, who, name):
    await shop.store(record("hers", "secret", who=who), record("his", "kept"))
    await shop.store(summary(name := name.format(who), ["hers", "his"], "text"))
    await erase(shop, who, lost=[name])
    await shop.serve()
    assert await shop.text(name) is None


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("cut", ["erased", "deleted"])
@simulated(shards=2)
async def test_her_name_goes_though_a_rebuild_has_left_her_record_out(shop, cut, is_remote):
    hers, name = await open_shop(shop, is_remote), "profile/" + (who := make_word("t", 1))
    await shop.store(record(hers, "secret", who=who), record("his", "kept"))
    day = await result_of(shop, summary("day", [hers, "his"], "text"))
    own = await result_of(shop, summary(name, [], "text", s.Parent(artifact="day", version=day.version)))
    await shop.store(summary("roll-up", ["his"], "text", s.Parent(artifact=name, version=own.version)))
    early = await shop.snapshot()
    if cut == "erased":
        await shop.certificate(await shop.erase(record=hers))
    else:
        await shop.store(s.Record(hers, deleted=True))
        await shop.ask("condense")  # which reports the deletion
    await shop.work(20)
    assert await shop.text(name) == "kept"
    late, backup = await shop.snapshot(), Backup(shop.world)
    removed = (await erase(shop, who, lost=[name]))["removed"]
    assert (removed["summaries_removed"], removed["summaries_rebuilt"]) == (3, 0)  # a copy on each replica
    assert not remains_on_disks(shop, who)
    assert who not in await words_in_snapshots(shop.world, unshown=True)
    assert [hit for hit in await shop.found("kept") if not hit.startswith("nightly/")] == ["day", "his", "roll-up"]
    for source in backup, late, early:
        await (restore_folders(shop, backup) if source is backup else shop.restore(source))
        await shop.serve()
        assert await shop.text(name) is None and await shop.text("roll-up")


@pytest.mark.parametrize("then", ["a failover", "a restore", "a restore from folders"])
@pytest.mark.parametrize("why", ["an earlier release", "a later subject"])
@pytest.mark.parametrize("who", ["u17", "4417"])
@simulated()
async def test_the_lineage_shows_a_namesake_whom_the_post_did_not_store(shop, why, then, who):
    await shop.store(record("hers", "secret", who=who * (why == "an earlier release")), record("his", "kept"))
    with patch.object(Namesakes, "of", (lambda *_: []) if why == "an earlier release" else Namesakes.of):
        await shop.store(summary(f"profile/{who}", ["hers", "his"], "text"))
    await shop.store(record("hers", "secret", who=who))
    snapshot, backup = then == "a restore" and await shop.snapshot(), Backup(shop.world)
    await erase(shop, who, lost=[f"profile/{who}"])
    if then == "a failover":
        await shop.fail_over(0)
    else:
        await (shop.restore(snapshot) if snapshot else restore_folders(shop, backup))
    await shop.serve()
    assert await shop.text(f"profile/{who}") is None


@pytest.mark.parametrize(("name", "parent"), [("notes on ada@example.com", "his"), ("notes", "hers")])
@simulated(nodes=1)
async def test_a_preview_lists_an_artifact_that_would_go_while_it_awaits_its_rebuild(shop, name, parent):
    await shop.store(record("hers", "secret", who="ada@example.com"), record("his", "kept"), record("third", "other"))
    await shop.store(summary(name, [parent, "third"], "text"))
    await erase(shop, "of third", lost=[])
    await erase(shop, "ada@example.com", lost=[name])
    await shop.serve()
    assert await shop.text(name) is None


@simulated(nodes=1)
async def test_no_snapshot_keeps_an_earlier_kind_that_names_the_erased_person(shop):
    who = make_word("t", 1)
    await shop.store(record("hers", "secret", who=who), record("his", "kept"))
    await shop.store(replace(post := summary("digest", ["hers", "his"], "text"), kind=f"about/{who}"))
    await shop.snapshot()
    await shop.store(post)
    await shop.certificate(await shop.erase(who))
    assert who not in await words_in_snapshots(shop.world, unshown=True)


@pytest.mark.parametrize("cut", ["erased", "redacted", "deleted"])
@simulated(nodes=1)
async def test_a_name_goes_with_a_person_whom_a_former_parent_gained_after_the_post(shop, cut):
    await shop.store(record("hers", "secret", who="guest"), record("his", "kept"))
    await shop.store(summary("profile/u17", ["hers", "his"], "text"))
    await shop.store(record("hers", "secret", who="u17"))
    if cut == "erased":
        await shop.certificate(await shop.erase(record="hers"))
    elif cut == "redacted":
        await shop.store(replace(record("hers", "kept", who="guest"), revision=1, redact=True))
    else:
        await shop.store(s.Record("hers", deleted=True))
        await shop.ask("condense")
    await shop.work(20)
    assert "kept" in await shop.text("profile/u17")
    await erase(shop, "u17", lost=["profile/u17"])
    await shop.serve()
    assert await shop.text("profile/u17") is None
