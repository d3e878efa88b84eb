"""Phone numbers and other long numbers, as ids and in text. The country of a national number is never known.

A number's *key* is its digits without the country code and leading zeros, which all its spellings have in common.
"""

import re
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

import phonenumbers

from efface.base.text import legible

LEAST_DIGITS, MOST_DIGITS = 7, 24
CHAT_DOMAINS = ("@s.whatsapp.net", "@c.us")  # after a phone number
_MOST_DIALLED = 18  # with the prefix for calling abroad

_SIGNS = " ./()-"
_DASH = re.compile("[\u2010-\u2015\u2212\u30fc]")
_FOREIGN_DIGIT = re.compile(r"[^\D0-9]")
_AS_ID = re.compile(
    r"(?:(?:tel|sms|fax|phone|callto|whatsapp): ?/{0,2})?(?P<number>[(+]{0,2} ?[0-9][0-9 ./()-]*)"
    r"(?:[,;]? ?(?:x|ext[.=]?|#) ?(?P<extension>[0-9]{1,6})|@(?P<chat>s\.whatsapp\.net|c\.us))?"
)
_AS_FLOAT = re.compile(r"\A([0-9]+)\.0+\Z")
_PAIR = re.compile(r"[1-9][0-9]*-[0-9]+")  # may be the number of a shop, and that of its customer
_FIRST_GROUP = re.compile(r"[1-9][0-9]*(?=[^0-9])")
_ABROAD = re.compile(r"\A(?:00|011|(?=1[0-9]{10}\Z))")
_MOBILE_MARK = re.compile(r"(?<=\A\+52)1(?=[0-9]{10}\Z)|(?<=\A\+54)9(?=[0-9]{10}\Z)")  # Mexico's and Argentina's
_OTHER_NUMBER = re.compile(  # dates, IPv4 addresses and fractions
    r"(?<![0-9.+-])(?:[12][0-9]{3}-[01][0-9]-[0-3][0-9]|[0-3]?[0-9][./][0-3]?[0-9][./][12][0-9]{3}"
    r"|(?:[0-9]{1,3}\.){3}[0-9]{1,3}|[0-9]+\.[0-9]{5,})(?![0-9.-])"
)
_NO_WORD = "(?![A-WYZa-wyz])"  # an x begins an extension
_IN_TEXT = re.compile(rf"[+0-9](?<![A-Za-z0-9].)[0-9]*+{_NO_WORD}(?:[{_SIGNS}]{{1,3}}[0-9]++{_NO_WORD})*")
_GROUP = re.compile(rf"[0-9]{{{LEAST_DIGITS},}}")
_BUT_ONE_TO_NINE = bytes(range(256)).translate(None, b"123456789")
_NO_SIGNS = str.maketrans("", "", _SIGNS)
_ALL_ZEROS = bytes.maketrans(b"123456789", b"0" * 9)
_BETWEEN_DIGITS = f"{_SIGNS}\\%=&#;\r\n".encode() + bytes(range(0x80, 0x100))
_CODES = frozenset(map(str, phonenumbers.COUNTRY_CODE_TO_REGION_CODE))


class Number(NamedTuple):
    whole: str  # in E.164 if its country is known, and with its extension
    shorter: set[str]  # what it is when the plus, the country or the extension is left out
    key: str


def number_of(text: str) -> Number | None:
    """The long number that an id in lower case is."""
    found = _AS_ID.fullmatch(_AS_FLOAT.sub(r"\1", in_ascii(text)))
    if not found or _OTHER_NUMBER.fullmatch(found["number"]):
        return None
    digits = found["number"].translate(_NO_SIGNS)
    if not LEAST_DIGITS <= len(digits) <= MOST_DIGITS:
        return None
    is_punctuated = digits != found["number"]
    dialled = f"+{digits}" if found["chat"] else _ABROAD.sub("+", digits) if is_punctuated else digits
    bare = digits.lstrip("+0")
    national = Number(found["number"], {bare}, bare) if _PAIR.fullmatch(found["number"]) else Number(bare, set(), bare)
    number = _international(dialled, is_guess="+" not in digits and not found["chat"]) or national
    if extension := found["extension"]:
        return Number(f"{number.whole}x{extension}", {number.whole, *number.shorter}, number.key)
    return number


