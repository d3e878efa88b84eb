"""When two subject ids may name one person. It only warns, and no digest depends on it (journal/spellings.md).

An id has *whole* forms, and *shorter* ones that leave out a country code, a `+tag` or a provider. Two ids are near if
a whole form of one is any form of the other. So two countries' numbers are each near the national one, but not near
each other.
"""

import re
from collections.abc import Set
from typing import NamedTuple

from efface.base.phones import CHAT_DOMAINS, LEAST_DIGITS, number_of
from efface.base.spellings import address_of, addresses_of, with_commas
from efface.base.text import caseless, visible

_SHORTER = "\0"  # before a shorter form
_PLAIN = re.compile(
    r"(?!.{15}\Z|.{32}\Z)(?:[a-z]++[-_]?)?(?:[1-9][0-9]{0,17})?"
    r"|[a-z0-9_-]++@(?!.*--|googlemail\.|me\.|mac\.|c\.us|s\.whatsapp)(?:[a-z0-9-]++\.)+[a-z]+"
)
# The full stop and the brackets. The middle dot counts only beside ASCII, since names and domains may hold it.
_CJK_MARK = re.compile(r"[\u3002\u3008-\u3011\u3014-\u301b\u301d-\u301f]|(?<=[!-~])\u30fb|\u30fb(?=[!-~])")
_HONORIFIC = re.compile(r"(?<=[a-z])[\u3040-\ud7af]+\Z")  # no top-level domain mixes these letters with ASCII
_WRAPPED = re.compile(
    r"""(?:b(?=['"])|=(?="))?['"`*(<\[{\u00ab\u2018-\u201e]*(.*[^\s'"`*)>\]}\u00bb\u2018-\u201e]).*""", re.S
)
_ASCII_LABEL = re.compile(r"(?:(?<=\.)|\A)xn--[a-z0-9-]{1,59}(?=\.|\Z)")
_SAME_DOMAINS = {"googlemail.com": "gmail.com", "me.com": "icloud.com", "mac.com": "icloud.com"}
_GUEST = re.compile(r"(.+)_([^_]+\.[^_]+)#ext#")  # of Microsoft Entra, before the host's domain
_ZERO_DECIMALS = re.compile(r"(?<=.)(?:\.0+)+\Z")
_LEADING_ZEROS = re.compile(r"\A([^\W\d]*+[-_ #:/]?)0+(?=[0-9]+\Z)")
_THOUSANDS = re.compile(r"[0-9]{1,3}(?:,[0-9]{3})+")
_UUID = re.compile(r"(?:urn:)?(?:uuid:)?([0-9a-f]{8})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{12})")
_SALESFORCE = re.compile(r"(?=.{0,6}0)[0-9A-Za-z]{15}")
_CHECK_LETTERS = "abcdefghijklmnopqrstuvwxyz012345"
_QUALIFIED = re.compile(
    r"(?:[\w.:#-]+\|)+"  # Auth0's provider, and SharePoint's claims
    r"|[\w.-]+\\"  # a Windows domain
    r"|(?:gid|https?)://\S+/(?=[^/]+/?\Z)|(?:users|people|contacts|customers)/"  # Shopify's ids, and resources' paths
    r"|(?:[0-9]{5,6}|qm:[0-9a-f-]{36}):(?=[0-9a-f-]{36}\Z)"  # Atlassian's accounts
    r"""|(?:objectid|uuid)\(['"]?|@""",  # as programs print them, and handles
    re.I,
)
_PATH_END = re.compile(r"(?:\.json|/)\Z")


class Forms(NamedTuple):
    whole: Set[str]
    shorter: Set[str] = frozenset()
    key: str = ""  # if it is a number

    @property
    def filed(self) -> set[str]:
        return {*self.whole, *[_SHORTER + form for form in self.shorter]}


def is_plain(subject: str) -> bool:
    """Whether the id is surely its own only form, and what a text would mention. Nearly every id is."""
    return bool(_PLAIN.fullmatch(subject))


