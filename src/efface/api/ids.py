"""Tells ids that an export or a spreadsheet has damaged. Imports, erasure lists and sweeps share these rules.

Stored, such an id puts a ticket beyond its person's erasure. Erased, it takes nobody, or everybody who shares it.
"""

import json
import re
from itertools import pairwise

from efface.api import limits
from efface.base import spellings
from efface.base.text import visible

_MONTH = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_AS_TEXT = "format the column as text and fill it in again"
# UTF-8 that was read as Latin-1 or cp1252: the first byte of a Latin, Greek, Cyrillic, Hebrew or Arabic letter, or of
# any longer character, and then the rest.
_LATER_BYTE = f"[\x80-\xbf{bytes(range(0x80, 0xA0)).decode('cp1252', 'ignore')}]"
_MISREAD = rf"[\xc2-\xc8\xce-\xd1\xd7-\xdb]{_LATER_BYTE}|[\xe0-\xf4]{_LATER_BYTE}{{2}}"
_MISSING = (
    r"null|none|nil|undefined|unknown|nan|n/a|n\.a\.|(?-i:NA|NaT|Nothing)|na_(character|integer|real)_|dbnull"
    r"|missing value|no (value|data|e-?mail)|not (set|available|found|provided)|deleted user|anonymous"
    r"|(?<=[(<\[])(blank|empty|missing|deleted|removed|redacted|filtered|hidden|circular|blob)"
)
_STANDS_FOR_NOBODY = "stands for a missing value, not for an id; fill it in or leave it empty"
# What programs write when they are asked for the text of a list or an object.
_LOST = (
    r"\[object \w+\]|(?-i:Array|Object|(System|Microsoft)(\.[A-Z_]\w*)+([`+\[].*)?)"
    r"|(\[+[a-z]|\[*(\w+\.)+(?-i:[A-Z])[\w$]*;?)@[0-9a-f]{1,8}|([\w:]+=)?[a-z]+\(0x[0-9a-f]+\)|#<.*>|%!\w\(.*\)"
    r"|[a-z]+\(0\)|resource id #\d+|invalid date|\[(record|list|table|binary|error)\]"
)
_OVERFLOW = r"2147483647|-2147483648|4294967295|900719925474099[12]|-?922337203685477580[78]"
_NO_DATE = r"(0000-00-00|1899-12-3[01]|1970-01-01)([ T][0:.]+z?)?|(1/0|00[./]01)[./]1900"
_TEMPLATE = r"\{\{.*\}\}|\$\{.*\}|\*\|.*\|\*|%\w+%|%[sd]"
_SPREADSHEET_ERROR = (
    r"#[\u00a1\u00bf]?[^\W\d]+(/0)?[!?]|#(n/a( .*)?|nv|n/[bd]|\u043d/\u0434|i/t|yok)"  # in any language
    r"|#(error|deleted|getting_data|#+)|err:5\d\d"
)
_DAMAGE = [
    (r"[-+]?\d+(([.,]\d+)?e[-+]|[.,]\d+e)\d+", f"is what a spreadsheet made of an id; {_AS_TEXT}"),
    (rf"\d\d?-({_MONTH})|({_MONTH})-\d\d", f"is an id that a spreadsheet took for a date; {_AS_TEXT}"),
    (_SPREADSHEET_ERROR, "is a spreadsheet's error, not an id"),
    (r"[-+]?\d+[.,]0+", f"is a whole number that has gained decimals; {_AS_TEXT}"),
    (r"""'\d+|'[-+=@\t\r].*|=".*\"""", "still has a spreadsheet's mark for text around it; take that off"),
    (
        rf"[(<\[]?({_MISSING})[)>\]]?|\\n|[-\u2013\u2014?*._]+|true|false|-1|0{{8}}(-0{{4}}){{3}}-0{{12}}|0{{24}}",
        _STANDS_FOR_NOBODY,
    ),
    (
        rf"{_LOST}|{_TEMPLATE}|[-+]?(inf(inity)?|1\.#(qnan|ind|inf))|{_OVERFLOW}|{_NO_DATE}",
        "is what a program wrote in place of a value that it had lost; export the ids again",
    ),
    (r".*(\.\.\.|\u2026)|.*\*\*.*", "has been cut short or masked; export the whole ids"),
    (
        r"\d{1,3}(([,\u00a0\u202f'\u2019]\d{3})+|(\.\d{3}){1,2})",
        f"is a number whose digits a spreadsheet has grouped; {_AS_TEXT}",
    ),
    (r"mailto:.+@.+|'.+@.+'", "still has a link's or a mail program's marks on its address; take those off"),
    (
        rf".*(\ufffd|(?-i:{_MISREAD})).*|[\w.+-]*\?[\w.+?-]*@[\w.?-]+",
        "has a letter that was lost in a change of encoding; export it again as UTF-8",
    ),
]
_DAMAGED = re.compile("|".join(f"(?P<rule{at}>{pattern})" for at, (pattern, _) in enumerate(_DAMAGE)), re.I | re.S)
_MARKS = "has an export's brackets or quotes on it; give the bare id, or import lists with --subject-separator ,"
_PAIRS = dict(zip("{[(<\"'`\u201c\u201e\u2018\u00ab", "}])>\"'`\u201d\u201c\u2019\u00bb", strict=True))
_GUID_IN_BRACES = re.compile(r"\{[0-9A-F]{8}(-[0-9A-F]{4}){3}-[0-9A-F]{12}\}")  # Windows. PostgreSQL's is in lower case
# As `b'ada'`, `ObjectId("5f")`, `np.int64(17)`, `Optional[ada]`, `@{id=17}`, PHP's, YAML's and SharePoint's.
_IN_CODE = re.compile(
    r"""[buN]?(['"]).*\1|[A-Za-z][\w.]*[(\[](['"].*['"]|\d+L?)[)\]]|(Some|Optional|List|ARRAY|ObjectId|c)[(\[].*[)\]]"""
    r"""|@\{.*|(a:\d+:\{|s:\d+:"|i:\d+;).*|- .*|\d+;#.*""",
    re.S,
)
_ESCAPED = re.compile(
    r""".*(\\[\\"',;]|\\u[0-9a-f]{4}|\\[nrt]$|[\d@].*\\[nrt]\d|_x00[01][0-9A-F]_|&(quot|#0?3[49]|[lg]t);)"""
)
_ELEMENT = re.compile(
    r"""\s*(?:"((?:[^"\\]|\\.)*)"|'((?:[^'\\]|\\.)*)'|([^,"'\s{}\[\]=][^,"\s{}\[\]=]*))\s*(?:,|\Z)""", re.S
)
_IN_QUOTES = re.compile(r"""\\(["'\\/])|(?:\\u[0-9a-fA-F]{4})+""")
_PLAIN = re.compile(r"(?!.*_x00)[\w.+@-]+", re.ASCII)
# The commonest ids, which no rule doubts. A sweep reads every row twice, and all rules take 5 to 15 µs an id.
_COMMON = re.compile(
    rf"[1-9]\d{{0,8}}|(?!(?i:{_MONTH})-)[A-Za-z]{{1,16}}[-_]?\d{{1,20}}"
    r"|(?!0{8})[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
    r"|(?!.{255}|.*_x00)\w+([.+-]\w+)*@([a-z0-9]+[.-])*[a-z0-9]+\.[a-z]{2,}",
    re.ASCII,
)
_LIST = re.compile(r"[,;|\t\r\n]|^\[")
_LIST_BEFORE_NAME = re.compile(r"[;|\t\r\n]|[\d_].*,")
_KEPT_WHOLE = r'"[^"]*"(?=\s*<)|@[^\s@<>(),;|]+\s*\([^()]*\)'
_MAY_BE_A_NAME = re.compile(r"(?:[^\W\d_]|[ .'\u2019-])+")
_UNQUOTED_MAILBOX = re.compile(r'[^"<]*<.*>', re.S)


