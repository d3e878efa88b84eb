"""Just after its start, OpenSearch may list a shard with no copy."""

from unittest.mock import Mock

import pytest

from efface.outside import StoreError
from efface.outside.opensearch import OpenSearchIndex


def test_a_shard_with_no_copy_is_an_error_that_the_purger_outlasts():
    store = Mock(_index="notes")
    store._db.search_shards.return_value = {"indices": {"notes": {}}, "shards": [[{"index": "notes", "shard": 0}], []]}
    with pytest.raises(StoreError, match="not assigned"):
        OpenSearchIndex._shards(store, {"notes": {"settings": {}}})
