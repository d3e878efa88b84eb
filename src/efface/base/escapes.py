"""Reads past the escapes that terminals, markup and exports leave in a text, which would join or break its words."""

import html
import re
from html.entities import html5

# Each branch begins with a literal, so that a search passes quickly over all other characters.
# Nobody means these as words: a terminal's codes, Excel's for a control character, and the entities of HTML.
_SURE = re.compile(
    r"\x1b(?:\[[0-?]{0,64}[ -/]{0,4}[@-~]|\(B)|_x00[01][0-9A-F]_"
    r"|&(?:amp;){0,3}(#[0-9]{1,7};|#[xX][0-9a-fA-F]{1,6};|[A-Za-z][A-Za-z0-9]{1,31};)"
)
# These may also be a Windows path, a formula or a quoted piece of code.
_HEX, _HIGH = "[0-9A-F]", "[89A-F][0-9A-F]"
_LIKELY = re.compile(
    r"\\u(?P<code>[0-9a-fA-F]{4})"
    r"|\\(?P<octal>[23][0-7]{2}(?:\\{1,2}[23][0-7]{2})*+)"
    rf"|\\x(?P<string>(?i:{_HIGH}(?:\\{{1,2}}x{_HIGH})*+))"
    rf"|%(?P<link>(?i:{_HEX}{{2}}(?:%{_HEX}{{2}})*+))"
    rf"|=(?P<mail>(?i:{_HIGH}(?:(?:=\r?\n)?={_HIGH})++)|(?<=[a-zA-Z]=)[C-F]{_HEX}(?=[a-z]))"
    r"|=(?P<soft_break>\r?\n)"
    r"|\\(?:[fnrtvZ]|x[0-7][0-9a-fA-F]|0(?:[0-7]{2})?)|=0[9AD]|\[[0-9][0-9;]{0,64}m"
)
_NOT_HEX = str.maketrans("", "", "\\x%=\r\n")


def may_have_escapes(text: str) -> bool:
    """Far cheaper than looking for them."""
    return "\\" in text or "&" in text or "%" in text or "=" in text or "[" in text or ("_" in text and "_x0" in text)


def has_escapes(text: str) -> bool:
    return may_have_escapes(text) and bool(_SURE.search(text) or _LIKELY.search(text))


def rendered(text: str) -> str:
    """As a terminal or a browser shows it: with a space for each colour code, and a character for each entity."""
    return _SURE.sub(_render, text)


def unescaped(text: str) -> str:
    """What the text says if it came through a database's text export, a string literal, a link or raw mail."""
    return _LIKELY.sub(_unescape, text)


def _render(found: re.Match[str]) -> str:
    if not (entity := found[1]):
        return " "
    return html.unescape(f"&{entity}") if entity[0] == "#" else html5.get(entity) or f"&{entity}"


def _unescape(found: re.Match[str]) -> str:
    if (kind := found.lastgroup) in (None, "soft_break"):
        return "" if kind else " "
    if kind == "code":
        return chr(int(found[kind], 16))
    if kind == "octal":
        data = bytes(int(byte, 8) for byte in found[kind].split("\\") if byte)
    else:
        data = bytes.fromhex(found[0].translate(_NOT_HEX))
    return chr(data[0]) if len(data) == 1 else data.decode(errors="replace")