def stands_for_nobody(name: str) -> bool:
    return (damage(name) or "").endswith(_STANDS_FOR_NOBODY)


def damage(name: str) -> str | None:
    """Says what is wrong, if this is not the id that was meant."""
    if _COMMON.fullmatch(name):
        return None
    if len(name.encode()) > limits.ID_BYTES:
        return f"an id is longer than {limits.ID_BYTES} bytes; check the quotes and the column"
    if (found := _DAMAGED.fullmatch(name.strip())) and found.lastgroup:
        return f"{name!r} {_DAMAGE[int(found.lastgroup.removeprefix('rule'))][1]}"
    if _PLAIN.fullmatch(name):
        return None
    bare = spellings.address_of(name) or visible(name).strip()  # a display name may hold anything
    if _ESCAPED.match(bare):
        return f"{name!r} has an export's escape in it; give the id itself, or import such a file with --format copy"
    return f"{name!r} {_MARKS}" if _has_marks(bare) else None


def _has_marks(name: str) -> bool:
    """Whether it is in brackets or quotes, or is the first or last piece of something that was."""
    if not name or _GUID_IN_BRACES.fullmatch(name):
        return False
    first, last = name[0], name[-1]
    if len(name) > 1 and _PAIRS.get(first) == last and (last not in name[1:-1] or name[1] == first):
        return True
    unpaired = any(
        name.count(left) != name.count(right) for left, right in ("{}", "[]", "()") if {left, right} & {first, last}
    )
    return unpaired or ('"' in (first, last) and name.count('"') % 2 == 1) or bool(_IN_CODE.fullmatch(name))


