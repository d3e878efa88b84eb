"""Erase people from a live search cluster, and prove that every derived copy is gone."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from efface.client import AsyncClient, Client

__all__ = ["AsyncClient", "Client"]


def __getattr__(name: str) -> Any:
    # Imported on first use, so that a node's processes never load the client.
    if name in __all__:
        from efface import client

        return getattr(client, name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
