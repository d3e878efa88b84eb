"""A rename must not change what the control log and its checkpoints store.

stored_names.json has the names of the last release. A later release may add to them, and
`python -m tests.control.test_stored_names` adds its own when it is made. A name leaves that file only together with a
conversion in `old_checkpoints.py`.
"""

import json
from collections.abc import Iterator
from pathlib import Path

from msgspec import inspect

from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState

RELEASED = Path(__file__).with_name("stored_names.json")


def names_in(kind: inspect.Type, path: str) -> Iterator[str]:
    """Each tag, key and enumerated value that `kind` stores. A field of an array is stored as its place."""
    match kind:
        case inspect.StructType() | inspect.NamedTupleType() | inspect.DataclassType():
            path += f"/{kind.tag}" if getattr(kind, "tag", None) else ""
            is_array = isinstance(kind, inspect.NamedTupleType) or getattr(kind, "array_like", False)
            yield path
            for place, field in enumerate(kind.fields):
                inner = f"{path}[{place}:{field.encode_name}]" if is_array else f"{path}.{field.encode_name}"
                yield inner
                yield from names_in(field.type, inner)
        case inspect.Metadata():
            yield from names_in(kind.type, path)
        case inspect.EnumType():
            yield from (f"{path}={member.value}" for member in kind.cls)
        case inspect.LiteralType():
            yield from (f"{path}={value}" for value in kind.values)
        case inspect.UnionType():
            for each in kind.types:
                yield from names_in(each, path)
        case inspect.TupleType():
            for each in kind.item_types:
                yield from names_in(each, path)
        case inspect.CollectionType():
            yield from names_in(kind.item_type, path)
        case inspect.DictType():
            yield from names_in(kind.key_type, path)
            yield from names_in(kind.value_type, path)


def stored_names() -> set[str]:
    return {*names_in(inspect.type_info(c.Entry), "entry"), *names_in(inspect.type_info(ClusterState), "checkpoint")}


def test_every_name_that_a_release_has_stored_is_still_read():
    assert set(json.loads(RELEASED.read_text())) - stored_names() == set()


if __name__ == "__main__":
    RELEASED.write_text(json.dumps(sorted({*json.loads(RELEASED.read_text()), *stored_names()}), indent=0) + "\n")
