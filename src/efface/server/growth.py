"""Refuses text that normalising makes far longer: the limits on its size would not bound the work of indexing it."""

from collections.abc import Sequence

from efface.api.limits import SPARE_CHARS
from efface.base.errors import Refused
from efface.base.tasks import paced_by
from efface.base.text import legible

CHARS_A_STEP = 1 << 16


async def check_growth(texts: Sequence[str], place: str) -> None:
    if all(map(str.isascii, texts)):
        return
    room = SPARE_CHARS + sum(map(len, texts)) // 2
    async for some in paced_by(texts, CHARS_A_STEP, len):
        if (room := room - sum(max(0, len(legible(text)) - len(text)) for text in some if not text.isascii())) < 0:
            problem = "has so many signs that each stand for several letters that it is over half as long again in NFKC"
            raise Refused(400, "text_grows", f"{place} {problem}")
