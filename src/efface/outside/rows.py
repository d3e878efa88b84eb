"""How a row of an outside store says where it came from."""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec import Struct

from efface.api import ids
from efface.api.revisions import read_revision
from efface.base.row_keys import is_key

_OR_LITERAL = ". If it is meant, run `efface custodian add` again with --literal-ids"


class Row(Struct, gc=False):
    """A row as it was read, without its content. Its `sources` have not been checked."""

    id: str
    stamp: Any  # changes whenever the row's tenant, sources or keys do
    tenant: str | None
    sources: Any  # a list with the `id`, `subjects` and `revision` of each record that the row was made from
    keys: list[str]
    caseless: tuple[str, ...] = ()  # those of its ids that the store would also find in another letter case
    version: str | None = None  # changes with every write, in a store whose stamps do not
    doubt: str = ""  # why an id or a revision may not be what was meant. Doubtful subjects are left out of `sources`


class Fields(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Which columns or fields of a row say where it came from.

    All rows belong to one `tenant`, or each names its own in `tenant_field`. A row that is made from one record has
    `record`, `subjects` and perhaps `revision`. One that is made from several has `sources`, a JSON list of objects
    with `id`, `subjects` and `revision`.

    Ids and revisions are read as an import reads them. `subject_separator` parts several people in one value, or is
    `""` if nothing does. With `literal_ids`, an id such as `NULL` or `8052.0` is taken as meant.
    """

    tenant: str | None = None
    tenant_field: str | None = None
    record: str | None = None
    subjects: tuple[str, ...] = ()
    revision: str | None = None
    sources: str | None = None
    keys: str = "efface_keys"
    subject_separator: str | None = None
    literal_ids: bool = False

    def __post_init__(self) -> None:
        if bool(self.tenant) == bool(self.tenant_field):
            raise ValueError("give either one `tenant` for all rows, or the `tenant_field` that names each row's")
        if isinstance(self.subjects, str):
            raise TypeError("`subjects` is a list of field names")
        if (self.record or self.subjects or self.revision) if self.sources else not (self.record and self.subjects):
            raise ValueError("name the fields `record` and `subjects`, or only the field `sources`")
        if self.keys in self.lineage:
            raise ValueError(f"the field {self.keys!r} would be overwritten with the keys; choose another for those")

    @property
    def lineage(self) -> list[str]:
        """The fields that the application fills."""
        named = self.tenant_field, self.record, *self.subjects, self.revision, self.sources
        return list(dict.fromkeys(filter(None, named)))

    def row(
        self, id_: str, stamp: Any, values: Mapping[str, Any], caseless: Sequence[str] = (), version: str | None = None
    ) -> Row:
        """`values` are by field, as JSON would give them. A whole number counts as its digits.

        `caseless` names the fields of records and subjects in which the store ignores letter case.
        """
        if self.sources:
            sources = values.get(self.sources)
        else:
            subjects = [each for name in self.subjects for each in _listed(values.get(name))]
            revision = values.get(self.revision or "")
            sources = [{"id": values.get(self.record or ""), "subjects": subjects, "revision": revision}]
        doubts, keys = list[str](), list(map(str, _listed(values.get(self.keys))))
        if type(sources) is list:
            sources = [self._source(each, doubts, keys) for each in sources]
        tenant = self.tenant or _text(values.get(self.tenant_field or ""))
        blind = [each for name in caseless for each in _listed(values.get(name)) if type(each) is str]
        if self.subject_separator:
            blind += [person for each in blind for person in self._people(each, [], keys)]
        doubt = doubts[0] if doubts else ""
        return Row(id_, stamp, tenant if isinstance(tenant, str) else None, sources, keys, tuple(blind), version, doubt)

    def _source(self, source: Any, doubts: list[str], keys: list[str]) -> Any:
        """A source of another shape is left as it is, for the sweep to report."""
        if not (type(source) is dict and "id" in source and type(source.get("subjects")) is list):
            return source
        people = [person for each in source["subjects"] for person in self._people(_text(each), doubts, keys)]
        source = source | {"id": (record := _text(source["id"])), "subjects": people}
        if type(record) is str and not self.literal_ids and (problem := ids.damage(record)):
            doubts.append(problem + _OR_LITERAL)
        if type(text := source.get("revision")) is str:
            revision = read_revision(text.strip().removesuffix(".0"))
            if revision is None and text.lower() not in ("", "null"):
                doubts.insert(0, f"its revision is {text[:40]!r}, which is no whole number from 0 and no ISO time")
            else:
                source["revision"] = revision
        return source

    def _people(self, value: Any, doubts: list[str], keys: list[str]) -> list[Any]:
        """A word such as `anonymous` hides nobody in a row with keys, since those lead to its record's people."""
        try:
            return ids.people_in(value, self.subject_separator, self.literal_ids) if type(value) is str else [value]
        except ValueError as error:
            if ids.stands_for_nobody(value) and any(map(is_key, keys)):
                return [value]
            doubts.append(str(error) + _OR_LITERAL * ("--subject-separator" not in str(error)))
            return []


def _text(value: Any) -> Any:
    return str(value) if type(value) is int else value


def _listed(value: Any) -> list[Any]:
    if type(value) is not list:
        return [] if value in (None, "") else [value]
    return [each for each in value if each not in (None, "")]
