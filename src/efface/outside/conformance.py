"""The tests that every adapter must pass. They need a store, and no cluster.

Subclass `Conformance` in a pytest module, and give it a fixture `rig` that yields a `Rig` on an empty store.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from msgspec.structs import replace

from efface.outside.rows import Fields, Row
from efface.outside.store import Store, StoreError, Wanted, tenant_key

FIELDS = Fields(tenant_field="tenant", record="ticket", subjects=("people",), revision="revision")


class Rig(NamedTuple):
    """`put` writes rows by name as an application would, each with the fields of FIELDS, and perhaps with keys."""

    open: Callable[[Fields], Store]  # each call gives another connection to the same rows
    put: Callable[[dict[str, dict[str, Any]]], object]
    unreachable: Callable[[Fields], Store]
    page_rows: int
    elsewhere: Callable[[Fields], Store] | None = None  # its like on another server, if a fingerprint needs a server


def key(number: int) -> str:
    return f"{number:040x}"


def entry(ticket: str, *keys: str, tenant: str = "acme") -> dict[str, Any]:
    values = {"tenant": tenant, "ticket": ticket, "people": ["ann", "bob"], "revision": 3}
    return values | {FIELDS.keys: list(keys)} if keys else values


def _filled(rig: Rig, *entries: dict[str, Any]) -> Store:
    (store := rig.open(FIELDS)).prepare()
    store.renew_bars()()
    rig.put({each["ticket"]: each for each in entries})
    return store


def _rows(store: Store, wanted: Wanted | None = None) -> dict[str, Row]:
    return {row.sources[0]["id"]: row for rows in store.pages(wanted) for row in rows}


def _error_of(work: Callable[[], object]) -> str:
    try:
        work()
    except StoreError as error:
        return str(error)
    return ""


class Conformance:
    def test_rows_from_before_the_take_over_come_with_their_lineage_and_no_keys(self, rig: Rig) -> None:
        rig.put({"a": entry("a")})
        store = rig.open(FIELDS)
        store.prepare()
        store.prepare()
        [row] = _rows(store).values()
        [source] = row.sources
        assert (row.tenant, row.keys, source["subjects"], int(source["revision"])) == ("acme", [], ["ann", "bob"], 3)

    def test_a_pass_is_resumed_on_another_connection_and_misses_no_row_while_rows_change(self, rig: Rig) -> None:
        names = {f"t{number}" for number in range(3 * rig.page_rows + 1)}
        _filled(rig, *map(entry, names))
        seen, cursor, pages = set[str](), None, 0
        while not pages or cursor:
            store = rig.open(FIELDS)
            rows, cursor = store.page(cursor)
            seen.update(row.sources[0]["id"] for row in rows)
            if fresh := [row for row in rows if not row.keys]:
                store.label([replace(row, keys=[key(1)]) for row in fresh])
                store.delete(store.reread(fresh[:1]))
            store.close()
            pages += 1
        assert seen == names and pages > 1

    def test_a_fresh_look_shows_labels_and_deletions_and_no_other_row_has_changed(self, rig: Rig) -> None:
        store = _filled(rig, entry("a"), entry("b", key(1), key(2)), entry("c", key(3)))
        before = _rows(store)
        assert store.label([replace(before["b"], keys=[key(9)])]) == 1
        assert store.delete([before["a"]]) == 1
        assert {name: row.keys for name, row in _rows(rig.open(FIELDS)).items()} == {"b": [key(9)], "c": [key(3)]}
        assert sorted(row.keys for row in store.reread(list(before.values()))) == [[key(3)], [key(9)]]

    def test_a_row_that_was_replaced_since_it_was_read_is_neither_labelled_nor_deleted(self, rig: Rig) -> None:
        store = _filled(rig, entry("a", key(1)))
        [old] = _rows(store).values()
        rig.put({"a": entry("a", key(2))})
        assert store.label([replace(old, keys=[key(9)])]) == 0
        assert store.delete([old]) == store.delete([replace(old, version=None)]) == 0
        assert [row.keys for row in store.reread([old])] == [[key(2)]]

    def test_a_row_that_names_other_people_or_another_revision_by_now_is_not_deleted(self, rig: Rig) -> None:
        store = _filled(rig, entry("a"), entry("b"))
        old = [replace(row, version=None) for row in _rows(store).values()]
        rig.put({"a": entry("a") | {"people": ["bob"]}, "b": entry("b") | {"revision": 4}})
        assert store.delete(old) == 0 and len(_rows(store)) == 2

    def test_a_label_does_not_bring_a_deleted_row_back(self, rig: Rig) -> None:
        store = _filled(rig, entry("a"))
        [old] = _rows(store).values()
        assert [store.delete([old]), store.delete([old])] == [1, 0]
        assert store.label([replace(old, keys=[key(1)])]) == 0
        assert not any(store.pages())

    def test_joined_people_are_parted_by_the_separator_and_are_in_doubt_without_it(self, rig: Rig) -> None:
        store = _filled(rig, entry("a") | {"people": ["4417,4423", "cy"]})
        [doubtful], [parted] = _rows(store).values(), _rows(rig.open(replace(FIELDS, subject_separator=","))).values()
        assert "--subject-separator" in doubtful.doubt and doubtful.sources[0]["subjects"] == ["cy"]
        assert not parted.doubt and parted.sources[0]["subjects"] == ["4417", "4423", "cy"]

    def test_users_text_stays_text(self, rig: Rig) -> None:
        names = ["'; DROP TABLE t; --", '"{a}" %s $1 \\', "*?[x]", "../é 日本", "[1]"]
        store = _filled(rig, *(entry(name, tenant=name) for name in names))
        store.label([replace(row, keys=[key(1)]) for row in _rows(store).values()])
        for name in names:
            [row] = _rows(store, Wanted(tenants=frozenset([name]))).values()
            assert (row.tenant, row.sources[0]["id"], row.keys, store.delete([row])) == (name, name, [key(1)], 1)

    def test_a_store_that_says_it_bars_keys_refuses_them_and_no_others(self, rig: Rig) -> None:
        store = _filled(rig, entry("a", key(1)))
        if store.bar(frozenset([key(2)])) and store.bar(frozenset([key(2)])):
            with suppress(Exception):  # each store refuses in its own way
                rig.put({"b": entry("b", key(1), key(2))})
            with suppress(Exception):
                rig.put({"revived": entry("revived", key(2) + "01000000")})
            rig.put({"c": entry("c", key(3))})
            assert set(_rows(store)) == {"a", "c"}

    def test_a_store_that_says_it_bars_a_tenant_refuses_all_its_keys(self, rig: Rig) -> None:
        store = _filled(rig, entry("a", key(1)))
        if store.bar(frozenset([tenant_key("é gone")])):
            with suppress(Exception):
                rig.put({"b": entry("b", key(2), tenant="é gone")})
            rig.put({"c": entry("c", key(3))})
            assert set(_rows(store)) == {"a", "c"} and not store.lacks_bars()

    def test_ordinary_work_leaves_the_epoch_and_the_fingerprint_as_they_are(self, rig: Rig) -> None:
        store = _filled(rig, entry("a"), entry("b"))
        before, rows = (store.epoch(), store.fingerprint), _rows(store)
        store.bar(frozenset([key(2)]))
        store.label([replace(rows["a"], keys=[key(1)])])
        store.delete([rows["b"]])
        store.save_note("note")
        store.settle()
        assert ((other := rig.open(FIELDS)).epoch(), other.fingerprint, other.load_note()) == (*before, "note")
        assert rig.open(replace(FIELDS, revision=None)).fingerprint != store.fingerprint

    def test_the_note_is_kept_in_the_store_and_is_no_row(self, rig: Rig) -> None:
        store = _filled(rig, entry("a"))
        assert store.load_note() is None
        store.save_note("first")
        store.save_note('{"second": "é"}')
        assert rig.open(FIELDS).load_note() == '{"second": "é"}'
        assert set(_rows(store)) == {"a"}

    def test_a_wrong_field_is_named_in_the_error_and_nothing_changes(self, rig: Rig) -> None:
        store = _filled(rig, entry("a", key(1)))
        before = _rows(store)
        for wrong in {"record": "typo"}, {"subjects": ("people", "typo")}, {"tenant_field": "typo"}:
            assert "typo" in _error_of(rig.open(replace(FIELDS, **wrong)).check)
        assert _rows(store) == before

    def test_an_unreachable_store_raises_and_never_passes_for_empty(self, rig: Rig) -> None:
        [row] = _rows(_filled(rig, entry("a"))).values()
        store = rig.unreachable(FIELDS)
        assert _error_of(store.check) and _error_of(store.load_note) and _error_of(lambda: store.page(None))
        assert _error_of(lambda: store.reread([row])) and _error_of(lambda: store.delete([row]))
        assert _error_of(store.settle)
        assert (rig.elsewhere or rig.unreachable)(FIELDS).fingerprint != rig.open(FIELDS).fingerprint
