"""Tags by which the index finds what an erasure would leave: other spellings of an id, and mentions of an address.

A mention's tag is made from the address's digest, so a report can ask for it by the erasure's id alone, when the
cluster no longer knows the address (journal/spellings.md).
"""

from collections.abc import Iterator

import msgspec

from efface.base.digests import Digests
from efface.base.items import Body, Head, Kind, RecordDetail, record_detail
from efface.base.mail import base64_bodies, says_base64
from efface.base.mentions import addresses_in, count_marks
from efface.base.spellings import lower_case, near_forms
from efface.engine.index.tags import tag

# A record with more `@`, or more readings of its addresses, would hold up the loop. It is parsed later (untagged.py).
MOST_MARKS, MOST_READINGS = 1 << 16, 1 << 17
UNPARSED = tag(b"unparsed", b"")


def near_tag(form: str) -> bytes:
    """Only a subject that differs from its near form carries it. The others are found by their digests."""
    return tag(b"near", form.encode())


def mention_tag(address: bytes) -> bytes:
    return tag(b"mention", address)


def name_tag(address: bytes) -> bytes:
    return tag(b"named", address)


def texts_of(body: Body, detail: RecordDetail) -> list[str]:
    """All of a record that may mention somebody."""
    texts = [chunk.text for chunk in body.chunks]
    texts += [*base64_bodies(texts), *detail.suggest]
    if detail.meta != b"{}" and (count_marks(meta := detail.meta.decode()) or says_base64(meta)):
        for value in _strings_in(msgspec.json.decode(detail.meta)):
            texts += value, *base64_bodies([value])
    return texts


def _strings_in(value: object) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, dict | list):
        for inner in [*value, *value.values()] if isinstance(value, dict) else value:
            yield from _strings_in(inner)


class Traces:
    def __init__(self, digests: Digests, tenant: bytes) -> None:
        self._digests, self._tenant = digests, tenant
        self.has_unparsed = False  # or had

    def tags(self, head: Head, body: Body) -> list[bytes]:
        if head.kind is Kind.ARTIFACT:
            return list(map(name_tag, self.addresses(body.id, is_id=True))) if count_marks(body.id) else []
        if head.kind is not Kind.RECORD:
            return []
        detail = record_detail(body.detail)
        tags = [near_tag(form) for subject in detail.subjects for form in near_forms(subject) if form != subject]
        mentions = self._mention_tags(texts_of(body, detail))
        self.has_unparsed |= mentions == [UNPARSED]
        return tags + mentions

    def _mention_tags(self, texts: list[str]) -> list[bytes]:
        if (marks := count_marks("\n".join(texts))) > MOST_MARKS:
            return [UNPARSED]
        addresses: list[bytes] = []
        for text in filter(count_marks, texts) if marks else ():
            addresses += self.addresses(text)
            if len(addresses) > MOST_READINGS:
                return [UNPARSED]
        return list(map(mention_tag, dict.fromkeys(addresses)))

    def addresses(self, text: str, *, is_id: bool = False) -> dict[bytes, str]:
        """How the text spells each address, by the digest that it has as a subject: folded, or in an `exact` tenant."""
        return {
            self._digests.of(self._tenant, "subject", spelling): written
            for written in sorted(addresses_in(text, is_id=is_id))
            for spelling in (written, lower_case(written))
        }
