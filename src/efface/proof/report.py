"""A certificate as one printable page for a reader who is no engineer. It shows the certificate and proves nothing."""

import re
from collections.abc import Sequence
from datetime import datetime
from functools import cache
from typing import Any

import jinja2
import msgspec

from efface.api.schemas import Remains
from efface.base.mentions import count_at_signs, decoded, plain
from efface.proof.documents import Certificate

_TARGETS = {
    "subject": "one person",
    "record": "one record",
    "everything": "a whole customer account",
    "redaction": "one record's earlier versions",
}
_COPIES = {
    "records": "Copies of records",
    "chunks": "Passages of text",
    "suggest_phrases": "Autocomplete phrases",
    "summaries_removed": "Summaries",
    "jobs": "Waiting jobs",
    "snapshot_items": "Items in backups",
}
_REBUILT = "summaries_rebuilt"
_ADDRESS = re.compile(r"[^\s/:=<>()]*@[^\s/:<>()]*")
_NUMBER = re.compile(r"\+?\d(?:[ ./()%-]{0,3}\d){6,}")


def render(
    certificate: dict[str, Any],
    remains: Remains | None = None,
    references: Sequence[str] = (),
    is_searchable: bool | None = None,
) -> str:
    """A whole HTML document, which loads nothing and runs no script. `remains` is None if it is not known.

    `is_searchable` says whether the erased id is an address or a number. Earlier releases did not note that.
    """
    shown = msgspec.convert(certificate, Certificate)
    counts = dict.fromkeys(_COPIES, 0) | shown.removed
    rebuilt = counts.pop(_REBUILT, 0)
    took = datetime.fromisoformat(shown.completed_at) - datetime.fromisoformat(shown.blocked_at)
    return _template().render(
        c=shown,
        target=_TARGETS.get(shown.target, shown.target),
        took=_duration(took.total_seconds()),
        removed=[(_COPIES.get(kind, kind.replace("_", " ").capitalize()), count) for kind, count in counts.items()],
        rebuilt=rebuilt,
        found=shown.found,
        remains=remains,
        is_searchable=is_searchable,
        later=[reference for reference in references if reference != (shown.reference or "").strip()],
        servers=[one for one in shown.custodians if one.outcome == "verified" and one.kind == "node"],
        abandoned=[one for one in shown.custodians if one.outcome == "abandoned"],
        revoked=[one for one in shown.custodians if one.outcome == "revoked"],
        attested=[one for one in shown.custodians if one.outcome == "attested"],
        others=[one for one in shown.custodians if one.outcome != "verified" or one.kind != "node"],
    )


@cache
def _template() -> jinja2.Template:
    pages = jinja2.Environment(
        loader=jinja2.PackageLoader("efface.proof", "."), autoescape=True, undefined=jinja2.StrictUndefined
    )
    pages.filters["moment"] = _moment
    pages.filters["nameless"] = _nameless
    return pages.get_template("report.html")


def _nameless(name: str) -> str:
    """An id that is listed may hold the very address or number."""
    return _NUMBER.sub("[number]", _ADDRESS.sub("[address]", plain(decoded(name) if count_at_signs(name) else name)))


def _moment(time: str) -> str:
    moment = datetime.fromisoformat(time)
    return f"{moment.day} {moment:%B %Y, %H:%M:%S} UTC"


def _duration(seconds: float) -> str:
    for unit, length_s in (("days", 86_400), ("hours", 3_600), ("minutes", 60), ("seconds", 1)):
        if seconds >= 2 * length_s:
            return f"{round(seconds / length_s)} {unit}"
    return "under two seconds"
