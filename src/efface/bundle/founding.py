"""The operator's word that a lone node may found a cluster: a token in `bundle_path`, which its first start uses up.

Several founders ask each other whether there has been a cluster. To a lone one, its first start looks just like a
start from an old copy of its folder, on a machine that does not see the bundle. Only something outside that folder
can tell the two apart.
"""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from efface.base.config.settings import ConfigError, NodeConfig
from efface.bundle.stores.objects import ArchiveError, Conflict, ObjectStore
from efface.bundle.stores.places import open_store
from efface.bundle.tail import Bundle

WRITE_S = 60.0  # the first writes to a new bucket can take many seconds
_TEXT = b"efface-founding-1\nThe only node of this cluster has yet to start for the first time.\n"


def is_lone_founder(config: NodeConfig) -> bool:
    return config.founders == [config.me]


def _token(config: NodeConfig) -> str:
    return f"founding-{config.cluster_id}"


def allow(config: NodeConfig) -> None:
    """Leaves the token, if this node needs one. It may be called from within an event loop."""
    if is_lone_founder(config):
        _make_private_folders(config)
        with ThreadPoolExecutor(1) as thread:
            thread.submit(asyncio.run, _allow(config)).result()


def _make_private_folders(config: NodeConfig) -> None:
    """Those that lead to the place inside the cluster's own folder, as the node would have made them."""
    for folder in reversed(Path(config.settings.bundle_path).parents):
        if config.folder.parent in folder.parents:
            with contextlib.suppress(OSError):  # it is there, or the store will say what is wrong
                folder.mkdir(0o700)


async def _allow(config: NodeConfig) -> None:
    store = open_store(config.settings.bundle_path)
    try:
        async with asyncio.timeout(WRITE_S):
            if await _has_log(config, store):
                raise ConfigError(f"{store.place} shows that this cluster has been founded already")
            with contextlib.suppress(Conflict):
                await store.swap(_token(config), _TEXT, None)
    except TimeoutError:
        raise ArchiveError(f"{store.place} does not answer") from None


async def _has_log(config: NodeConfig, store: ObjectStore) -> bool:
    tail = await Bundle.of(config, store).read()
    return bool(tail and (tail.position or tail.moved_to))


async def is_allowed(config: NodeConfig, store: ObjectStore) -> bool:
    return await store.get(_token(config)) is not None


async def use_up(config: NodeConfig, store: ObjectStore) -> None:
    """Comes before the first tail, so that no copy of the bundle has both."""
    if is_lone_founder(config):
        await store.delete([_token(config)])
