"""How a row of an outside store says where it came from."""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec import Struct


class Row(Struct, gc=False):
    """A row as it was read, without its content. Its `sources` have not been checked."""

    id: str
    stamp: Any  # changes whenever the row's tenant, sources or keys do
    tenant: str | None
    sources: Any  # a list with the `id`, `subjects` and `revision` of each record that the row was made from
    keys: list[str]
    caseless: tuple[str, ...] = ()  # those of its ids that the store would also find in another letter case
    version: str | None = None  # changes with every write, in a store whose stamps do not


class Fields(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Which columns or fields of a row say where it came from.

    All rows belong to one `tenant`, or each names its own in `tenant_field`. A row that is made from one record has
    `record`, `subjects` and perhaps `revision`. One that is made from several has `sources`, a JSON list of objects
    with `id`, `subjects` and `revision`.
    """

    tenant: str | None = None
    tenant_field: str | None = None
    record: str | None = None
    subjects: tuple[str, ...] = ()
    revision: str | None = None
    sources: str | None = None
    keys: str = "efface_keys"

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
            sources = list(map(_with_text_ids, sources)) if type(sources) is list else sources
        else:
            subjects = [_text(each) for name in self.subjects for each in _listed(values.get(name))]
            revision = values.get(self.revision or "")
            sources = [{"id": _text(values.get(self.record or "")), "subjects": subjects, "revision": revision}]
        tenant = self.tenant or _text(values.get(self.tenant_field or ""))
        keys = list(map(str, _listed(values.get(self.keys))))
        ids = tuple(each for name in caseless for each in _listed(values.get(name)) if type(each) is str)
        return Row(id_, stamp, tenant if isinstance(tenant, str) else None, sources, keys, ids, version)


def _text(value: Any) -> Any:
    return str(value) if type(value) is int else value


def _with_text_ids(source: Any) -> Any:
    match source:
        case {"id": id_, "subjects": list(subjects)}:
            return source | {"id": _text(id_), "subjects": list(map(_text, subjects))}
    return source


def _listed(value: Any) -> list[Any]:
    if type(value) is not list:
        return [] if value in (None, "") else [value]
    return [each for each in value if each not in (None, "")]
