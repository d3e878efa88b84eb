"""Where an artifact lies. A nightly summary's id names the shard that made it; all others are on the first shard."""

import re

from efface.cluster.control.model import Tenant

NIGHTLY = "nightly/"
_NIGHTLY_ID = re.compile(NIGHTLY + "([0-9]{1,5})/[0-9]+")


def nightly_id(shard: int, first_record: int) -> str:
    return f"{NIGHTLY}{shard}/{first_record}"


def is_nightly(artifact_id: str) -> bool:
    return bool(_NIGHTLY_ID.fullmatch(artifact_id))


def home_of(tenant: Tenant, artifact_id: str) -> int:
    """The shard that has it unless it has been handed over to the first (handover.py)."""
    named = _NIGHTLY_ID.fullmatch(artifact_id)
    return int(named[1]) if named and int(named[1]) in tenant.shards else tenant.shards[0]


def own_version(tenant: Tenant, shard: int, artifact_id: str, version: int) -> int:
    """The first from `version` on that this shard may give out.

    A summary's home gives odd versions and the first shard even ones, so that no version names two contents.
    """
    home = home_of(tenant, artifact_id)
    return version if home == tenant.shards[0] else version + (version + (shard == home)) % 2
