"""The claims that purgers leave in the `_meta` of their indexes. They stay when an index leaves its alias."""

from typing import Any

from efface.outside.store import Claim

_CLAIMS = "efface_claims"  # under the index's uuid, since a new index may get a copy of its mapping


def meta_of(about: dict[str, Any]) -> dict[str, Any]:
    return dict(about["mappings"].get("_meta", {}))


def claims_on(about: dict[str, Any]) -> dict[str, Claim]:
    """By each name under which a purger has read the index."""
    claims = meta_of(about).get(_CLAIMS, {}).get(about["settings"]["index.uuid"], {})
    return {name: Claim(*claim) for name, claim in claims.items()}


def names_in_mapping(about: dict[str, Any]) -> set[str]:
    """Those of its own claims, or of the index from which it was cloned, restored or mapped."""
    return {name for claims in meta_of(about).get(_CLAIMS, {}).values() for name in claims}


def meta_with(about: dict[str, Any], claims: dict[str, Claim]) -> dict[str, Any]:
    return meta_of(about) | {_CLAIMS: {about["settings"]["index.uuid"]: claims}}
