"""How stored bytes can be unusable. The messages name files, never ids or content."""

from efface.base.errors import Explained


class Corrupt(Explained):
    """Stored bytes fail their checksum. A peer has to supply the item."""


class Unreadable(Explained):
    """A sound file was written with another key or format. It is left as it is."""
