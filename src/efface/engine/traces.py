"""Tags by which the index finds what an erasure would leave: other spellings of an id, and mentions of it.

A mention's tag is made from the digest of an address or a number, so a report can ask for it when the cluster no
longer knows either (journal/spellings.md).
"""

from collections.abc import Callable, Iterator

import msgspec

from efface.base.digests import Digests
from efface.base.items import Body, Head, Kind, RecordDetail, names_of, namesakes_of, record_detail
from efface.base.mail import base64_bodies, says_base64
from efface.base.mentions import addresses_in, count_at_signs, may_hold_address, readings_of
from efface.base.near import forms_of, is_plain, sought_in_text
from efface.base.phones import count_numbers, may_hold_number, numbers_in
from efface.base.spellings import lower_case
from efface.engine.index.tags import tag
from efface.engine.storage.frames import meta_of

# An item with more `@` and numbers, or more readings of them, would hold up the loop. It is parsed later (untagged.py).
MOST_MARKS, MOST_READINGS = 1 << 16, 1 << 17
_MARKS_A_NUMBER = 4
UNPARSED = tag(b"unparsed", b"")


def near_tag(form: str) -> bytes:
    """Only a subject that differs from its near form carries it. The others are found by their digests."""
    return tag(b"near", form.encode())


def mention_tag(address: bytes) -> bytes:
    return tag(b"mention", address)


def name_tag(address: bytes) -> bytes:
    return tag(b"named", address)


def subject_tag(sought: bytes) -> bytes:
    """Of a record with a subject that holds the address or the number in another spelling."""
    return tag(b"subject", sought)


def texts_of(body: Body, detail: RecordDetail | None) -> list[str]:
    """All that is served and may mention somebody, but for the id and the subjects. An artifact has no `detail`."""
    texts = [chunk.text for chunk in body.chunks]
    texts += [*base64_bodies(texts), *(detail.suggest if detail else [body.label])]
    meta = (detail.meta if detail else meta_of(body.label, body.detail)).decode()
    if len(meta) > len("{}") and (_count(meta) or says_base64(meta)):
        for value in _strings_in(msgspec.json.decode(meta)):
            texts += value, *base64_bodies([value])
    return texts


def _strings_in(value: object, kinds: type | tuple[type, ...] = (str, int)) -> Iterator[str]:
    if isinstance(value, kinds):
        yield str(value)
    elif isinstance(value, dict | list):
        for inner in [*value, *value.values()] if isinstance(value, dict) else value:
            yield from _strings_in(inner, kinds)


def _count(text: str) -> int:
    return count_at_signs(text) + _MARKS_A_NUMBER * count_numbers(text)


