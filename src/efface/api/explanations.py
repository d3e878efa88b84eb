"""The `message` of each result of a write on which its sender must act."""

from efface.api.schemas import WriteReason, WriteStatus

HELD = "a legal hold keeps this record and its text, so nothing was changed; send it again after the release"
UNORDERED = (
    "nothing was stored: this would replace or undo another write, and might be the older of the two. Send `seen` "
    'beside the items, or give a record a `revision` or `if_version`. With "seen": "*", the last to arrive wins'
)
_LOST_REDACTION = (
    "nothing was stored, and the record is absent: a restore or a give-up has lost its redacted version, and this "
    "write may hold what was removed. Send the redaction again with its `revision`, or write a later revision"
)
_TOO_LATE = (
    "nothing was stored: so many keys of `meta` have been removed since this `revision` that the record cannot tell "
    "whether one of this event's was among them. Send the record as it is now, with its latest revision"
)
_INCOMPARABLE = (
    "nothing was stored but its subjects, since this event cannot be ordered: its `revision` is missing, or not in "
    "the stored one's unit of time. Give all of a record's revisions in one unit"
)

REASONS: dict[WriteReason, tuple[WriteStatus, str]] = {
    "awaits_redaction": ("unordered", _LOST_REDACTION),
    "before_lost_redaction": ("stale", _LOST_REDACTION),
    "incomparable": ("stale", _INCOMPARABLE),
    "too_late": ("unordered", _TOO_LATE),
}
