"""Finds the custodians that share rows with a store. Under other tenants, each would delete the other's rows."""

from collections.abc import Mapping

from efface.outside.store import Fingerprint, Store, digest


def unseen_among(store: Store, fingerprints: Mapping[str, str]) -> list[str]:
    """The names of those that may be rivals on its server, under any name of it, though nothing there shows it."""
    own, parsed = Fingerprint.parse(store.fingerprint), map(Fingerprint.parse, fingerprints.values())
    seen = set(map(digest, store.neighbours()))
    return [
        name
        for name, its in zip(fingerprints, parsed, strict=True)
        if its.cache == own.cache != "" and its.tenancy != own.tenancy and its.address not in seen
    ]


def rival_among(store: Store, fingerprints: Mapping[str, str]) -> str | None:
    """The name of one that shares rows with the store, and takes them for other tenants'."""
    own, parsed = Fingerprint.parse(store.fingerprint), map(Fingerprint.parse, fingerprints.values())
    names = {its.address: name for name, its in zip(fingerprints, parsed, strict=True) if its.tenancy != own.tenancy}
    shared = map(digest, store.overlapping() if names else ())
    return names.get(own.address) or next(filter(None, map(names.get, shared)), None)
