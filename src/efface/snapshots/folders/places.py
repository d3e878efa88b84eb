"""Opens the two places for a restore from folders, which can do without either if the operator says so."""

from collections.abc import Sequence

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.base.config.settings import NODE_FILE, SECRETS_FILE, ConfigError
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.tail import Bundle
from efface.snapshots.bundle import HEAD
from efface.snapshots.folders.inputs import BUNDLE, SNAPSHOTS, Inputs
from efface.snapshots.restore.remains import OpenStore, Remains
from efface.snapshots.sites import MARKERS


async def open_remains(
    inputs: Inputs,
    content: ObjectStore,
    bundle: ObjectStore,
    operator_key: X25519PrivateKey,
    open_store: OpenStore,
    mirrors: Sequence[ObjectStore] = (),
) -> Remains:
    stand_in = None
    if await bundle.get(HEAD) is None:
        stand_in = await Bundle.unlock(bundle, operator_key) or _new_bundle(inputs, bundle, operator_key)
    remains = await Remains.open(content, bundle, operator_key, open_store, stand_in, mirrors)
    for folder in inputs.folders:
        if folder.cluster != remains.site.cluster:
            raise ConfigError(f"{folder.path} holds the data of another cluster")
    if not all(map(remains.site.is_own_marker, await content.names(MARKERS))):
        raise ConfigError(f"{content.place} holds the snapshots of another cluster")
    return remains


def _new_bundle(inputs: Inputs, store: ObjectStore, operator_key: X25519PrivateKey) -> Bundle:
    if BUNDLE not in inputs.without:
        raise ConfigError(
            f"{store.place} holds no recovery bundle. Only if that is destroyed, add --without {BUNDLE}: a new one is"
            " then begun there, and every erasure that the folders do not know of is forgotten"
        )
    if inputs.config is None:
        raise ConfigError(
            f"with no bundle, only the nodes have the cluster's secrets. Put one node's {NODE_FILE} and {SECRETS_FILE}"
            " into the folder above its data folder"
        )
    if inputs.config.recovery_public_key != operator_key.public_key().public_bytes_raw():
        raise ConfigError("the recovery key is not that of the folders' cluster")
    return Bundle.of(inputs.config, store)


def require_no_snapshots(inputs: Inputs, remains: Remains) -> None:
    """When none was found. An empty mount point must not pass for snapshots that are destroyed."""
    has_some = any(snapshot.state == "ready" for snapshot in remains.state.snapshots.by_id.values())
    if has_some and not {SNAPSHOTS, BUNDLE}.intersection(inputs.without):
        raise ConfigError(
            f"the cluster had snapshots, and {remains.site.content.place} holds none that this bundle has the keys to"
            f"{remains.whereabouts}. Only if they are destroyed, add --without {SNAPSHOTS}"
        )
