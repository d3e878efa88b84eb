import random
import sys
import tracemalloc
from array import array

import pytest
from msgspec.structs import fields, replace

from efface.base.items import Head, Kind
from efface.engine.native.columns.table import Table

WORD = (1 << 64) - 1


def packed(numbers):
    return array("Q", numbers).tobytes()


def subjects_of(head):
    return {head.subjects[at : at + 16] for at in range(0, len(head.subjects), 16)}


class Model:
    """The same in plain dictionaries."""

    def __init__(self):
        self.heads, self.places, self.hidden = {}, {}, set()

    def dead(self, head):
        return head.purged or head.key in self.hidden

    def state(self, head):
        given_up = head.purged and head.kind is Kind.ARTIFACT and not head.job
        return head.seqno << 2 | given_up << 1 | self.dead(head)

    def check(self, table, rng, subjects):
        heads = self.heads.values()
        assert {key: table[key] for key in table} == self.heads
        assert (len(table), table.places) == (len(heads), len(self.places))
        assert all(table.place(key) == place for key, place in self.places.items())
        found = [field for head in heads for field in (head.version, head.number, self.dead(head))]
        assert table.look_up(b"".join([*self.heads, subjects[0]])) == packed([*found, 0, 0, 0])
        alive = [head for head in heads if not self.dead(head) and not head.deleted]
        assert table.records == sum(head.kind is Kind.RECORD for head in alive)
        assert table.chunks == sum(head.chunks for head in alive if head.kind is Kind.RECORD)
        assert table.artifacts == sum(head.kind is Kind.ARTIFACT for head in alive)
        assert table.sources == sum(head.kind is Kind.REMOTE_RECORD for head in heads)
        assert table.subject_links == sum(len(head.subjects) // 16 for head in heads)

        numbered = {head.number: head for head in heads if head.number and head.kind is not Kind.ARTIFACT}
        asked = [*numbered, *(number + 1 for number in numbered), 0]
        living = [numbered[n].key for n in asked if n in numbered and not self.dead(numbered[n])]
        assert table.living_keys(packed(asked)) == living
        assert table.tally(packed(asked)) == (len(living), sum(n in numbered for n in asked) - len(living))
        assert (table.numbered, table.dead_numbers) == (len(numbered), sum(map(self.dead, numbered.values())))

        by_subject = {subject: [] for subject in subjects}
        for head in heads:
            for subject in subjects_of(head):
                by_subject[subject].append(head)
        for subject in rng.sample(subjects, len(subjects) // 2):  # a look tidies, so some are left as they are
            theirs = by_subject[subject]
            assert sorted(table.covered(subject, True)) == sorted(head.key for head in theirs)
            assert sorted(table.covered(subject, False)) == sorted(head.key for head in theirs if not self.dead(head))

        buckets = bytes(rng.sample(range(256), 100))
        assert table.states(buckets) == {head.key: self.state(head) for head in heads if head.key[2] in buckets}
        sums, cells, wanted, states = [0] * 256, [0] * 400, bytes(rng.choices([0, 1], k=400)), {}
        for head in heads:
            sums[head.key[2]] += (term := (int.from_bytes(head.key[8:]) | 1) * self.state(head))
            if head.key[2] in buckets:
                cells[cell := 4 * buckets.index(head.key[2]) + head.key[3] // 64] += term
                states |= {head.key: self.state(head)} if wanted[cell] else {}
        assert table.cell_prints(buckets, 4) == packed(total & WORD for total in cells)
        assert table.states(buckets, wanted) == states
        assert table.fingerprints() == packed(total & WORD for total in sums)
        for first, end in (sorted(rng.sample(range(65537), 2)), (0, 65536), (7, 7)):
            inside = [h.key for h in heads if h.kind is Kind.RECORD and first <= int.from_bytes(h.key[:2]) < end]
            assert sorted(table.records_between(first, end)) == sorted(inside)


@pytest.mark.parametrize(("size", "steps"), [(5, 2000), (300, 20_000), (20_000, 100_000)])
def test_it_agrees_with_plain_dictionaries(size, steps):
    rng, table, model = random.Random(size), Table(), Model()
    keys = [rng.randbytes(16) if at % 2 else at.to_bytes(16) for at in range(size)]
    subjects = [rng.randbytes(16) for _ in range(2 + size * 2 // 3)]
    for step in range(steps):
        at, action = rng.randrange(size), rng.random()
        key = keys[at]
        if action < 0.5:
            kind = rng.choice(list(Kind))
            number = at if kind is Kind.ARTIFACT else rng.choice([0, 1 + at, (7 << 32) + 100 * at, WORD - 1 - at])
            own = b"".join(rng.choices(subjects[: rng.choice([3, len(subjects)])], k=rng.choice([0, 1, 1, 1, 2, 5])))
            job, purged = rng.choice(["", "", "embed", "digest"]), rng.random() < 0.2
            head = Head(key, kind, rng.getrandbits(62), rng.getrandbits(64), number, own, b"", step, job, purged)
            head = replace(head, deleted=step % 7 == 0)
            table.enter(head)
            model.heads[key] = head
            model.hidden.discard(key)
            assert table.holds(head) and not table.holds(replace(head, purged=not purged))
        elif action < 0.7:
            place = (rng.getrandbits(30), rng.getrandbits(16), rng.getrandbits(16), step, rng.getrandbits(29))
            assert table.set_place(key, place) == model.places.get(key)
            model.places[key] = place
        elif action < 0.8:
            assert table.pop_place(key) == model.places.pop(key, None)
        elif key not in model.heads:
            assert key not in table and table.get(key) is None and table.covered(key, True) == []
        elif action < 0.9:
            head = model.heads[key]
            assert table.hide(key) == packed([0 if head.kind is Kind.ARTIFACT else head.number])
            assert table.covered(key, True) == [key] and table.covered(key, False) == []
            model.hidden.add(key)
        else:
            table.remove(key)
            del model.heads[key]
            model.hidden.discard(key)
        if step % max(1, size // 2) == 0:
            model.check(table, rng, subjects)
    model.check(table, rng, subjects)


def test_it_knows_every_field_and_kind():
    names = ["key", "kind", "seqno", "version", "number", "subjects", "sources", "chunks", "job", "purged", "deleted"]
    assert [field.name for field in fields(Head)] == names
    assert [(kind.name, kind.value) for kind in Kind] == [
        ("RECORD", 1),
        ("ARTIFACT", 2),
        ("REMOTE_RECORD", 3),
        ("WATERMARK", 4),
    ]


def test_its_accounts_are_what_it_allocates_and_it_frees_them():
    rng = random.Random(0)
    subjects = [rng.randbytes(16) for _ in range(3000)]
    heads = [
        Head(rng.randbytes(16), Kind.RECORD, n, 1, n, b"".join(rng.sample(subjects, 1 + n % 3))) for n in range(30_000)
    ]
    tracemalloc.start()
    table = Table()
    for head in heads:
        table.enter(head)
        table.set_place(head.key, (1, 2, 3, 4, 5))
    for head in heads[::3]:
        table.remove(head.key)
    for head in heads:
        table.get(head.key), table.place(head.key), table.covered(head.subjects, True), table.holds(head)
    table.states(bytes(range(256))), table.living_keys(packed(range(9000))), table.records_between(0, 65536)
    counted, held = table.row_bytes + table.link_bytes + sys.getsizeof(table), tracemalloc.get_traced_memory()[0]
    del table
    left = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert held - left <= counted < 1.03 * held  # the accounts round each block up, as the allocator does
    assert left < 2000


KEY = bytes(range(16))


@pytest.mark.parametrize(
    ("error", "call"),
    [
        (ValueError, lambda table: table.enter(Head(b"short", Kind.RECORD))),
        (ValueError, lambda table: table.enter(Head(KEY, Kind.RECORD, subjects=b"odd"))),
        (ValueError, lambda table: table.enter(Head(KEY, 0))),
        (ValueError, lambda table: table.enter(Head(KEY, 9))),
        (ValueError, lambda table: table.enter(Head(KEY, Kind.RECORD, chunks=1 << 32))),
        (OverflowError, lambda table: table.enter(Head(KEY, Kind.RECORD, seqno=-1))),
        (AttributeError, lambda table: table.enter(None)),
        (TypeError, lambda table: table.get("text")),
        (TypeError, lambda table: 7 in table),
        (TypeError, lambda table: table.covered(KEY)),
        (TypeError, lambda table: table.set_place(KEY, (1, 2))),
        (ValueError, lambda table: table.tally(b"odd")),
        (ValueError, lambda table: table.cell_prints(b"aa", 1)),
        (ValueError, lambda table: table.cell_prints(b"a", 0)),
        (ValueError, lambda table: table.states(b"ab", b"odd")),
        (KeyError, lambda table: table[KEY]),
        (KeyError, lambda table: table.remove(KEY)),
        (KeyError, lambda table: table.hide(KEY)),
    ],
)
def test_a_bad_call_raises_and_changes_nothing(error, call):
    table = Table()
    with pytest.raises(error):
        call(table)
    assert (len(table), table.places, table.row_bytes) == (0, 0, 0)
