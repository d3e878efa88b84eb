"""The subjects of a slice who may be the same person as a target: by their spelling, or through an alias."""

from collections.abc import Iterator
from functools import partial
from itertools import islice
from typing import ClassVar

from efface.api.limits import LEFT_LISTED
from efface.base.aliases import number_digests
from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.hidden_records import hidden_key
from efface.base.items import Head, Kind
from efface.base.near import near_forms, sought_forms, sought_in_text
from efface.base.tasks import paced, paced_by
from efface.engine.view import View
from efface.shard import calls
from efface.shard.listed import ListedSize

QUESTIONS_A_STEP = 64
READS_A_STEP = 32
CROWD_BYTES = 32 * DIGEST_BYTES  # a record with more subjects is gone through once, however many targets it has

Crowds = dict[bytes, dict[str, list[str]]]  # for each record with many subjects, those by their near forms


class ReadAliases(calls.ReadRanges[dict[bytes, bytes]]):
    """The encoded `AliasDigests` of those of the subjects who have any."""

    since: ClassVar[int] = 8
    subjects: bytes


async def read_aliases(view: View, call: ReadAliases) -> dict[bytes, bytes]:
    found = dict[bytes, bytes]()
    async for subjects in paced(unpack(call.subjects), 16 * QUESTIONS_A_STEP):
        for subject in subjects:
            marker = view.catalog.markers.get(key := hidden_key(subject))
            if marker and marker.aliases and own_or_deleted(view, key):
                found[subject] = marker.aliases
    return found


def own_or_deleted(view: View, key: bytes) -> Head | None:
    """The head of a record or marker that this shard answers for, unless an erasure has reached it."""
    head, tenant = view.catalog.alive(key), view.context.state.tenants[view.tenant]
    return head if head and head.kind is Kind.RECORD and tenant.shard_of(key) == view.shard else None


def own_record(view: View, key: bytes) -> bool:
    return (head := own_or_deleted(view, key)) is not None and not head.deleted


async def list_near(view: View, call: calls.ListNear) -> list[list[str]]:
    near, crowds, size = list[list[str]](), Crowds(), ListedSize()
    async for some in paced(call.questions, QUESTIONS_A_STEP):
        for question in some:
            near.append(await near_ids(view, question, crowds))
            size.add_ids(near[-1])
    return near


async def near_ids(view: View, question: calls.Question, crowds: Crowds) -> list[str]:
    def digest(subject: str) -> bytes:
        return view.context.env.digests.of(view.tenant, "subject", subject)

    near, seen = await _filed_under(view, question.as_subjects), {question.target}
    async for [alias] in paced(near_aliases(view, question.forms, question.alias), 1):
        near += (name for _, name in islice(alias_owners(view, alias), LEFT_LISTED) if name)
    for form in question.forms:
        if digest(form) != question.target and any(
            own_or_deleted(view, key) for key in view.catalog.heads.covered(digest(form), False)
        ):
            near.append(form)
        heads = filter(None, (own_or_deleted(view, key) for key in view.tagged_near(form)))
        async for some in paced_by(heads, 4 * READS_A_STEP, lambda head: 1 + len(head.subjects) // CROWD_BYTES):
            for head in some:
                if len(head.subjects) > CROWD_BYTES:
                    if head.key not in crowds:
                        crowds[head.key] = _by_near_form(view, head.key)
                    near += crowds[head.key].get(form, ())
                elif not seen.issuperset(unpack(head.subjects)):  # or earlier records had all its subjects
                    seen.update(unpack(head.subjects))
                    by_form = _by_near_form(view, head.key)
                    near += [name for each in question.forms for name in by_form.get(each, ())]
    return [name for name in dict.fromkeys(near) if digest(name) != question.target]


def near_aliases(view: View, forms: list[str], exact: bytes = b"") -> list[bytes]:
    """Those that somebody has of the `exact` digests, and of these forms'. An alias' own spelling is a form too."""
    if not (index := view.catalog.alias_owners):
        return []
    digest = partial(view.context.env.digests.of, view.tenant)
    of_forms = (each for form in forms for each in (digest("alias", form), digest("near", form)))
    return list(filter(index.of, dict.fromkeys([*unpack(exact), *of_forms])))


async def _filed_under(view: View, aliases: bytes) -> list[str]:
    """The subjects whose ids are these aliases, or are other spellings of their addresses and numbers."""
    if not aliases:
        return []
    digest, wanted = partial(view.context.env.digests.of, view.tenant, "subject"), set(unpack(aliases))
    found, seen = [name for each in sorted(wanted) if (name := _id_of(view, each))], set[bytes]()
    async for keys in paced(view.tagged_subjects(sorted(wanted)), READS_A_STEP):
        for head in filter(None, (own_or_deleted(view, key) for key in keys)):
            if not seen.issuperset(unpack(head.subjects)):
                seen.update(unpack(head.subjects))
                names = view.get_subjects(head.key)
                found += (name for name in names if (sought := sought_in_text(name)) and digest(sought) in wanted)
    return [name async for names in paced(found, READS_A_STEP) for name in names if not _is_foreign(view, name, wanted)]


def _is_foreign(view: View, name: str, aliases: set[bytes]) -> bool:
    """Whether it is a number that shares only its key with the aliases, as one of another country does."""
    forms = number_digests(view.context.env.digests, view.tenant, name, sought_forms(name))
    return bool(forms) and aliases.isdisjoint(forms)


def alias_owners(view: View, alias: bytes) -> Iterator[tuple[bytes, str]]:
    """The digest and id of each, for use in this step."""
    index = view.catalog.alias_owners
    for head in filter(None, map(partial(own_or_deleted, view), index.of(alias) if index else ())):
        yield head.subjects, _id_in(view, head.key, head.subjects) or _id_of(view, head.subjects)


def _id_of(view: View, subject: bytes) -> str:
    """As her records and markers here have it. A loss may have left it only in some of them, or nowhere."""
    own = (key for key in view.catalog.heads.covered(subject, False) if own_or_deleted(view, key))
    return next(filter(None, (_id_in(view, key, subject) for key in islice(own, READS_A_STEP))), "")


def _id_in(view: View, record: bytes, subject: bytes) -> str:
    digest = partial(view.context.env.digests.of, view.tenant, "subject")
    return next((name for name in view.get_subjects(record) if digest(name) == subject), "")


def _by_near_form(view: View, record: bytes) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for name in view.get_subjects(record):
        for form in near_forms(name):
            found.setdefault(form, []).append(name)
    return found