def near_forms(subject: str) -> set[str]:
    """What a stored id is filed under."""
    return forms_of(subject).filed


def sought_forms(subject: str) -> set[str]:
    """What the ids that are near this one are filed under."""
    whole, shorter, _ = forms_of(subject)
    return {*whole, *shorter, *[_SHORTER + form for form in whole]}


def forms_of(subject: str) -> Forms:
    """An id is near each address that it holds, as a list of people is."""
    if is_plain(subject):
        return Forms({subject}, key=subject if subject.isdigit() else "")
    text = with_commas(caseless(subject).strip())
    held = [] if text.endswith(CHAT_DOMAINS) else _held(text)
    found = list(map(_mailbox_forms, held)) or [_other_forms(_unwrapped(visible(subject).strip()))]
    if not text.isascii() and (spaced := _HONORIFIC.sub("", _CJK_MARK.sub(" ", text))) != text:
        found += map(_mailbox_forms, _held(spaced))
    if len(found) == 1:
        return found[0]
    return Forms({form for each in found for form in each.whole}, {form for each in found for form in each.shorter})


def sought_in_text(subject: str, forms: Forms | None = None) -> str | None:
    """What a text that mentions the subject is tagged with: its folded address, or the key of its number."""
    key = (forms or forms_of(subject)).key
    return key if len(key) >= LEAST_DIGITS else address_of(subject)


def _held(text: str) -> list[str]:
    return [] if "@" not in text else [address] if (address := address_of(text)) else list(addresses_of(text))


def _mailbox_forms(address: str) -> Forms:
    local, _, domain = _unwrapped(address).rpartition("@")
    local = local.rpartition("|")[2] or local
    if guest := _GUEST.fullmatch(local):
        local, domain = guest.groups()
    domain = _ASCII_LABEL.sub(_in_unicode, domain) if "xn--" in domain else domain
    local, domain = local.replace(".", ""), _SAME_DOMAINS.get(domain, domain)
    name, _, tag = local.partition("+")
    if not name or name == local:
        return Forms({f"{local}@{domain}"})
    # A person chooses a few words as tags. A program numbers thousands, and often one for each person.
    return Forms({f"{local}@{domain}", f"{name}+{'' if tag.isalpha() else tag}@{domain}"}, {f"{name}@{domain}"})


def _other_forms(written: str) -> Forms:
    if uuid := _UUID.fullmatch(text := with_commas(caseless(written))):
        return Forms({"-".join(uuid.groups())})
    if number := number_of(text):
        return Forms({number.whole}, number.shorter, number.key)
    text = _ZERO_DECIMALS.sub("", text)
    if (qualifier := _QUALIFIED.match(written)) and (rest := _PATH_END.sub("", written[qualifier.end() :])):
        inner = Forms({rest.lower()}) if _QUALIFIED.match(rest) else _other_forms(rest)
        return Forms({text}, {*inner.whole, *inner.shorter})
    form = text.replace(",", "") if _THOUSANDS.fullmatch(text) else _LEADING_ZEROS.sub(r"\1", text)
    return Forms({form, _with_check_letters(written)} if _SALESFORCE.fullmatch(written) else {form})


def _with_check_letters(short: str) -> str:
    """Salesforce's long form. Its three more letters tell the case of the rest, by which its short ids differ."""
    bits = (sum(short[start + at].isupper() << at for at in range(5)) for start in (0, 5, 10))
    return short.lower() + "".join(_CHECK_LETTERS[each] for each in bits)


def _unwrapped(text: str) -> str:
    """Without the quotes or brackets that exports and programs put round a value."""
    return found[1] if (found := _WRAPPED.match(text)) else text


def _in_unicode(label: re.Match[str]) -> str:
    try:
        return caseless(label[0].removeprefix("xn--").encode().decode("punycode"))
    except UnicodeError:
        return label[0]
