"""The `meta` that release 0.2.0 may have kept through an erasure leaves a replica at its start. No other does."""

import pytest
from msgspec.structs import replace

from efface.base.items import ArtifactDetail, Item, encode_detail
from efface.engine.catalog import TERM_SHIFT, VERSIONS_A_TERM
from efface.engine.purge import needs_purge, purge
from tests.engine.rig import TENANT, Rig, artifact, record

FIRST = 2 * VERSIONS_A_TERM + 1  # of the term in which it was posted


@pytest.mark.parametrize("had_erasure", [False, True])
@pytest.mark.parametrize(
    ("version", "fields", "is_doubted"),
    [
        pytest.param(FIRST + 5, {}, False, id="as posted"),
        pytest.param(FIRST, {"ancestors_since": 1}, False, id="built once"),
        pytest.param(FIRST + 5, {"ancestors_since": FIRST + 5}, False, id="posted again and built once"),
        pytest.param(FIRST + 1, {"ancestors_since": 1, "is_sound": True}, False, id="rebuilt by this release"),
        pytest.param(FIRST + 1, {"ancestors_since": 1}, True, id="built twice"),
        pytest.param(FIRST + 1, {"ancestors_since": FIRST}, True, id="posted with text and rebuilt"),
        pytest.param(FIRST + VERSIONS_A_TERM, {"ancestors_since": 1}, True, id="built in a later term"),
    ],
)
async def test_a_start_takes_the_meta_of_what_was_rebuilt(version, fields, is_doubted, had_erasure):
    rig, made = Rig(), artifact("week", 1)
    detail = ArtifactDetail(
        "summary", None, [], writes=((0, 2 << TERM_SHIFT, b""),), meta=b'{"a":"zanzibar"}', **fields
    )
    week = Item(replace(made.head, version=version), replace(made.body, detail=encode_detail(detail)))
    rig.slice.admit([record(1, "ben"), week])
    rig.state.tenants[TENANT].erased_before_upgrade = int(had_erasure)
    await rig.restart()
    if needs_purge(rig.slice):
        await purge(rig.slice)
    assert rig.disk.holds(b"zanzibar") != (is_doubted and had_erasure)
    assert rig.found() == {"r1", "week"}
    rig.close()