class Traces:
    def __init__(self, digests: Digests, tenant: bytes) -> None:
        self._digests, self._tenant = digests, tenant
        self.has_unparsed = self.has_near = False  # or had

    @property
    def flags(self) -> int:
        """Each index frame keeps them, since a start that reads those makes no tags."""
        return self.has_unparsed | self.has_near << 1

    def recall(self, flags: int) -> None:
        self.has_unparsed |= bool(flags & 1)
        self.has_near |= bool(flags & 2)

    def tags(self, head: Head, body: Body) -> list[bytes]:
        if head.kind is Kind.ARTIFACT:
            named = self.mentions(body.id, is_id=True)
            return [*map(name_tag, named), *self._mention_tags(texts_of(body, None))]
        if head.kind is not Kind.RECORD:
            return []
        detail, tags = record_detail(body.detail), list[bytes]()
        for subject in detail.subjects:
            if not is_plain(subject):
                tags += self._subject_tags(subject)
        return tags + self._mention_tags(texts_of(body, detail), body.id)

    def _subject_tags(self, subject: str) -> list[bytes]:
        forms = forms_of(subject)
        near = [near_tag(form) for form in sorted(forms.filed) if form != subject]
        self.has_near |= bool(near)
        if (sought := sought_in_text(subject, forms)) == subject:  # the index has it under its own digest
            return near
        return [*near, *map(subject_tag, [self.digest(sought)] if sought else self.addresses(subject))]

    def _mention_tags(self, texts: list[str], id_: str = "") -> list[bytes]:
        whole, digests = " | ".join([id_, *texts]), dict[str, bytes]()
        addresses, numbers = count_at_signs(whole), count_numbers(whole)
        if not (addresses or numbers):
            return []

        def mentions(text: str) -> list[bytes]:
            """As `self.mentions`. Most items have no address, and their chunks often repeat a number."""
            own = self.addresses(text) if addresses else []
            for number in sorted(_numbers(text)):
                own.append(digests.get(number) or digests.setdefault(number, self.digest(number)))
            return own

        found = self.mentions(id_, is_id=True) if addresses else mentions(id_)
        if addresses + _MARKS_A_NUMBER * numbers <= MOST_MARKS:
            in_texts: list[bytes] = []
            for text in texts:
                in_texts += mentions(text)
                if len(in_texts) > MOST_READINGS:
                    break
            else:
                return list(map(mention_tag, dict.fromkeys(found + in_texts)))
        self.has_unparsed = True
        return [UNPARSED, *map(mention_tag, found)]

    def mentions(self, text: str, *, is_id: bool = False) -> list[bytes]:
        """The digests of its addresses, and of its numbers' keys."""
        return [*self.addresses(text, is_id=is_id), *map(self.digest, sorted(_numbers(text)))]

    def contacts(self, id_: str, meta: bytes = b"") -> list[bytes]:
        """The digests of the addresses and international phone numbers in an artifact's id and `meta`, which can mean
        nothing else, and of each text in its `meta` as a subject."""
        texts = [*_strings_in(msgspec.json.decode(meta), str)] if meta else []
        phones = sorted(number for number in _numbers(" | ".join([id_, *texts])) if number.startswith("+"))
        addresses = [*self.addresses(id_, is_id=True), *self.addresses(" | ".join(texts))]
        return [*addresses, *map(self.digest, phones + texts)]

    def people_named(self, artifact: Body) -> list[bytes]:
        """Its stored namesakes, and the addresses and numbers in its id, kind and recipe. This needs no lineage."""
        people = namesakes_of(artifact)
        is_namesake = set(people).__contains__
        for name in names_of(artifact):
            if contacts := self.contacts(name):
                parts = self.parts_of_longer(name, is_namesake)
                people += (contact for contact in contacts if contact not in parts)
        return list(dict.fromkeys(people))

    def parts_of_longer(self, id_: str, is_somebodys: Callable[[bytes], bool]) -> set[bytes]:
        """Those of an id's `contacts` that are only a part of somebody's address, as in `mary.ada@x.org`."""
        found = {each for written in addresses_in(id_, is_id=True) for each in (written, lower_case(written))}
        known = [lower_case(address) for address in found if is_somebodys(self.digest(address))]
        inside = (part for part in found for whole in known if lower_case(part) in whole != lower_case(part))
        return set(map(self.digest, inside)) if count_at_signs(id_) == 1 else set()

    def addresses(self, text: str, *, is_id: bool = False) -> list[bytes]:
        """The digest that each address has as a subject: folded, or as it is written in an `exact` tenant."""
        found = sorted(addresses_in(text, is_id=is_id)) if count_at_signs(text) else ()
        return list(
            map(self.digest, dict.fromkeys(each for written in found for each in (written, lower_case(written))))
        )

    def digest(self, subject: str) -> bytes:
        return self._digests.of(self._tenant, "subject", subject)


def may_mention(text: str, sought: str) -> bool:
    """False only if the digest of this address, or key of a number, is none of the text's `mentions`."""
    if "@" in sought:
        return may_hold_address(text, sought)
    return not sought.isdigit() or any(may_hold_number(reading, sought) for reading in readings_of(text))


def _numbers(text: str) -> set[str]:
    return set().union(*map(numbers_in, readings_of(text))) if count_numbers(text) else set()