def _international(dialled: str, is_guess: bool) -> Number | None:
    if not dialled.startswith("+"):
        return None
    try:
        parsed = phonenumbers.parse(_MOBILE_MARK.sub("", dialled))
    except phonenumbers.NumberParseException:
        return None
    if is_guess and not phonenumbers.is_possible_number(parsed):  # such as a customer number with leading zeros
        return None
    key = str(parsed.national_number)
    written = phonenumbers.format_number(parsed, phonenumbers.PhoneNumberFormat.NATIONAL)
    national = written.translate(_NO_SIGNS).lstrip("0")
    shorter = {key, national, f"{parsed.country_code}{key}", f"{parsed.country_code}-{key}", dialled[1:]}
    if first := _FIRST_GROUP.search(written):
        shorter.add(f"{first[0]}-{national.removeprefix(first[0])}")
    return Number(f"+{parsed.country_code}{key}", shorter, key)


def count_numbers(text: str) -> int:
    """0 if a text holds no long number, and else how many all its digits could make. Far cheaper than finding them.

    The short numbers count too, since they must all be read to find a long one among them.
    """
    if not text.isascii() and _FOREIGN_DIGIT.search(text):
        text = in_ascii(text)
    if "&" in text or "\\" in text:
        text = text.replace("&nbsp;", "").replace("\\u00a0", "")
    if b"0" not in (shape := _shape(text)):
        return 0
    shape = shape.replace(b"0000-00-00T", b"T")  # nearly every record has a time
    if b"0" * LEAST_DIGITS not in shape.translate(None, _BETWEEN_DIGITS):
        return 0
    return _shape(text if text.isascii() else legible(text)).count(b"0") // LEAST_DIGITS


def _shape(text: str) -> bytes:
    return text.encode(errors="ignore").translate(_ALL_ZEROS)


def numbers_in(text: str) -> set[str]:
    """The keys of the numbers that a text may hold, and the international ones in E.164 too.

    Spaces part numbers as well as their digits, so every likely reading is given.
    """
    found: set[str] = set()
    for run in _IN_TEXT.findall(in_ascii(text)):
        for part in _OTHER_NUMBER.sub("|", run).split("|") if len(run) >= LEAST_DIGITS else ():
            for digits in _readings(part):
                found.update(_keys(digits))
    return {number for number in found if LEAST_DIGITS <= len(number) <= MOST_DIGITS}


def may_hold_number(text: str, key: str) -> bool:
    """False only if these digits are none of the `numbers_in` the text. Far cheaper than finding them.

    Zeros are left out, since a reading may drop one from the middle.
    """
    return key.replace("0", "").encode() in in_ascii(text).encode(errors="ignore").translate(None, _BUT_ONE_TO_NINE)


def _readings(run: str) -> set[str]:
    words = [word.translate(_NO_SIGNS) for word in run.replace("(0)", "").split()]
    starts = accumulate(words[:_MOST_DIALLED])
    ends = accumulate(words[: -_MOST_DIALLED - 1 : -1], lambda end, word: word + end)
    joined = (digits for digits in (*starts, *ends) if len(digits) <= _MOST_DIALLED)
    return {digits for digits in (*joined, *words, *_GROUP.findall(run)) if len(digits) >= LEAST_DIGITS}


def _keys(digits: str) -> Iterator[str]:
    """The country code is looked up, since parsing each reading would cost ten times as much."""
    yield (bare := digits.lstrip("+0"))
    if digits.startswith("+") or 10 < len(bare) <= _MOST_DIALLED:
        bare = _MOBILE_MARK.sub("", f"+{bare}")[1:]
        for code in _CODES.intersection((bare[:1], bare[:2], bare[:3])):
            yield (key := bare[len(code) :].lstrip("0"))
            if digits.startswith("+"):
                yield f"+{code}{key}"
    if len(digits) == 11 and digits.startswith(("8", "06")):  # the trunk prefixes that are not a zero
        yield bare[1:]


def in_ascii(text: str) -> str:
    """Its digits, dashes and spaces."""
    if text.isascii():
        return text
    return _FOREIGN_DIGIT.sub(lambda digit: str(int(digit[0])), _DASH.sub("-", legible(text)))
