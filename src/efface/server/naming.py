"""The one place where an id that a caller sent becomes a digest."""

from efface.base.digests import Digests, Named
from efface.base.errors import Refused
from efface.base.spellings import SEVERAL, SubjectMatch, fold, is_ascii_list
from efface.cluster.control.state import ClusterState

DEFAULT_MATCH: SubjectMatch = "email"


class Names:
    def __init__(self, state: ClusterState, digests: Digests) -> None:
        self._state, self._digests = state, digests

    def match(self, tenant: bytes) -> SubjectMatch:
        """Whoever stores a digest must first have the tenant in the log: until then, another caller may choose."""
        known = self._state.tenants.get(tenant)
        return known.subject_match if known else DEFAULT_MATCH

    def spelling(self, tenant: bytes, subject: str) -> str:
        """Folding it again changes nothing, so the id that is read back names the same person as the one sent."""
        folded = fold(subject, self.match(tenant))
        if folded != subject and fold(folded) != folded:
            raise Refused(400, "bad_address", "an address has an i with two dots above it (U+0307); take them off")
        return folded

    def digest(self, tenant: bytes, kind: Named, name: str = "") -> bytes:
        return self._digests.of(tenant, kind, self.spelling(tenant, name) if kind == "subject" else name)

    def check_asked(self, tenant: bytes, subject: str | None, place: str) -> None:
        """For reads. From an earlier release, an `exact` tenant may hold any list as one subject, and others some."""
        if subject and self.match(tenant) != "exact" and is_ascii_list(subject):
            raise several_people(place)


def several_people(place: str) -> Refused:
    return Refused(400, "several_people", f"{place} {SEVERAL}")
