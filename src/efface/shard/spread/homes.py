"""Where an artifact lies. A nightly summary's id names the shard that made it; all others are on the first shard."""

from efface.base.nightly_ids import shard_in
from efface.cluster.control.model import Tenant


def home_of(tenant: Tenant, artifact_id: str) -> int:
    """The shard that has it unless it has been handed over to the first (handover.py)."""
    named = shard_in(artifact_id)
    return named if named is not None and named in tenant.shards else tenant.shards[0]


def own_version(tenant: Tenant, shard: int, artifact_id: str, version: int) -> int:
    """The first from `version` on that this shard may give out.

    A summary's home gives odd versions and the first shard even ones, so that no version names two contents.
    """
    home = home_of(tenant, artifact_id)
    return version if home == tenant.shards[0] else version + (version + (shard == home)) % 2
