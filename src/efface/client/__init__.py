"""The Python client. Every call is written once, in calls.py; `Client` runs the same code without an event loop."""

from efface.api.requests import Ambiguous
from efface.api.retention import Rule
from efface.api.schemas import Artifact, Chunk, Parent, Record, Target
from efface.base.errors import Refused, Unavailable
from efface.client.blocking import Client, Erasing
from efface.client.calls import AsyncClient
from efface.client.encoding import pack_vector
from efface.client.erasing import AsyncErasing, HasNearIds
from efface.client.expiring import AmbiguousFilter
from efface.client.halving import PartlyRefused
from efface.client.holds import Deferred, Held
from efface.client.merging import HasErasedSubject
from efface.client.redacting import NotRedacted

__all__ = [
    "Ambiguous",
    "AmbiguousFilter",
    "Artifact",
    "AsyncClient",
    "AsyncErasing",
    "Chunk",
    "Client",
    "Deferred",
    "Erasing",
    "HasErasedSubject",
    "HasNearIds",
    "Held",
    "NotRedacted",
    "Parent",
    "PartlyRefused",
    "Record",
    "Refused",
    "Rule",
    "Target",
    "Unavailable",
    "pack_vector",
]