def elements(value: str) -> list[tuple[str, bool]] | None:
    """Of a list in braces or brackets, as PostgreSQL, JSON and Python write one: each, and whether it was in quotes."""
    text = value.strip()
    if text[:1] + text[-1:] not in ("{}", "[]") or _GUID_IN_BRACES.fullmatch(text) or _DAMAGED.fullmatch(text):
        return None
    found, at, inner = [], 0, text[1:-1].strip()
    while at < len(inner):
        if not (element := _ELEMENT.match(inner, at)):
            return None
        quoted, at = element[1] if element[2] is None else element[2], element.end()
        found.append((element[3], False) if quoted is None else (_IN_QUOTES.sub(_unescape, quoted), True))
    return found


def _unescape(escape: re.Match[str]) -> str:
    return escape[1] or str(json.loads(f'"{escape[0]}"'))


def may_be_a_list(value: str) -> bool:
    """A display name may hold a comma, as in `Lee, Ann`. Any other mark in it must be in quotes."""
    if spellings.names_several(value):
        return True
    text = spellings.with_commas(visible(value).replace("\N{ARABIC SEMICOLON}", ";"))
    if spellings.address_of(value):
        return bool(_LIST_BEFORE_NAME.search(re.sub(_KEPT_WHOLE, "", text.strip())))
    return bool(_LIST.search(text))


def split(value: str, separator: str) -> list[str]:
    """Parts a list of people, but not inside a quoted display name, or a remark after an address."""
    pieces = re.findall(rf"(?:{_KEPT_WHOLE}|(?!{re.escape(separator)}).)+|{re.escape(separator)}", value, re.S)
    parts = [piece.strip() for piece in pieces if piece != separator and piece.strip()]
    for before, part in pairwise(parts) if separator.strip() in ("", ",") else ():
        if _MAY_BE_A_NAME.fullmatch(before) and _UNQUOTED_MAILBOX.fullmatch(part):
            raise ValueError(f"{before!r} may be a person, or part of the name in {part!r}; put quotes around the name")
    return parts


def people_in(value: str, separator: str | None, is_literal: bool) -> list[str]:
    """Raises ValueError unless each is surely one person's id. The separator `""` says that nothing parts people."""
    if _COMMON.fullmatch(value) and not (separator and separator in value):
        return [value]
    listed = elements(value) if separator and separator.strip() == "," else None
    names = [name for name, _ in listed] if listed is not None else split(value, separator) if separator else [value]
    names = [name for name in names if name.strip()]
    for name in names:
        if may_be_a_list(name) if separator != "" else spellings.names_several(name):
            raise ValueError(f"{name!r} may name several people; pass --subject-separator with what parts them, or ''")
    check(names, is_literal)
    if len(value.encode()) <= limits.ID_BYTES and listed is None and names != [value]:
        check([value], is_literal)  # such as `8,052`
    return names


def check(names: list[str], is_literal: bool) -> None:
    """Raises ValueError for a damaged id, unless ids are to be taken as they stand."""
    for name in () if is_literal else names:
        if problem := damage(name):
            raise ValueError(problem)
