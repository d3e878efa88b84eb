"""A search across nodes may count in one round, and score by those counts in the next."""

import json

import pytest

from efface.engine.index.merging import merge, statistics_wanted
from efface.engine.query import Query
from tests.index.harness import TENANT, record


@pytest.mark.parametrize("had_slice", [False, True])
async def test_a_tenants_first_record_may_be_stored_between_the_rounds(node, had_slice):
    counting = Query(text="hello world", only_count=True)
    counted = node.reader.gather([(0, TENANT)] * had_slice, counting)
    await node.load([record("first", ("hello", None))])
    query = Query(text="hello world", statistics=statistics_wanted([counted], counting))
    [hit] = json.loads(merge([node.reader.gather([(0, TENANT)], query)], query)[0])
    assert hit["record"] == "first" and hit["score"] > 0
