"""Every id and text of the load is made of canaries: words that say whose they are, wherever they turn up.

`zqs…` is a subject, `zqr…` a record and `zqa…` an artifact. An id followed by `v2` is the *word* of that item's second
revision. A chunk begins with its record's word, and a summary holds the words of all the records behind it.
Every second subject is sent as an e-mail address that holds its canary, each time in some other spelling.
"""

import base64
import hashlib
import random
import re
import struct
import unicodedata

SUBJECT, RECORD, ARTIFACT = "zqs", "zqr", "zqa"
WIDE = "-wide"  # in the name of a tenant whose vectors are wide enough to be stored and copied in another way
MAX_CLIENTS = 100

_PATTERN = r"zq[sra][0-9]{9}(?:v[0-9]+)?"
in_bytes = re.compile(_PATTERN.encode()).findall
in_text = re.compile(_PATTERN).findall


def name(kind: str, client: int, serial: int) -> str:
    return f"{kind}{client:02}{serial:07}"


def subject_id(subject: str) -> str:
    """The id as the cluster has to show it."""
    return f"zo\N{LATIN SMALL LETTER E WITH ACUTE}.{subject}@example.com" if int(subject[-1]) % 2 else subject


def spelling(item: str, rng: random.Random) -> str:
    """Some way to write an id. Only an address has more than one."""
    if not item.startswith(SUBJECT) or (address := subject_id(item)) == item:
        return item
    ways = [
        address,
        item.join(part.upper() for part in address.split(item)),
        unicodedata.normalize("NFD", address),
        f" {address}\N{NO-BREAK SPACE}",
        address.replace("@", "\N{ZERO WIDTH SPACE}@"),
        f"Zoe Lee <{address.capitalize()}>",
        f'"Lee, Zoe" <{address}>',
    ]
    return rng.choice(ways)


def named_by(sent: str) -> str:
    """The canary that an id stands for, however it is spelt."""
    return in_text(sent)[0] if "@" in sent else sent


def word(item: str, revision: int) -> str:
    return f"{item}v{revision}"


def item_of(canary: str) -> str:
    return canary.partition("v")[0]


def record_words(text: str) -> list[str]:
    """The words of records in a text, without repeats."""
    return list(dict.fromkeys(found for found in in_text(text) if found.startswith(RECORD) and "v" in found))


def dimensions(tenant: str) -> int:
    return 256 if WIDE in tenant else 16


def vector(tenant: str, item: str) -> str:
    """An item's own direction, in the API's base64 form."""
    digest = hashlib.shake_128(item.encode()).digest(dimensions(tenant))
    return base64.b64encode(struct.pack(f"<{len(digest)}f", *(byte - 127.5 for byte in digest))).decode()
