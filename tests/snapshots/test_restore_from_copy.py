"""A restore that is given a copy of the snapshots, while the old cluster runs on with the originals."""

import pytest

from tests.cluster.live import once, within
from tests.snapshots.living import copy_of
from tests.snapshots.test_living_cluster import living, sources
from tests.snapshots.test_restore import efface


@pytest.mark.parametrize("bundle_is", ["away from the old cluster", "a copy too"])
def test_the_originals_are_claimed_with_the_real_bundle_only(tmp_path, bundle_is):
    old, snapshots, bundle, given = (tmp_path / name for name in ("old", "snapshots", "bundle", "given"))

    def is_served():
        return once(cluster, "GET", "/v1/tenants/acme/records/id-a-end", limit_s=5)[0] == 200

    with living(old, builtin_workers=True, snapshot_dir=str(snapshots), bundle_path=str(bundle)) as (cluster, _):
        copy = copy_of(snapshots, tmp_path / "copy")
        copy_of(bundle, given) if bundle_is == "a copy too" else bundle.rename(given)
        done = efface("restore", tmp_path / "new", "--node=127.0.0.1:24000", *sources(old, copy, given), "--take-over")
        assert done.exit_code == 0, done.output
        if bundle_is == "a copy too":
            assert within(30, is_served) and not list(snapshots.glob("claims/*/*"))
        else:
            assert not is_served()
