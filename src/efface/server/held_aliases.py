"""A hold keeps a subject together with her aliases, whichever of them it names and whichever came first.

Its targets include its ids' digests as aliases, the owners of those, and each such subject's aliases as subjects.
A primary adds what new aliases bring before it stores them (shard/writes/aliases.py). A hold adds what was stored
before, once every primary knows of it. So one of the two sees the other.
"""

from collections.abc import Iterable

from efface.api import schemas as s
from efface.base.aliases import alias_digests
from efface.base.digests import unpack
from efface.base.parts import in_parts
from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.gate.gate import carried
from efface.server.erasing import Erasing
from efface.server.previewing import TARGETS_A_STEP
from efface.shard.guarding import GUARDS_A_COMMAND, FindOwners

Links = dict[bytes, bytes]  # by a hold's target, the further targets that it leads to


class HeldAliases(Erasing):
    async def as_aliases(self, key: bytes, targets: list[s.Target], digests: list[bytes]) -> Links:
        """For each of the subjects, its digests as an alias."""
        found = Links()
        async for some in paced(zip(targets, digests, strict=True), TARGETS_A_STEP):
            for target, digest in (pair for pair in some if pair[0].subject):
                found[digest] = found.get(digest, b"") + b"".join(alias_digests(self.digests, key, target.name))
        return found

    async def owners_of(self, key: bytes, aliases: list[bytes]) -> dict[bytes, dict[bytes, str]]:
        """By alias, as in `FindOwners`."""
        found, known = dict[bytes, dict[bytes, str]](), self.living(key)
        if known and aliases and key in self.state.aliased_at:
            for answer in await self._ask_all(carried(self.state.position), known, FindOwners, key, aliases):
                for alias, owners in zip(aliases, answer, strict=True):
                    if owners:
                        found.setdefault(alias, {}).update(owners)
        return found

    async def links_of(self, key: bytes, hold: bytes) -> Links:
        """As the tenant's aliases are now."""
        if self.state.version < 8 or key not in self.state.aliased_at:
            return {}
        targets = self.tombstones.guards.targets(hold)
        links = {alias: b"".join(its) for alias, its in (await self.owners_of(key, targets)).items()}
        subjects = sorted({*targets, *unpack(b"".join(links.values()))})
        aliases = await self.aliases_of(carried(self.state.position), key, subjects)
        return links | {subject: its.as_subjects for subject, its in aliases.items()}

    def more_targets(self, key: bytes, hold: bytes, packed: Iterable[bytes]) -> list[c.Guard]:
        """The commands that add those which it lacks."""
        digests = set(unpack(b"".join(packed))) if self.state.version >= 8 else set()
        lacking = sorted(digests.difference(self.tombstones.guards.targets(hold))) if digests else []
        erased = self.tombstones.among(lacking, self.state.position) if lacking else set()
        parts = in_parts((each for each in lacking if each not in erased), GUARDS_A_COMMAND, lambda _: 1)
        return [c.Guard(key, hold, b"".join(part), are_targets=True) for part in parts]


def leading_to(matched: set[bytes], *links: Links) -> set[bytes]:
    """These targets, and those that lead to one of them."""
    pairs = [(target, set(unpack(further))) for some in links for target, further in some.items()]
    while fresh := {target for target, further in pairs if target not in matched and not matched.isdisjoint(further)}:
        matched = matched | fresh
    return matched
