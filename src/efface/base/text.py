"""How users' text is made comparable. Search, suggestions and spellings of ids all start here."""

import re
import unicodedata

# Unicode's default ignorable code points, and the controls that are not spaces. They are listed, not looked up, since
# digests depend on them and must not change with Python's version of Unicode.
_INVISIBLE = re.compile(
    "[\x00-\x08\x0e-\x1b\x7f-\x84\x86-\x9f\xad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f"
    "\u202a-\u202e\u2060-\u206f\u3164\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufff8\U0001bca0-\U0001bca3"
    "\U0001d173-\U0001d17a\U000e0000-\U000e0fff]"
)
# Raised, lowered, circled and joined signs, which normalising turns into plain letters and digits.
_LIKE_LETTERS = re.compile(
    "[\xaa\xb2\xb3\xb9\xba\xbc-\xbe\u02b0-\u02b8\u02e0-\u02e4\u1d2c-\u1dbf\u2070-\u209f\u20a8\u2100-\u218f"
    "\u2460-\u24ff\u2776-\u2793\u3200-\u33ff\U0001f100-\U0001f2ff]"
)
# Marks that a change of case adds or drops: the dot of Turkish and Lithuanian i, and all accents in Greek.
_CASE_MARKS = "(?<=[ij])\u0307|(?<=i\u0328)\u0307|(?<=[\u0370-\u03ff])[\u0300-\u036f]+"
# Signs that a writer may leave out: stress on a Cyrillic vowel, and the dots of the letter yo.
_STRESS_MARKS = (
    "(?:(?<=[\u0430\u0435\u0438\u043e\u0443\u044a\u044b\u044d-\u044f\u0454\u0456])|(?<=[\u0435\u0456]\u0308))"
    "[\u0300\u0301\u030f\u0311]|(?<=\u0435)\u0308"
)
# Hebrew and Syriac points, Arabic vowel signs, hamza and tatweel, and Devanagari's nukta and accents.
_POINTS = (
    "[\u0591-\u05bd\u05bf\u05c1\u05c2\u05c4\u05c5\u05c7\ufb1e\u0610-\u061a\u0640\u064b-\u065f\u0670\u06d6-\u06dc"
    "\u06df-\u06e8\u06ea-\u06ed\u08d3-\u08e1\u08e3-\u08ff\u0711\u0730-\u074a\u093c\u0951-\u0954]+"
)
_OPTIONAL = re.compile(f"(?=[\u0300-\u0954\ufb1e])(?:{_POINTS}|{_STRESS_MARKS}|{_CASE_MARKS})")
# Letters that are typed for each other: the dotless i, and Arabic's with and without their sign or their dots.
_SAME_LETTERS = (
    ("\N{LATIN SMALL LETTER DOTLESS I}", "i"),
    ("\N{ARABIC LETTER ALEF WASLA}", "\N{ARABIC LETTER ALEF}"),
    ("\N{ARABIC LETTER ALEF MAKSURA}", "\N{ARABIC LETTER YEH}"),
    ("\N{ARABIC LETTER FARSI YEH}", "\N{ARABIC LETTER YEH}"),
    ("\N{ARABIC LETTER KEHEH}", "\N{ARABIC LETTER KAF}"),
    ("\N{ARABIC LETTER TEH MARBUTA}", "\N{ARABIC LETTER HEH}"),
)
# Scripts written without spaces (Thai, Lao, Myanmar, Khmer, kana, Han), and Hangul, whose words carry their particles.
UNSPACED = "[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3005\u3040-\u30ff\u3400-\u9fff\uac00-\ud7af\U00020000-\U000323af]"

MOST_MARKS_IN_A_ROW = 30  # Unicode's limit for stream-safe text. No language comes near it


def _marks() -> str:
    """The characters that normalising sorts, as a class of a pattern."""
    signs = [chr(code) for code in range(0x300, 0x1F000) if unicodedata.combining(chr(code))]
    signs += "\u0f73\u0f75\u0f81\uff9e\uff9f"  # these turn into such
    basic = "".join(sign for sign in signs if sign <= "\uffff")
    return f"[{basic}\U00010000-\U0001efff](?<=[{''.join(signs)}])"  # a long list of rare signs is slow to rule out


_MARK = _marks()
_TOO_MANY_MARKS = re.compile(f"({_MARK}(?:{_MARK}){{{MOST_MARKS_IN_A_ROW - 1}}})(?:{_MARK})+")


def visible(text: str) -> str:
    """An id in one normal form (NFKC), and without the characters that have no shape."""
    return unicodedata.normalize("NFKC", _INVISIBLE.sub("", text))


def legible(text: str) -> str:
    """As `visible`, for text of any length. Sorting a run of marks takes the square of its length, so runs are cut."""
    return unicodedata.normalize("NFKC", _TOO_MANY_MARKS.sub(r"\1", _INVISIBLE.sub("", text)))


def parted(text: str) -> str:
    """With a space for each character that `legible` would drop, or would join to the word beside it."""
    return _LIKE_LETTERS.sub(" ", _INVISIBLE.sub(" ", text))


def caseless(text: str) -> str:
    """Equal for texts that differ only in normal form, invisible characters, optional signs or any language's case.

    The language is not known. `I` is the capital of `i` in English and of the dotless i in Turkish, so all are one.
    """
    if text.isascii() and text.isprintable():
        return text.lower()
    folded = unicodedata.normalize("NFD", legible(text).casefold())
    for letter, same in _SAME_LETTERS:
        folded = folded.replace(letter, same)
    return unicodedata.normalize("NFC", _OPTIONAL.sub("", folded))
