"""Finds a bucket's lifecycle rule that would take efface's objects away.

No object is too old to be needed: a snapshot reuses earlier ones' files, and markers are written once.
"""

import re
from collections.abc import Mapping
from urllib.parse import unquote
from xml.etree.ElementTree import Element

_UNREADABLE_CLASSES = {"GLACIER", "DEEP_ARCHIVE"}  # an object there must be recalled before it can be read
# How the names begin that efface writes under its prefix. Rules for other names in a shared bucket are harmless.
_OWN_STARTS = (
    "abandoned/", "anchor", "bundle-position", "claims/", "content-", "counts/", "entries/", "facts/", "founding-",
    "head", "keys/", "log/", "manifests/", "markers/", "moves/", "pulses/", "recovery-copies/", "recovery-log/",
    "reserve/", "tail", "text-sent",
)  # fmt: skip


def harmful_rule(configuration: Element, prefix: str) -> str:
    """Describes the first such rule, if there is one. `prefix` is empty, or ends with a slash."""
    for rule in configuration.iterfind("{*}Rule"):
        if rule.findtext("{*}Status") == "Enabled" and _reaches(rule, prefix) and (harm := _harm(rule)):
            return f"the lifecycle rule {rule.findtext('{*}ID', '')!r}, which {harm}"
    return ""


def announced_rule(headers: Mapping[str, str]) -> str:
    """Describes the rule that will delete an object, if the answer to a read of that object names one."""
    found = re.search(r'rule-id="([^"]*)"', headers.get("x-amz-expiration", ""))
    return f"the lifecycle rule {unquote(found[1])!r}, which deletes old objects" if found else ""


def _reaches(rule: Element, prefix: str) -> bool:
    """efface tags no object. A limit on sizes is taken to cover some."""
    covered = rule.findtext(".//{*}Prefix", "")
    overlaps = any(start.startswith(covered) or covered.startswith(start) for start in map(prefix.__add__, _OWN_STARTS))
    return overlaps and not rule.findtext(".//{*}Tag/{*}Key")


def _harm(rule: Element) -> str:
    if rule.findtext("{*}Expiration/{*}Days", "0") != "0" or rule.findtext("{*}Expiration/{*}Date"):
        return "deletes old objects"
    classes = {each.text or "" for each in rule.iterfind("{*}Transition/{*}StorageClass")} & _UNREADABLE_CLASSES
    return f"moves old objects to {min(classes)}" if classes else ""
