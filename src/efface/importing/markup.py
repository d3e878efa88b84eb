"""Takes out of a ticket's text what its reader never saw: the tags of HTML, and the base64 of pasted files."""

import binascii
import re
from collections.abc import Callable

from selectolax.lexbor import LexborHTMLParser, LexborNode

LEFT_OUT = "[file left out]"
MOST_OPEN_TAGS = 20_000  # the parser takes the square of their depth

_PARAGRAPHS = "p|h1|h2|h3|h4|h5|h6|blockquote|pre|table|ul|ol|dl|hr|section|article|header|footer|address|figure"
_LINES = "div|br|li|tr|dt|dd|center|caption|option|summary|nav|aside|main|form"
_TAGS = f"{_PARAGRAPHS}|{_LINES}|html|head|body|meta|style|span|font|a|b|i|u|em|strong|img|o:p"
# A text that only quotes some markup, as a report of a bug may, does not both begin and end with it.
_HTML_START = re.compile(rf"\s*<(?:!doctype html|!--|\?xml[^<>]*>\s*<(?:!doctype )?html|(?:{_TAGS})(?=[\s/>]))", re.I)
_HTML_END = re.compile(rf"(?:</?(?:{_TAGS})(?:[\s/][^<>]*)?|--)>", re.I)
_OPENING = re.compile(r"<(?!(?:br|p|li|td|tr|img|hr|meta)\b)[a-z]", re.I)
# The control characters 0 and 1 stand for the end of a line and of a paragraph, until neighbouring ones are joined.
_BREAKS = dict.fromkeys(_PARAGRAPHS.split("|"), "\1") | dict.fromkeys(_LINES.split("|"), "\0") | {"td": " ", "th": " "}
_UNSEEN = {"head", "script", "style", "template", "-comment"}
_SPACES, _GAP = re.compile(r"[ \t\r\n\f\xa0]+"), re.compile("[ \0\1]{2,}|[\0\1]")
_DIGIT, _LINE_END = "[A-Za-z0-9+/]", r"(?:\r?\n|(?:\\r)?\\n)"
_BASE64 = re.compile(
    rf"(?:data:[\w.+/;=-]{{0,200}}base64,|(?<!{_DIGIT}))(?={_DIGIT}{{60}})"
    rf"((?:{_DIGIT}{{60,}}+{_LINE_END})++(?:{_DIGIT}*+=++|(?:{_DIGIT}{{4}})++(?![^\r\n\"')\\]))?|{_DIGIT}++=*+)"
)
_LEAST_BARE = 4096  # characters of base64 that nothing announces. A key or a token, which someone may look for, is less
_NOT_DIGITS = re.compile(r"\\[rn]|[\r\n=]")


def readable(text: str, remark: Callable[[str], None]) -> str:
    if max(map(len, text.split()), default=0) >= 60 and (shorter := _BASE64.sub(_unless_text, text)) != text:
        remark("held pictures or other files in base64, which were left out")
        text = shorter
    if is_html(text):
        remark("had text in HTML, which was taken without its markup")
        text = html_text(text)
    return text


def _unless_text(found: re.Match[str]) -> str:
    """A mail's body may be in base64 too, and the addresses in it are looked for when a person is erased."""
    if not found[0].startswith("data:") and len(found[1]) < _LEAST_BARE:
        return found[0]
    start = binascii.a2b_base64(_NOT_DIGITS.sub("", found[1][:2048])[:1500] + "AAA=")[:-3]
    is_picture = found[0].startswith("data:image/")
    is_binary = re.search(rb"[\x00-\x08\x0e-\x1a]", start) or start.startswith(b"%PDF")
    is_wide_text = start.startswith((b"\xff\xfe", b"\xfe\xff"))
    is_mixed = re.search("[G-Z]", found[1][:2048]) and re.search("[g-z]", found[1][:2048])  # unlike hex, or a genome
    is_file = is_picture or (is_binary and not is_wide_text and (is_mixed or found[0].startswith("data:")))
    return LEFT_OUT + "\n" * found[0].endswith("\n") if is_file else found[0]


def is_html(text: str) -> bool:
    return bool(_HTML_START.match(text) and _HTML_END.fullmatch(text[text.rfind("<") :].rstrip()))


def html_text(markup: str) -> str:
    """With the breaks of its blocks, and the targets of its links."""
    if len(_OPENING.findall(markup)) - markup.count("</") > MOST_OPEN_TAGS:
        raise ValueError(f"its HTML leaves over {MOST_OPEN_TAGS:,} tags open; pass --literal-text to store it as it is")
    root = LexborHTMLParser(markup).root
    pieces: list[str] = []
    waiting: list[tuple[LexborNode | str, bool]] = [(root, False)] if root else []
    while waiting:
        node, is_preformatted = waiting.pop()
        if isinstance(node, str):
            pieces.append(node)
        elif node.is_text_node:
            text = (node.text_content or "").replace("\1", "")
            pieces.append(text.replace(" ", "\xa0") if is_preformatted else _SPACES.sub(" ", text))
        elif (tag := node.tag or "") not in _UNSEEN:
            gap = _BREAKS.get(tag, "")
            pieces += gap, _said_by(node, tag)
            inner: list[LexborNode | str] = [*node.iter(include_text=True), _target_of(node) if tag == "a" else "", gap]
            waiting += [(each, is_preformatted or tag == "pre") for each in reversed(inner)]
    return _GAP.sub(_one_gap, "".join(pieces)).replace("\xa0", " ").strip()


def _one_gap(gap: re.Match[str]) -> str:
    return "\n\n" if "\1" in gap[0] else "\n" if "\0" in gap[0] else " "


def _said_by(node: LexborNode, tag: str) -> str:
    if "@" in tag:  # `Ada <ada@example.com>`, which the mail program did not escape
        return f"<{tag}>"
    return f" {alt} " if tag == "img" and (alt := node.attributes.get("alt")) else ""


def _target_of(link: LexborNode) -> str:
    target = (link.attributes.get("href") or "").strip().removeprefix("mailto:").removeprefix("tel:")
    return f" ({target})" if target and target[0] != "#" and target not in link.text() else ""
