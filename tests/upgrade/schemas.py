"""Finds each change since the previous version that its nodes would misread, and that has no `since`.

`./dev lint` runs it. docs/internals/versions.md has the rules.
"""

import sys
from collections.abc import Collection, Iterator

from efface.base.versions import SPOKEN
from tests.upgrade import describe, previous

ADDED = previous.HERE / "added.txt"


class Comparison:
    """It goes by what is encoded, so a class may be moved or renamed if it keeps its tag or its name on the wire."""

    def __init__(self, old: dict, new: dict, explained: Collection[str] = ()) -> None:
        self._old, self._new, self._explained = old, new, set(explained)
        self._compared: set[tuple[str, str]] = set()

    def changes(self) -> list[str]:
        return sorted({*self._calls(), *self._stored(), *self._formats()} - self._explained)

    def _is_marked(self, described: dict) -> bool:
        return described.get("since", 0) > self._old["version"]

    def _calls(self) -> Iterator[str]:
        old, new = self._old["calls"], self._new["calls"]
        for code, call in old.items():
            if code in new:
                yield from self._types(call["call"], new[code]["call"], "")
                yield from self._types(call["reply"], new[code]["reply"], f"the reply to {_short(new[code]['call'])}")
            else:
                yield f"the call {_short(call['call'])} is gone, or is renamed with no wire_name"
        for code in new.keys() - old.keys():
            if not self._is_marked(self._new["classes"][new[code]["call"][1]]):
                yield f"the call {_short(new[code]['call'])} is new"

    def _stored(self) -> Iterator[str]:
        old, new = self._old["stored"], self._new["stored"]
        for name, kind in old.items():
            if name in new:
                yield from self._types(kind, new[name], name)
            elif not any(self._reads_as(kind, new[other]) for other in new.keys() - old.keys()):
                yield f"{name} is gone, or is both renamed and changed"

    def _reads_as(self, old: object, new: object) -> bool:
        return self._explained.issuperset(Comparison(self._old, self._new)._types(old, new, ""))

    def _formats(self) -> Iterator[str]:
        old, new = self._old["formats"], self._new["formats"]
        fresh = {name: new[name] for name in new.keys() - old.keys()}
        gone = {name: old[name] for name in old.keys() - new.keys()}
        yield from (f"the format {name} is new" for name, value in fresh.items() if value not in gone.values())
        yield from (f"the format {name} is gone" for name, value in gone.items() if value not in fresh.values())
        yield from (f"the format {name} is now {new[name]}" for name in old.keys() & new if old[name] != new[name])

    def _types(self, old, new, place: str) -> Iterator[str]:
        if "union" in (old[0], new[0]):
            yield from self._unions(old, new, place)
        elif isinstance(old, str) or isinstance(new, str) or old[0] != new[0]:
            yield from [f"{place} has another type"] * (old != new)
        elif old[0] == "class":
            yield from self._classes(old[1], new[1])
        elif old[0] == "values":
            yield from (f"{place} has lost the value {value}" for value in old if value not in new)
            yield from (f"{place} has the new value {value}" for value in new if value not in old)
        elif len(old) != len(new):
            yield f"{place} has another length"
        else:
            for before, after in zip(old[1:], new[1:], strict=True):
                yield from self._types(before, after, place)

    def _unions(self, old, new, place: str) -> Iterator[str]:
        before, after = _members(old, self._old), _members(new, self._new)
        for name, member in before.items():
            if name in after:
                yield from self._types(member, after[name], place)
            else:
                yield f"{place} can no longer be {name}"
        for name, member in after.items():
            if name not in before and not (member[0] == "class" and self._is_marked(self._new["classes"][member[1]])):
                yield f"{place} can now be {name}"

    def _classes(self, old_name: str, new_name: str) -> Iterator[str]:
        if (old_name, new_name) in self._compared:
            return
        self._compared.add((old_name, new_name))
        old, new, name = self._old["classes"][old_name], self._new["classes"][new_name], _short(["class", new_name])
        if (old["form"], old.get("tag")) != (new["form"], new.get("tag")):
            yield f"{name} has another form or tag"
        before, after = _fields(old), _fields(new)
        for key, field in before.items():
            place, kept = f"{name}.{field['name']}", after.get(key)
            if kept is None or kept["name"] != field["name"]:
                yield f"{place} is gone, moved or renamed"
                continue
            if kept.get("default") != field.get("default"):
                yield f"{place} has another default"
            yield from self._types(field["type"], kept["type"], place)
        for field in (field for key, field in after.items() if key not in before):
            place = f"{name}.{field['name']}"
            if not self._is_marked(field):
                yield f"{place} is new"
            elif "default" not in field:
                yield f"{place} is new, and has no default"
            elif old.get("refuses_more") and not (new["form"] == "map" and new.get("omits_defaults")):
                yield f"{place} is new, and the previous release refuses even its default"


def _short(kind: list) -> str:
    return kind[1].rpartition(".")[2]


def _fields(described: dict) -> dict[object, dict]:
    """By what tells them apart when they are encoded."""
    fields = described["fields"]
    return dict(enumerate(fields)) if described["form"] == "array" else {field["name"]: field for field in fields}


def _members(kind, description: dict) -> dict[str, object]:
    """By what tells them apart when they are encoded."""

    def name_of(member) -> str:
        if member[0] == "class":
            described = description["classes"][member[1]]
            return str(described.get("tag", described["form"]))
        return member.partition(" ")[0] if isinstance(member, str) else member[0]

    return {name_of(member): member for member in (kind[1:] if kind[0] == "union" else [kind])}


def explained() -> set[str]:
    lines = (line.partition(" # ") for line in ADDED.read_text().splitlines())
    return {change.strip() for change, _, reason in lines if reason.strip()}


def main() -> str | None:
    old = previous.description()
    if old["version"] != SPOKEN.oldest:
        return f"{previous.DESCRIPTION} describes version {old['version']}, and the previous one is {SPOKEN.oldest}"
    if not (unmarked := Comparison(old, describe.describe(describe.modules()), explained()).changes()):
        return None
    return "\n".join(
        [
            f"These differ from version {old['version']} ({old['commit'][:8]}), whose nodes run beside this release's:",
            *(f"  {change}" for change in unmarked),
            f"Mark each with since {SPOKEN.newest}, as docs/internals/versions.md says. If it takes no mark, or never",
            f"leaves its process, copy its line to tests/upgrade/{ADDED.name}, and add ` # ` and why it does no harm.",
        ]
    )


if __name__ == "__main__":
    sys.exit(main())
